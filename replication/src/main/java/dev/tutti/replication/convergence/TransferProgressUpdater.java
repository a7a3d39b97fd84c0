package dev.tutti.replication.convergence;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.pull.PullScheduler;
import dev.tutti.replication.convergence.pull.TransferProgress;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;

/** Tells each {@link TransferProgress} of a shard how many ranges remain. Confined to the shard's event loop. */
record TransferProgressUpdater(ConvergenceContext context, ReplicaTable table, PullScheduler pulls) {
    void updateBootstraps() {
        pulls.reportRunningPulls();
        pulls.getBootstrapProgress()
                .updateProgress(table, this::countMissingSnapshots, this::isMoving, context.getNowNanos());
    }

    void updateCatchUps(LagTally lag) {
        pulls.getCatchUpProgress()
                .updateProgress(table, keyspace -> countBacklogs(keyspace, lag), _ -> false, context.getNowNanos());
    }

    private int countMissingSnapshots(KeyspaceReplicas keyspace) {
        int count = keyspace.countReplicas(state -> state.getStep() != Step.ROUNDS);
        return count > 0 || awaitsPulls(keyspace) ? count : TransferProgress.NO_TRANSFER;
    }

    /** A provisional replica, and a learner that has reported, have all that they can get. They wait for other nodes. */
    private boolean awaitsPulls(KeyspaceReplicas keyspace) {
        return keyspace.countReplicas(ReplicaState.REBUILD_ROUNDS::equals) > 0
                || (keyspace.countReplicas(ReplicaState.BOOTSTRAP_ROUNDS::equals) > 0
                        && keyspace.streamUnreadyReplicas(ReplicaState.BOOTSTRAP_ROUNDS)
                                .anyMatch(replica -> replica.getReplicaSet().needsBootstrap(table.getNodeId())));
    }

    private boolean isMoving(int keyspaceId) {
        KeyspaceMetadata keyspace = context.getMetadata().getKeyspace(keyspaceId);
        return keyspace != null && keyspace.replicaSets().streamValues().anyMatch(ReplicaSet::isMoving);
    }

    private static int countBacklogs(KeyspaceReplicas keyspace, LagTally lag) {
        int count = lag.countBacklogs(keyspace);
        return count == 0 || keyspace.countReplicas(state -> state.getPhase() != Phase.WHOLE) > 0
                ? TransferProgress.NO_TRANSFER
                : count;
    }
}
