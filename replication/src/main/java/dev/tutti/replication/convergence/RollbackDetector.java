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

    RollbackDetector(ConvergenceContext context, ReplicaTable table, StateStore store) {
        this.context = context;
        this.table = table;
        this.store = store;
        history = store.loadBootHistory()
                .startBoot(context.getRandom().nextLong(), context.storage().getRecoveredPosition());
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
            history = history.restartAfterRollback(witness);
            // The log keeps this order, so no disk has the new history without the rebuild.
            historyWrite = CompletableFuture.allOf(store.save(table), store.saveBootHistory(history));
        }
        return historyWrite;
    }
}
