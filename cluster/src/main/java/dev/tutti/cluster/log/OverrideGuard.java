package dev.tutti.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A member whose disk hangs counts for a TRUNCATE or REVOKE that it has only in memory. After a reboot its disk is no old
 * copy, and yet lacks that change. All other members have stored it. So after {@code tutti trust-disk --not-restored}, a
 * node stores writes only once it has the epoch of one peer whose disk is proved or trusted. See journal/design/hung-disks.md.
 * Confined to the control loop, but for {@link #isWaiting}.
 */
public final class OverrideGuard {
    /** Two members confirm each other after a reboot, without any override. */
    private static final int MIN_MEMBER_COUNT = 3;

    private static final double TIMEOUT_INTERVALS = 1;

    /** Says that the sender's disk is trusted. Is answered with whether the receiver's is proved or trusted. */
    record Notice(UUID clusterId) implements MemberContext.Request {}

    private static final RpcMethod<Notice, Boolean> NOTIFY =
            new RpcMethod<>("metadata.trusted", Notice.class, Boolean.class);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final DiskMarker.Slot slot;
    private volatile boolean isWaiting;

    public OverrideGuard(MemberContext context, EpochFetcher fetcher, DiskMarker marker) {
        this.context = context;
        this.fetcher = fetcher;
        slot = marker.getSlot("awaits-trusted-peer");
        isWaiting = slot.getValue().orElse(0) != 0;
    }

    /** Returns whether a member that has stored metadata would wait after an override. */
    static boolean isEnabled(ClusterMetadata metadata) {
        return metadata.isEnabled(ClusterFeature.OVERRIDE_GUARD)
                && metadata.getNodes().size() >= MIN_MEMBER_COUNT;
    }

    /** @param isDiskTrusted whether this node's metadata is proved or trusted to be no old copy */
    public void start(BooleanSupplier isDiskTrusted) {
        context.register(
                NOTIFY, (sender, _) -> fetchIfWaiting(sender.address()).thenApply(_ -> isDiskTrusted.getAsBoolean()));
        context.loop().scheduleRepeatedly(context.toNanos(TIMEOUT_INTERVALS), () -> {
            if (isWaiting) {
                context.loop().requireSuccess(notifyPeers());
            }
        });
    }

    public boolean isWaiting() {
        return isWaiting;
    }

    /** Call it in the task of an override that accepts no loss of data. */
    public void beginWait() {
        setWaiting(isEnabled(context.getMetadata()));
    }

    public void endWait() {
        setWaiting(false);
    }

    private void setWaiting(boolean newIsWaiting) {
        slot.setValue(newIsWaiting ? 1 : 0);
        isWaiting = newIsWaiting;
    }

    /** Call it after an override. It ends the waits of this node and its peers where it can, and never fails. */
    public CompletableFuture<?> notifyPeers() {
        ClusterMetadata metadata = context.getMetadata();
        return Futures.collect(metadata.getNodes().stream()
                .filter(node -> isEnabled(metadata) && node.id() != context.localNodeId() && context.isAlive(node.id()))
                .map(node -> notifyPeer(metadata, node))
                .toList());
    }

    private CompletableFuture<Void> notifyPeer(ClusterMetadata metadata, NodeInfo peer) {
        var notice = new Notice(context.getClusterId());
        String address = context.getControlEndpoint(metadata, peer.id()).address();
        return context.callMember(metadata, peer.id(), NOTIFY, notice, context.toNanos(TIMEOUT_INTERVALS))
                .exceptionally(_ -> false)
                .thenCompose(isTrusted -> isTrusted ? fetchIfWaiting(address) : completedFuture(null));
    }

    private CompletableFuture<Void> fetchIfWaiting(String trustedAddress) {
        return isWaiting
                ? fetcher.fetchLatest(trustedAddress)
                        .thenCompose(_ -> fetcher.fetchEpoch(context.log().getHeadEpoch(), trustedAddress))
                        .thenRun(this::endWait)
                        .exceptionally(_ -> null)
                : completedFuture(null);
    }
}
