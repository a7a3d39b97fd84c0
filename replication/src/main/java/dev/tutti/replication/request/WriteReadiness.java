package dev.tutti.replication.request;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live replicas that are rebuilding a range. Their acknowledgements do not count, so a write that needs one
 * can be refused before it is sent. A peer is asked only once it is in doubt, and only when a write needs it. Confined
 * to the shard's event loop.
 */
final class WriteReadiness {
    record KeyspaceQuery(int keyspaceId) {}

    /** @param words the ranges for which the replica's acknowledgements count, as by {@link BitSet#toLongArray} */
    record ReadyRanges(long[] words) {}

    /** What one peer that is in doubt has reported for one keyspace. */
    private static final class Report {
        BitSet readyRanges = new BitSet();
        long expiryNanos;

        @Nullable
        CompletableFuture<Void> inquiry;

        Report(long nowNanos) {
            expiryNanos = nowNanos;
        }
    }

    /** The reports of one peer, by keyspace id, since it last came into doubt. */
    static final class Doubt {
        private final Map<Integer, Report> reports = new HashMap<>();
    }

    private static final RpcMethod<KeyspaceQuery, ReadyRanges> QUERY =
            new RpcMethod<>("replica.readyRanges", KeyspaceQuery.class, ReadyRanges.class);

    /** Writes are refused on one report for this long. A range that it shows ready stays so until the next doubt. */
    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ShardContext shard;
    private final long timeoutNanos;

    WriteReadiness(ShardContext shard, long timeoutNanos) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        shard.rpc().register(QUERY, (_, query) -> CompletableFuture.completedFuture(listReadyRanges(query)));
    }

    private ReadyRanges listReadyRanges(KeyspaceQuery query) {
        var ranges = new BitSet();
        for (int range = shard.metadata().refresh().getRangeCount() - 1; range >= 0; range--) {
            ranges.set(range, !isRebuilding(query.keyspaceId(), range));
        }
        return new ReadyRanges(ranges.toLongArray());
    }

    /** A shard that does not know yet that it replicates the range decides when the write arrives. */
    private boolean isRebuilding(int keyspaceId, int range) {
        var keyspace = shard.metadata().get().getKeyspace(keyspaceId);
        return keyspace != null
                && !shard.convergence().canAcknowledgeWrites(keyspaceId, range)
                && keyspace.replicaSets().get(range).isMember(shard.cluster().getLocalNodeId());
    }

    /** Returns the slots of candidateMask that are rebuilding the range, or are in doubt and have not denied it. */
    int findUnreadyMask(Route route, int range, int candidateMask, long nowNanos) {
        int unreadyMask = 0;
        for (int mask = candidateMask; mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            Doubt doubt = route.peers[slot].doubt;
            boolean isUnready = slot == route.localSlot
                    ? isRebuilding(route.keyspaceId, range)
                    : doubt != null
                            && !getReport(doubt, route, nowNanos).readyRanges.get(range);
            unreadyMask |= isUnready ? 1 << slot : 0;
        }
        return unreadyMask;
    }

    /** Asks the peers in unreadyMask whose reports have expired. Returns null if there is none. Never fails. */
    @Nullable
    CompletableFuture<?> refreshReports(Route route, int unreadyMask, long nowNanos) {
        List<CompletableFuture<Void>> inquiries = new ArrayList<>();
        for (int mask = unreadyMask; mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            CoordinatorPeer peer = route.peers[slot];
            if (slot != route.localSlot && peer.doubt != null) {
                Report report = getReport(peer.doubt, route, nowNanos);
                if (nowNanos - report.expiryNanos >= 0) {
                    inquiries.add(inquire(peer, route.keyspaceId, report));
                }
            }
        }
        return inquiries.isEmpty() ? null : CompletableFuture.anyOf(inquiries.toArray(CompletableFuture<?>[]::new));
    }

    /** Records that a replica did not count a write's acknowledgement. */
    void recordRefusal(Route route, int slot, int range, long nowNanos) {
        CoordinatorPeer peer = route.peers[slot];
        if (peer.doubt == null
                || getReport(peer.doubt, route, nowNanos).readyRanges.get(range)) {
            peer.doubtReadiness();
        }
    }

    private static Report getReport(Doubt doubt, Route route, long nowNanos) {
        return doubt.reports.computeIfAbsent(route.keyspaceId, _ -> new Report(nowNanos));
    }

    private CompletableFuture<Void> inquire(CoordinatorPeer peer, int keyspaceId, Report report) {
        if (report.inquiry == null) {
            report.inquiry = shard.rpc()
                    .call(peer.endpoint, QUERY, new KeyspaceQuery(keyspaceId), timeoutNanos)
                    .thenApply(ranges -> BitSet.valueOf(ranges.words()))
                    .exceptionally(_ -> report.readyRanges)
                    .thenAccept(readyRanges -> {
                        report.readyRanges = readyRanges;
                        report.expiryNanos = shard.getMonotonicNanos() + REPORT_NANOS;
                        report.inquiry = null;
                    });
        }
        return report.inquiry;
    }
}
