package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.RangeReplica.Phase;
import java.util.concurrent.CompletableFuture;

/**
 * Owns a shard's {@link BootHistory}: gives peers the positions to witness, and rebuilds the shard if its disk lacks
 * one of them. Confined to the shard's event loop.
 */
final class RollbackDetector {
    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private BootHistory history;
    /** Completes when history, and the rebuild of any rollback that it accounts for, are durable. */
    private CompletableFuture<Void> historyWrite = CompletableFuture.completedFuture(null);

    private boolean isConfirmingEpoch;

    RollbackDetector(ConvergenceContext context, ReplicaTable table, StateStore store) {
        this.context = context;
        this.table = table;
        this.store = store;
        history = store.loadBootHistory()
                .startBoot(context.getRandom().nextLong(), context.storage().getRecoveredPosition());
        // The start that detected the rollback may have ended before the confirmation.
        table.setEpochUnconfirmed(history.hasRecordedRollback());
    }

    /** Makes the current start durable. No peer may witness it before the future completes. */
    CompletableFuture<Void> recordStart() {
        return store.saveBootHistory(history);
    }

    long getBootId() {
        return history.createWitness(0).bootId();
    }

    Witness getDurablePosition() {
        return history.createWitness(context.storage().getDurablePosition());
    }

    /** Completes once a rollback that the peer's witness proves is durably recorded. */
    CompletableFuture<Void> checkWitness(Peer peer, Witness witness) {
        if (!history.contains(witness)) {
            table.startRebuild(
                    replica -> replica.phase != Phase.REBUILDING,
                    "the disk was rolled back: it lacks a log position that " + peer.endpoint + " witnessed");
            table.setEpochUnconfirmed(true);
            history = history.restartAfterRollback(witness);
            // The log keeps this order, so no disk has the new history without the rebuild.
            historyWrite = CompletableFuture.allOf(store.save(table), store.saveBootHistory(history));
        }
        return historyWrite;
    }

    /**
     * Asks the acceptors whether the shard's epoch is the latest, if a rollback may have taken a later one. Replicas
     * that never adopted that one would otherwise complete the rebuild in an obsolete replica set.
     */
    void startEpochConfirmationIfNeeded() {
        if (!table.isEpochUnconfirmed() || isConfirmingEpoch) {
            return;
        }
        isConfirmingEpoch = true;
        var confirmation = context.cluster()
                .confirmLatestEpoch(context.getMetadata().getEpoch())
                .thenAcceptAsync(
                        isLatest -> {
                            isConfirmingEpoch = false;
                            table.setEpochUnconfirmed(!isLatest);
                        },
                        context.loop());
        context.loop().requireSuccess(confirmation);
    }
}
