package dev.tutti.simulator;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.ReplicaInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.workload.RandomWorkload;
import dev.tutti.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a cluster must achieve by itself once its faults and its workload have ended. */
final class RecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryCheck.class);

    /** How far the HLC time of a write may be ahead of the true time, in multiples of maxClockOffset. */
    private static final int MAX_HLC_TIME_ERROR_FACTOR = 2;

    private static final int CHECKED_KEY_COUNT = 8;

    private final SimulatedCluster cluster;
    private final RandomWorkload workload;

    RecoveryCheck(SimulatedCluster cluster, RandomWorkload workload) {
        this.cluster = cluster;
        this.workload = workload;
    }

    /** Checks the invariants that need no recovery, unless a scan meets a damaged file. */
    void checkReplicas() {
        var _ = inspectReplicas(inspector -> {
            inspector.requireSoundWatermarks();
            inspector.requireSoundBounds();
            inspector.requireSoundSummaries();
            inspector.recordPossibleReads(cluster.getHistory());
            return Optional.empty();
        });
    }

    /** Requires identical copies as soon as the watermarks say so, before any read could repair them. */
    void requireConvergence() {
        LOGGER.info("waiting for convergence");
        cluster.waitUntilNone(() ->
                workload.getPendingCount() == 0 ? Optional.empty() : Optional.of("a request has not been answered"));
        // A handover begins after the removal of its node, which needs pulls.
        cluster.waitUntilPulled(() ->
                cluster.getHistory().hasPendingHandover() ? Optional.of("a handover has not ended") : Optional.empty());
        cluster.getHistory().check();
        Duration maxClockOffset = cluster.getLayout().settings().cluster().maxClockOffset();
        long maxHlcTimeMicros =
                cluster.getTrueWallMicros() + MAX_HLC_TIME_ERROR_FACTOR * maxClockOffset.toNanos() / 1_000;
        cluster.waitUntilPulled(() -> cluster.findUnsettledState(maxHlcTimeMicros)
                .or(this::findReplicaWithoutVote)
                .or(() -> inspectReplicas(inspector -> {
                    inspector.requireIdenticalReplicas();
                    return Optional.empty();
                })));
    }

    /** Requires every partition to be readable at ALL. The history check judges the answers. */
    void readAllPartitions() {
        LOGGER.info("reading all partitions");
        for (String table : SimulatedCluster.TABLES) {
            for (PartitionKey key : workload.listKeys(cluster.getTable(table).id())) {
                retryUntilSuccessful(
                        "a read at ALL fails",
                        node -> workload.connect(node)
                                .read(key, ConsistencyLevel.ALL)
                                .thenApply(atoms -> atoms != null));
            }
        }
    }

    /** Requires each node to coordinate a write at ALL. */
    void requireWritesThroughEveryNode() {
        for (SimulatedNode node : cluster.getNodes()) {
            retryUntilSuccessful(
                    "a write at ALL fails",
                    _ -> node.isServing() ? deleteCell(node, 0, ConsistencyLevel.ALL) : skip(node));
        }
    }

    /** Requires that the first write and the first read of several partitions succeed at QUORUM. */
    void requireQuorumRequests(SimulatedNode node) {
        int tableId = cluster.getTable(SimulatedCluster.TABLES.getFirst()).id();
        for (int keyIndex = 0; keyIndex < CHECKED_KEY_COUNT; keyIndex++) {
            PartitionKey key = RandomWorkload.createKey(tableId, keyIndex);
            if (!cluster.getSimulation().await(deleteCell(node, keyIndex, ConsistencyLevel.QUORUM))
                    || cluster.getSimulation().await(workload.connect(node).read(key, ConsistencyLevel.QUORUM))
                            == null) {
                throw new AssertionError("a request failed beside a dead joiner: " + key + " at " + node);
            }
        }
    }

    private CompletableFuture<Boolean> deleteCell(SimulatedNode node, int keyIndex, ConsistencyLevel consistency) {
        TableMetadata table = cluster.getTable(SimulatedCluster.TABLES.getFirst());
        var cell = new Cell(Cell.ROW_COUNT - 1, Cell.FIRST_COLUMN, Cell.NO_PATH);
        return workload.connect(node)
                .write(
                        RandomWorkload.createKey(table.id(), keyIndex),
                        consistency,
                        timestamp -> List.of(Atom.ofCellTombstone(cell, timestamp)))
                .thenApply(outcome -> outcome == Outcome.ACKNOWLEDGED);
    }

    private static CompletableFuture<Boolean> skip(SimulatedNode node) {
        return CompletableFuture.completedFuture(node.isRetired());
    }

    /** Requires compaction to remove all tombstones and expired cells, and former owners to drop their data. */
    void requirePurge() {
        LOGGER.info("waiting for the purge");
        long graceMicros = cluster.getLatestMetadata().getTables().stream()
                .mapToLong(table -> table.gracePolicy().graceMicros())
                .max()
                .orElseThrow();
        cluster.waitUntilSettled(cluster.getTrueWallMicros() + graceMicros);
        cluster.waitUntilNone(() -> {
            for (SimulatedNode node : cluster.getNodes()) {
                if (node.isServing()) {
                    cluster.getSimulation().runUntil(node.call(DataNode::compact)::isDone);
                }
            }
            return cluster.findUnsettledState(Long.MIN_VALUE).or(() -> inspectReplicas(ReplicaInspector::findGarbage));
        });
    }

    /** Cuts the power of all nodes, so that what follows sees only what is durable, after log replay. */
    void restartAllNodes() {
        LOGGER.info("restarting all nodes");
        cluster.getNodes().forEach(node -> node.getMachine().losePower());
    }

    private Optional<String> findReplicaWithoutVote() {
        return cluster.getNodes().stream()
                .flatMap(node -> cluster.findRangeWithoutVote(node).stream())
                .findFirst();
    }

    private Optional<String> inspectReplicas(Function<ReplicaInspector, Optional<String>> inspection) {
        try {
            return inspection.apply(new ReplicaInspector(cluster));
        } catch (StorageException e) {
            return Optional.of("a scan fails: " + e.getMessage());
        }
    }

    /** ALL is rightly unavailable while the replication factor exceeds the node count. */
    private void limitReplicationFactor() {
        int nodeCount = cluster.getLatestMetadata().getNodes().size();
        if (cluster.getKeyspace().replication().factor() > nodeCount) {
            var change = new SchemaChange.AlterKeyspace(
                    SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(nodeCount));
            cluster.getSimulation().runUntil(cluster.propose(change)::isDone);
        }
    }

    private void retryUntilSuccessful(String obstacle, Function<SimulatedNode, CompletableFuture<Boolean>> request) {
        cluster.waitUntilNone(() -> {
            limitReplicationFactor();
            boolean isSuccessful = cluster.drawNode(SimulatedNode::isServing)
                    .map(node -> cluster.getSimulation().await(request.apply(node)))
                    .orElse(false);
            return isSuccessful ? Optional.empty() : Optional.of(obstacle);
        });
    }
}
