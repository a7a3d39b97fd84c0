package dev.tutti.replication.convergence.round;

import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.round.RoundProtocol.DiskEvidence;
import dev.tutti.replication.convergence.round.RoundProtocol.RoundRequest;
import dev.tutti.replication.convergence.round.RoundProtocol.RoundResponse;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs this shard's rounds with its peers, one at a time per peer, and checks the disk against their observed log
 * positions. Confined to the shard's event loop.
 */
public final class RoundRunner {
    private static final int ACTIVE_INTERVAL_TICKS = 2;

    /** Leaves a margin within {@link ConvergenceSettings#getAttesterWindowMillis}. */
    private static final int IDLE_INTERVAL_TICKS = 6;

    /** How soon the next rounds are needed. */
    public enum Pace {
        URGENT,
        ACTIVE,
        IDLE
    }

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final RollbackDetector rollbacks;
    private final ReplicaEligibility eligibility;
    private final BooleanSupplier isRepairRequested;
    private final Runnable progressListener;
    private long roundCount;

    public RoundRunner(
            ConvergenceContext context,
            ReplicaTable table,
            StateStore store,
            ClosedTimestampPublisher closedTimestampPublisher,
            RollbackDetector rollbacks,
            BooleanSupplier isRepairRequested,
            Runnable progressListener) {
        this.isRepairRequested = isRepairRequested;
        this.context = context;
        this.table = table;
        this.store = store;
        this.closedTimestampPublisher = closedTimestampPublisher;
        this.rollbacks = rollbacks;
        eligibility = new ReplicaEligibility(table, rollbacks);
        this.progressListener = progressListener;
    }

    public long getRoundCount() {
        return roundCount;
    }

    /** Runs a round with every peer. The future completes when each has answered or timed out. */
    public CompletableFuture<?> runAllRounds() {
        return Futures.collect(
                List.copyOf(table.getPeers()).stream().map(this::runRound).toList());
    }

    /**
     * Runs a round with every reachable peer that may supply a {@link RangeReplica#hasSafeClosedTimestamp safe
     * closedTimestamp}.
     */
    public CompletableFuture<?> runRoundsForUnsafeClosedTimestamps() {
        return Futures.collect(List.copyOf(table.getPeers()).stream()
                .filter(peer -> peer.isReachable()
                        && peer.getLinks().stream()
                                .anyMatch(
                                        link -> !link.replica.hasSafeClosedTimestamp() && !link.replica.isDiscarding()))
                .map(this::runRound)
                .toList());
    }

    public void startDueRounds(Pace pace) {
        int intervalTicks = switch (pace) {
            case URGENT -> 1;
            case ACTIVE -> ACTIVE_INTERVAL_TICKS;
            case IDLE -> IDLE_INTERVAL_TICKS;
        };
        table.getPeers().forEach(peer -> peer.recordTick(intervalTicks));
        startRequestedRounds();
    }

    public void startRequestedRounds() {
        for (PeerShard peer : table.getPeers()) {
            if (peer.isRoundDue()) {
                context.loop().requireSuccess(runRound(peer));
            }
        }
    }

    private CompletableFuture<Boolean> runRound(PeerShard peer) {
        peer.recordRoundStart();
        return runPages(peer, RoundProtocol.NO_REPLICA_ID).handle((_, failure) -> {
            peer.recordRoundEnd();
            if (failure != null) {
                peer.recordFailure(failure);
                peer.setReachable(false, context.getNowNanos());
            }
            progressListener.run();
            return failure == null;
        });
    }

    private CompletableFuture<Void> runPages(PeerShard peer, long firstReplicaId) {
        var request = new RoundRequest(
                closedTimestampPublisher.getDurableClosedTimestamp(),
                table.getIncarnation(),
                rollbacks.getDurablePosition(),
                peer.needsReturnRound(),
                isRepairRequested.getAsBoolean(),
                firstReplicaId,
                table.getDiskId(),
                peer.diskId,
                table.hasUnstartedBootstrap() ? table.getStepRangeCount() : 0);
        long generation = table.getRestarts().getGeneration();
        return context.callPeer(peer.endpoint, RoundProtocol.ROUND, request).thenCompose(response -> {
            if (request.asksForRound()) {
                peer.recordReturnRoundRequest();
            }
            return context.callInBackground(
                    "round page response", () -> handleResponse(peer, firstReplicaId, generation, response));
        });
    }

    private CompletableFuture<Void> handleResponse(
            PeerShard peer, long firstReplicaId, long generation, RoundResponse response) {
        if (peer.getLinks().isEmpty() || !peer.equals(table.getPeer(peer.endpoint))) {
            return CompletableFuture.completedFuture(null);
        }
        roundCount += firstReplicaId == RoundProtocol.NO_REPLICA_ID ? 1 : 0;
        context.closedTimestampClock().acceptPeerEstimate(response.times().estimate());
        peer.setReportedClosedTimestamp(response.times().closedTimestamp());
        peer.setReachable(true, context.getNowNanos());
        peer.recordIncarnation(response.disk().incarnation());
        peer.recordRestartToken(response.disk().restartToken());
        peer.setReportedEpochs(response.epoch(), response.enforcedEpoch());
        recordObservedPosition(peer, response.disk());
        ObservedLogPosition observedPosition = response.disk().observedPosition();
        if (observedPosition != null
                && rollbacks.isCurrentStart(observedPosition)
                && !response.disk().isObservedPositionUnlogged()) {
            peer.markStartRecorded();
        }
        if (!peer.hasCheckedDisk()) {
            return checkDisk(peer, observedPosition).thenRun(() -> {
                peer.markDiskChecked();
                peer.requestRoundInBothDirections();
            });
        }
        return comparePage(peer, firstReplicaId, generation, response)
                .thenCompose(_ -> response.nextReplicaId() == RoundProtocol.NO_REPLICA_ID
                        ? CompletableFuture.completedFuture(null)
                        : runPages(peer, response.nextReplicaId()));
    }

    private CompletableFuture<Void> comparePage(
            PeerShard peer, long firstReplicaId, long generation, RoundResponse response) {
        var round = new Round(context, table, peer, generation, response);
        Set<RangeReplica> overtaken = round.findOvertakenReplicas();
        if (!overtaken.isEmpty()) {
            rollbacks.retainRestoredWrites(overtaken);
            table.startRebuild(overtaken::contains, "the watermark of " + peer.endpoint + " is ahead of this disk");
            return store.saveReplicas(table);
        }
        if (!rollbacks.mayHaveLostEpoch()) {
            acceptClosedTimestamp(
                    round.findReplicasWithUnsafeClosedTimestamp(),
                    response.times().closedTimestamp());
        }
        return round.run(firstReplicaId, closedTimestampPublisher.getLagHlcTime());
    }

    /**
     * No completeHlcTime exceeds the closed timestamp of any replica in the latest replica set, so one peer's closed
     * timestamp is enough.
     */
    private void acceptClosedTimestamp(List<RangeReplica> replicas, long peerClosedTimestamp) {
        if (!replicas.isEmpty() && closedTimestampPublisher.acceptPeerClosedTimestamp(peerClosedTimestamp)) {
            replicas.stream()
                    .filter(eligibility::mayRelyOnPeerClosedTimestamp)
                    .forEach(RangeReplica::markClosedTimestampSafe);
        }
    }

    private void recordObservedPosition(PeerShard peer, DiskEvidence disk) {
        ObservedLogPosition position = disk.position();

        if (!peer.advanceObservedPosition(position) && (peer.getObservedPosition() == null || disk.hasCheckedDisk())) {
            peer.replaceObservedPosition(position);
            // The peer's ranges wait for this.
            peer.recordObservedPositionWriteStart();
            context.requireSuccessUnlessClosed(CompletableFuture.allOf(
                            store.saveObservedPositions(table),
                            context.storage().awaitDurable())
                    .thenRun(() -> {
                        peer.recordObservedPositionWriteEnd();
                        peer.requestRoundInBothDirections();
                        progressListener.run();
                    }));
        }
    }

    /** Completes once what the peer's observed log position proves is durably recorded. */
    private CompletableFuture<Void> checkDisk(PeerShard peer, @Nullable ObservedLogPosition observedPosition) {
        return observedPosition == null
                ? CompletableFuture.completedFuture(null)
                : rollbacks.checkObservedPosition(peer, observedPosition);
    }
}
