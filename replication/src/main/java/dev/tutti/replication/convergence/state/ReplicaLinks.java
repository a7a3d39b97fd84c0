package dev.tutti.replication.convergence.state;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The links of one {@link RangeReplica}, one per other member, and what holds for all of them. The list is never modified.
 * Confined to the shard's event loop.
 */
public final class ReplicaLinks extends AbstractList<ReplicaLink> implements RandomAccess {
    static final ReplicaLinks NONE = new ReplicaLinks(new ReplicaLink[0]);

    private final ReplicaLink[] links;

    private ReplicaLinks(ReplicaLink[] links) {
        this.links = links;
    }

    /** Returns one link per peer. It keeps the links that satisfy isKept, retires the others, and creates those that are missing. */
    ReplicaLinks replace(
            List<PeerShard> peers, Predicate<ReplicaLink> isKept, Function<PeerShard, ReplicaLink> createLink) {
        var newLinks = new ReplicaLink[peers.size()];
        for (ReplicaLink link : links) {
            int index = peers.indexOf(link.peer);
            if (index >= 0 && isKept.test(link)) {
                link.recordVersionChange();
                newLinks[index] = link;
            } else {
                link.retire();
            }
        }
        for (int index = 0; index < newLinks.length; index++) {
            if (newLinks[index] == null) {
                newLinks[index] = createLink.apply(peers.get(index));
            }
        }
        return new ReplicaLinks(newLinks);
    }

    @Override
    public ReplicaLink get(int index) {
        return links[index];
    }

    @Override
    public int size() {
        return links.length;
    }

    public int countReachablePeers() {
        int count = 0;
        for (ReplicaLink link : links) {
            count += link.peer.isReachable() ? 1 : 0;
        }
        return count;
    }

    /** Returns whether every peer that is not declared dead has checked the disk and durably recorded this start. */
    public boolean isStartRecordedByAllPeers() {
        for (ReplicaLink link : links) {
            if (!link.peer.hasRecordedStart() && !link.peer.isDeclaredDead()) {
                return false;
            }
        }
        return true;
    }

    public boolean isCheckedByAllObservers() {
        for (ReplicaLink link : links) {
            if (!link.peer.hasCheckedDisk() && !link.peer.isDeclaredDead()) {
                return false;
            }
        }
        return true;
    }

    boolean needsPull() {
        for (ReplicaLink link : links) {
            if (link.needsPull()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every link is further behind than hlcTime, as when this replica was the one away. */
    boolean lagsBehindAllPeers(long hlcTime) {
        for (ReplicaLink link : links) {
            if (link.getProgressHlcTime() >= hlcTime) {
                return false;
            }
        }
        return links.length > 0;
    }

    /** See {@link ReplicaLink#requirePullOncePerStall}. */
    public void requirePullsOncePerStall(long thresholdMicros) {
        int outageCount = 0;
        for (ReplicaLink link : links) {
            outageCount += link.peer.getOutageCount();
        }
        for (ReplicaLink link : links) {
            link.requirePullOncePerStall(thresholdMicros, outageCount);
        }
    }
}
