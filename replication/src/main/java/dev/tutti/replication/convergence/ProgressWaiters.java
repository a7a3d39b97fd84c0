package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.recovery.ReadinessRules;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.transfer.TransferException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Completes the futures of callers that wait for watermarks or readiness. Confined to the shard's event loop. */
final class ProgressWaiters {
    /** A repair fails once a peer has been unreachable for this many round timeouts during it. */
    private static final int UNREACHABLE_TIMEOUT_COUNT = 2;

    private record Waiter(long startNanos, CompletableFuture<Void> future) {}

    /** A wait for a majority fails after this many round timeouts. */
    private static final int MAJORITY_TIMEOUT_COUNT = 10;

    /** A catch-up prolongs the wait for readability to at most this many confirmation timeouts. */
    private static final int MAX_CONFIRMATION_TIMEOUT_COUNT = 20;

    /** @param ranges those that are still awaited */
    private record MajorityWaiter(long startNanos, int keyspaceId, BitSet ranges, CompletableFuture<Void> future) {}

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final List<Waiter> repairWaiters = new ArrayList<>();
    private final List<Waiter> readWaiters = new ArrayList<>();
    private final List<MajorityWaiter> majorityWaiters = new ArrayList<>();
    private long lastCatchUpNanos;

    ProgressWaiters(ConvergenceContext context, ReplicaTable table) {
        this.context = context;
        this.table = table;
        lastCatchUpNanos = context.getNowNanos();
    }

    boolean isRepairRequested() {
        return !repairWaiters.isEmpty() || !majorityWaiters.isEmpty();
    }

    /** Returns whether an operator waits for the watermarks of this shard or of a peer. */
    boolean isRepairAwaitedAnywhere() {
        return isRepairRequested()
                || table.getPeers().stream().anyMatch(peer -> peer.isReachable() && peer.isRepairing());
    }

    /** See {@link Convergence#repairNow}. */
    CompletableFuture<Void> waitUntilRepaired() {
        return addWaiter(repairWaiters);
    }

    /** See {@link Convergence#waitUntilReadable}. */
    CompletableFuture<Void> waitUntilReadable() {
        return addWaiter(readWaiters);
    }

    /** See {@link Convergence#waitUntilMajorityIsPulled}. */
    CompletableFuture<Void> waitUntilMajorityIsPulled(int keyspaceId, BitSet ranges) {
        var waiter = new MajorityWaiter(
                context.getNowNanos(), keyspaceId, (BitSet) ranges.clone(), new CompletableFuture<>());
        majorityWaiters.add(waiter);
        return waiter.future();
    }

    /** Call this at every tick during a pull of a backlog. A full disk repeats such pulls without ever catching up. */
    void recordCatchUp() {
        if (!context.storageHealth().isDiskFull()) {
            lastCatchUpNanos = context.getNowNanos();
        }
    }

    void completeWaiters() {
        List.copyOf(majorityWaiters).forEach(this::completeMajorityWaiter);
        majorityWaiters.removeIf(waiter -> waiter.future().isDone());
        List.copyOf(repairWaiters).forEach(this::completeRepairWaiter);
        repairWaiters.removeIf(waiter -> waiter.future().isDone());
        List.copyOf(readWaiters).forEach(this::completeReadWaiter);
        readWaiters.removeIf(waiter -> waiter.future().isDone());
    }

    private CompletableFuture<Void> addWaiter(List<Waiter> waiters) {
        var waiter = new Waiter(context.getNowNanos(), new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.future();
    }

    private void completeRepairWaiter(Waiter waiter) {
        long requiredHlcTime = context.closedTimestampClock().getHlcTimeBound(waiter.startNanos());
        if (table.getMinDurableWatermark() >= requiredHlcTime
                && table.countReplicas(state -> state != ReplicaState.READY) == 0) {
            waiter.future().complete(null);
            return;
        }
        long timeoutNanos = UNREACHABLE_TIMEOUT_COUNT * context.settings().getRoundTimeoutNanos();
        long nowNanos = context.getNowNanos();
        if (nowNanos - waiter.startNanos() < timeoutNanos) {
            return;
        }
        for (PeerShard peer : table.getPeers()) {
            if (!peer.isReachable() && nowNanos - peer.getReachabilityChangeNanos() >= timeoutNanos) {
                failWaiter(waiter, "replica " + peer.endpoint + " is unreachable: " + peer.getLastFailure());
            }
        }
        if (table.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.streamUnreadyReplicas(ReplicaState.REBUILD_DISCARDING)
                        .limit(1))
                .anyMatch(replica -> replica.getLinks().isEmpty())) {
            failWaiter(waiter, "the only copy of a range is lost");
        }
    }

    private void completeMajorityWaiter(MajorityWaiter waiter) {
        long requiredHlcTime = context.closedTimestampClock().getHlcTimeBound(waiter.startNanos());
        int range = waiter.ranges().nextSetBit(0);
        for (; range >= 0; range = waiter.ranges().nextSetBit(range)) {
            RangeReplica replica = table.getReplica(waiter.keyspaceId(), range);
            if (replica == null) {
                waiter.future().completeExceptionally(new TransferException("range " + range + " has moved away"));
                return;
            }
            if (!ReadinessRules.hasPulledMajority(replica, context.cluster().getLocalNodeId(), requiredHlcTime)) {
                break;
            }
            waiter.ranges().clear(range);
        }
        if (range < 0) {
            waiter.future().complete(null);
        } else if (context.getNowNanos() - waiter.startNanos()
                > MAJORITY_TIMEOUT_COUNT * context.settings().getRoundTimeoutNanos()) {
            waiter.future()
                    .completeExceptionally(new TransferException(
                            "this replica has not caught up with a majority of range " + range + "; see tutti status"));
        }
    }

    private static void failWaiter(Waiter waiter, String reason) {
        waiter.future().completeExceptionally(new TransferException(reason));
    }

    /** A provisional replica waits for its confirmation only while that can come. */
    private boolean isAwaitingPeers(ReplicaState state) {
        return state.isProvisional()
                ? table.getPeers().stream().allMatch(PeerShard::isReachable)
                : state == ReplicaState.UNCONFIRMED || state.getPhase() == Phase.REBUILDING;
    }

    private void completeReadWaiter(Waiter waiter) {
        long timeoutNanos = context.settings().getConfirmationTimeoutNanos();
        long waitedNanos = context.getNowNanos() - waiter.startNanos();
        if (Math.min(waitedNanos, context.getNowNanos() - lastCatchUpNanos) >= timeoutNanos
                || waitedNanos >= MAX_CONFIRMATION_TIMEOUT_COUNT * timeoutNanos
                || table.countReplicas(this::isAwaitingPeers) == 0) {
            waiter.future().complete(null);
        }
    }
}
