package dev.tutti.simulator.fault;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.model.History.WithholdingRule;
import dev.tutti.simulator.statement.AdditionWorkload;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults that destroy one node's data. The promises allow one at a time, so the next waits until the cluster has
 * settled after the last. Every range must have at least two replicas, and the metadata at least three acceptors.
 */
final class ReplicaLossFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLossFaults.class);
    private static final long POLL_INTERVAL_NANOS = 200_000_000;
    private static final String LOG_SUFFIX = ".wal";
    private static final String SORTED_FILE_SUFFIX = ".sst";
    private static final int MAX_LOG_FLIP_COUNT = 32;
    private static final int FLIPS_PER_SORTED_FILE = 4;
    private static final long MAX_STALL_NANOS = 2_000_000_000;
    private static final int MAX_BACKUP_COUNT = 3;
    private static final int HANDOVER_GRACE_SECONDS = 60;
    private static final long OBSERVATION_DELAY_NANOS = 3_500_000_000L;

    private record Backup(
            SimulatedNode node,
            long diskId,
            SimulatedDisk.Image image,
            DiskMarkerRestore marker,
            long creationMicros,
            long creationNanos) {}

    private final SimulatedCluster cluster;
    private final History history;
    private final FaultTimer timer;
    private final Supervisor supervisor;
    private final OperatorActions operator;
    private final RandomGenerator random;
    private final List<Backup> backups = new ArrayList<>();
    private final List<SimulatedNode> restoredNodes = new ArrayList<>();
    private boolean isReplicaLost;
    private @Nullable SimulatedNode corruptNode;

    ReplicaLossFaults(SimulatedCluster cluster, FaultTimer timer, Supervisor supervisor, OperatorActions operator) {
        this.cluster = cluster;
        history = cluster.getHistory();
        this.timer = timer;
        this.supervisor = supervisor;
        this.operator = operator;
        random = cluster.getSimulation().createRandom();
    }

    void replaceAtSameAddress() {
        drawTargetNode().ifPresent(this::replaceDisk);
    }

    private void replaceDisk(SimulatedNode node) {
        supervisor.replaceDisk(node);
        awaitRecovery();
    }

    void replaceAtNewAddress() {
        drawTargetNode().ifPresent(node -> {
            destroyNode(node);
            addReplacement(node);
        });
    }

    void removeNode() {
        if (operator.canShrink()) {
            drawTargetNode().ifPresent(node -> {
                destroyNode(node);
                proposeRemoval(node, node.getNodeId());
            });
        }
    }

    /** Removes or replaces a node that is only cut off, and that clients write through until then. */
    void excludeRunningNode() {
        boolean isRemoval = operator.canShrink() && random.nextBoolean();
        drawTargetNode().ifPresent(node -> {
            int nodeId = node.getNodeId();
            long diskId = cluster.getLatestMetadata().requireNode(nodeId).diskId();
            long startEpoch = cluster.getLatestMetadata().getEpoch();
            Consumer<WithholdingRule> handoverEnd = beginHandover();
            node.markLeaving();
            cluster.addMetadataObserver(metadata -> {
                NodeInfo member = metadata.getNodeByDiskId(diskId);
                boolean isExcluded = metadata.isNodeRemoved(nodeId)
                        || (metadata.getNode(nodeId) != null
                                && (member == null || member.state() == NodeState.REMOVING));
                // A node that starts from an old disk publishes an epoch from before this disk was a member.
                if (isExcluded && metadata.getEpoch() > startEpoch && !node.isRetired()) {
                    // Its reads at ONE are outdated from now on, which is why the operator has to stop it.
                    node.markRetired();
                }
            });
            pollUntil(() -> isolateUntilRetired(node), () -> {
                timer.runLater(cluster.getSimulation().getNetwork()::heal);
                supervisor.superviseHandover(node, handoverEnd);
                awaitRecovery();
            });
            if (isRemoval) {
                proposeRemoval(node, nodeId);
            } else if (cluster.getLatestMetadata().requireNode(nodeId).state() == NodeState.NORMAL) {
                addReplacement(node);
            } else {
                // The cancellation of its join may remove it first.
                addReplacement(node).markLeaving();
            }
        });
    }

    /** Most handovers would outlast the layout's grace period, and the checker excuses the partitions that then stay behind. */
    private Consumer<WithholdingRule> beginHandover() {
        Consumer<WithholdingRule> handoverEnd = history.beginHandover();
        if (random.nextInt(4) == 0) {
            return handoverEnd;
        }
        proposeGrace(HANDOVER_GRACE_SECONDS);
        return handoverEnd.andThen(_ -> proposeGrace(cluster.getLayout().graceSeconds()));
    }

    private void proposeGrace(int graceSeconds) {
        for (String table : Stream.concat(
                        SimulatedCluster.TABLES.stream(), AdditionWorkload.listTables(cluster).stream())
                .toList()) {
            var _ = cluster.propose(
                    new SchemaChange.AlterTableOptions(SimulatedCluster.KEYSPACE, table, graceSeconds, null, null));
        }
    }

    /** Returns whether the node is retired. Other faults heal the network, so each poll cuts it off again. */
    private boolean isolateUntilRetired(SimulatedNode node) {
        cluster.getSimulation()
                .getNetwork()
                .partition(
                        List.of(node.getAddress()),
                        cluster.listNodes(other -> !other.equals(node)).stream()
                                .map(SimulatedNode::getAddress)
                                .toList());
        return node.isRetired();
    }

    /**
     * Copies the node's disk, and returns the action that restores that copy or replaces the disk. The result is empty if
     * another copy is lost.
     */
    Optional<Runnable> prepareLoss(SimulatedNode node) {
        if (isReplicaLost || node.isLeaving()) {
            return Optional.empty();
        }
        recordLoss(node);
        Backup backup = createBackup(node);
        return Optional.of(random.nextInt(3) > 0 ? () -> restoreImage(backup) : () -> replaceDisk(node));
    }

    /** Copies a running node's disk now, and later restarts the node from that copy. */
    void restoreOldDisk() {
        drawTargetNode().ifPresent(node -> {
            Backup backup = createBackup(node);
            timer.runLater(() -> restoreImage(backup));
        });
    }

    /**
     * Cuts one node off while another's disk is copied and takes further writes, then restores that copy and lets the two
     * reach only each other. The first has observed nothing that the copy lacks.
     */
    void restoreOldDiskBehindPartition() {
        restoreOldDiskBeside(this::isolateNodes, _ -> {});
    }

    /**
     * The same, but the first node is stopped meanwhile, so both resume the cluster clock from an old closed timestamp.
     */
    void restoreOldDiskBesideStoppedNode() {
        restoreOldDiskBeside(
                nodes -> nodes.forEach(supervisor::holdNode), nodes -> nodes.forEach(supervisor::releaseNode));
    }

    /** The same, but the first node waits to record a new shard count, so it confirms the time but has no cluster clock. */
    void restoreOldDiskBesideReshardingNode() {
        restoreOldDiskBeside(
                _ -> {},
                nodes -> nodes.stream().filter(SimulatedNode::isRunning).forEach(node -> {
                    supervisor.allowLateRelocation(node);
                    node.changeShardCount(node.getShardCount() == 1 ? 2 : 1);
                    supervisor.releaseNode(node);
                }));
    }

    /** The two actions receive the only node that the restored one reaches, if there is any other. */
    private void restoreOldDiskBeside(
            Consumer<List<SimulatedNode>> beforeBackup, Consumer<List<SimulatedNode>> afterRestore) {
        drawTargetNode().ifPresent(node -> {
            List<SimulatedNode> isolated =
                    cluster.drawNode(other -> !other.equals(node)).stream().toList();
            beforeBackup.accept(isolated);
            timer.runLater(() -> {
                Backup backup = createBackup(node);
                timer.runLater(() -> {
                    restoreImage(backup);
                    isolateNodes(
                            Stream.concat(isolated.stream(), Stream.of(node)).toList());
                    afterRestore.accept(isolated);
                    if (!node.isRetired()) {
                        node.start();
                    }
                    timer.runLater(cluster.getSimulation().getNetwork()::heal);
                });
            });
        });
    }

    void isolateNodes(List<SimulatedNode> nodes) {
        LOGGER.info("isolating {}", nodes);
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        network.heal();
        network.partition(
                nodes.stream().map(SimulatedNode::getAddress).toList(),
                cluster.listNodes(other -> !nodes.contains(other)).stream()
                        .map(SimulatedNode::getAddress)
                        .toList());
    }

    private Backup createBackup(SimulatedNode node) {
        LOGGER.info("copying the disk of {}", node);
        NodeInfo member = node.findMember();
        return new Backup(
                node,
                member == null ? 0 : member.diskId(),
                node.getMachine().getDisk().createImage(),
                new DiskMarkerRestore(cluster, node),
                cluster.getTrueWallMicros(),
                cluster.getSimulation().getNowNanos());
    }

    /** Loses rows that only their source has, by a rollback or by damage, while pages with them are under way. */
    void loseRowsInTransit(SelectiveNetworkFaults network) {
        boolean isRollback = corruptNode == null && random.nextBoolean();
        (isRollback ? drawTargetNode() : selectCorruptNode().filter(SimulatedNode::isServing)).ifPresent(node -> {
            Backup backup = isRollback ? createBackup(node) : null;
            Runnable endStall = network.stallPagesFrom(node);
            // Peers ask for a write once it is closed.
            long closedTimestampMarginNanos =
                    cluster.getLayout().settings().convergence().sealMargin().toNanos();
            timer.runAfter(closedTimestampMarginNanos + random.nextLong(MAX_STALL_NANOS), () -> {
                if (backup != null) {
                    restoreImage(backup);
                    endStall.run();
                } else {
                    var _ = damageSortedFiles(node).whenComplete((_, _) -> endStall.run());
                }
            });
        });
    }

    /** Damages recent rows, and has the node find that while it runs. */
    private CompletableFuture<?> damageSortedFiles(SimulatedNode node) {
        if (!node.isServing()) {
            return CompletableFuture.completedFuture(null);
        }
        return node.call(dataNode -> dataNode.flush().thenCompose(_ -> {
            List<Path> files = listFiles(node, SORTED_FILE_SUFFIX);
            for (int count = FLIPS_PER_SORTED_FILE * files.size(); count > 0; count--) {
                flipBit(node, files);
            }
            return dataNode.compact();
        }));
    }

    private static List<Path> listFiles(SimulatedNode node, String suffix) {
        return node.getMachine().getDisk().listFiles().stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    /** Copies a disk for {@link #restoreBackup}. Other copies may be lost and rebuilt, and ranges move, until then. */
    void backUpDisk() {
        cluster.drawNode(node -> node.isServing() && !node.isLeaving() && backups.size() < MAX_BACKUP_COUNT)
                .ifPresent(node -> backups.add(createBackup(node)));
    }

    /** Restores a random backup of a staying member's disk, unless another copy is lost. Returns whether it did. */
    boolean restoreBackup() {
        backups.removeIf(backup ->
                backup.node().isLeaving() || cluster.getLatestMetadata().getNodeByDiskId(backup.diskId()) == null);
        if (backups.isEmpty() || isReplicaLost || !hasRedundantMetadata()) {
            return false;
        }
        Backup backup = backups.get(random.nextInt(backups.size()));
        recordLoss(backup.node());
        restoreImage(backup);
        return true;
    }

    /** A cluster that began with a sole acceptor has it once all nodes have applied the growth. */
    private boolean hasRedundantMetadata() {
        return FaultSchedule.canLoseReplica(cluster.getLayout())
                || (cluster.getLatestMetadata().getAcceptorIds().size() > 1
                        && cluster.findUnsettledState(Long.MIN_VALUE).isEmpty());
    }

    /** Runs trust-disk --not-restored wherever that is true. The checker excuses nothing for it. */
    void confirmRestart() {
        for (SimulatedNode node : cluster.listNodes(other -> other.isServing() && !restoredNodes.contains(other))) {
            var _ = node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED))
                    .thenAccept(report -> LOGGER.info("trusted the disk of {}: {}", node, report));
        }
    }

    /**
     * Restores by files or by blocks, with or without a reboot. Half of the restores leave no local evidence. If
     * {@link DiskMarkerRestore} allows, half of the others restore the marker too. With trust_timed_disk_proofs, the
     * checker excuses only restores of the first half.
     */
    private void restoreImage(Backup backup) {
        boolean isUntraceable = random.nextBoolean();
        if (!isUntraceable && random.nextBoolean() && tryRestoreWithMarker(backup)) {
            return;
        }
        boolean isReboot = isUntraceable || random.nextBoolean();
        boolean isBlockLevel = isUntraceable || random.nextBoolean();
        if (cluster.getLayout().settings().cluster().trustsTimedDiskProofs() && !isObservedByAllPeers(backup)) {
            if (isUntraceable) {
                cluster.getUnnoticedOldDisk().recordRestore(backup.node(), backup.creationNanos());
            } else if (isReboot || !backup.node().isServing()) {
                // The marker is or may be erased, so only a copy of the files is detectable.
                isBlockLevel = false;
            }
        }
        restoreDisk(backup, isReboot, isBlockLevel);
    }

    /**
     * Copies a disk with its marker, and gives the peers time to observe a later position. If they have, restores both
     * and starts the node while all others are down.
     */
    void restoreOldDiskWithMarker() {
        drawTargetNode().ifPresent(node -> {
            Backup backup = createBackup(node);
            timer.runAfter(OBSERVATION_DELAY_NANOS, () -> {
                if (!tryRestoreWithMarker(backup)) {
                    restoreImage(backup);
                } else {
                    cluster.getNodes().forEach(other -> other.getMachine().killProcess());
                    node.start();
                }
            });
        });
    }

    private boolean tryRestoreWithMarker(Backup backup) {
        if (!isObservedByAllPeers(backup) || !backup.marker().canRestore()) {
            return false;
        }
        restoreDisk(backup, false, true);
        backup.marker().restoreMarker();
        return true;
    }

    private void restoreDisk(Backup backup, boolean isReboot, boolean isBlockLevel) {
        restoredNodes.add(backup.node());
        SimulatedMachine machine = backup.node().getMachine();
        LOGGER.info(
                "restoring the old disk of {}: isReboot={}, isBlockLevel={}", backup.node(), isReboot, isBlockLevel);
        if (isReboot) {
            machine.losePower();
        } else {
            machine.killProcess();
        }
        if (isBlockLevel) {
            machine.getDisk().restore(backup.image());
        } else {
            machine.getDisk().restoreFiles(backup.image());
        }
        awaitRecovery();
    }

    private static boolean isObservedByAllPeers(Backup backup) {
        SimulatedNode node = backup.node();
        if (!node.isServing()) {
            return false;
        }
        // The status adds the cluster clock's present lag, which a watermark from before a full stop did not have.
        long lagMicros = Math.max(
                0,
                node.getDataNode()
                        .getCluster()
                        .getTimeService()
                        .getClusterClock()
                        .getLagMicros());
        return IntStream.range(0, node.getShardCount())
                .mapToObj(shard ->
                        node.getDataNode().getShard(shard).convergence().getStatus())
                .allMatch(status ->
                        status.rangeCount() > 0 && status.minWatermarkMicros() - lagMicros > backup.creationMicros());
    }

    void flipBit() {
        selectCorruptNode()
                .ifPresent(node -> flipBit(node, node.getMachine().getDisk().listFiles()));
    }

    /** Damages the log and restarts the node, since a log is read only then, and a flush soon discards it. */
    void damageLog() {
        selectCorruptNode().ifPresent(node -> {
            List<Path> segments = listFiles(node, LOG_SUFFIX);
            for (int count = random.nextInt(MAX_LOG_FLIP_COUNT); count >= 0; count--) {
                flipBit(node, segments);
            }
            node.getMachine().killProcess();
        });
    }

    /** Nothing bounds the time until damage is found, so the first corrupted node stays the only one for the whole run. */
    private Optional<SimulatedNode> selectCorruptNode() {
        if (corruptNode == null) {
            corruptNode = drawTargetNode().orElse(null);
        }
        return Optional.ofNullable(corruptNode).filter(node -> node.findMember() != null);
    }

    private void flipBit(SimulatedNode node, List<Path> files) {
        if (files.isEmpty()) {
            return;
        }
        SimulatedDisk disk = node.getMachine().getDisk();
        Path file = files.get(random.nextInt(files.size()));
        byte[] content = disk.readFile(file);
        // Most zeros are padding or preallocated space.
        int[] positions = IntStream.range(0, content.length)
                .filter(index -> content[index] != 0)
                .toArray();
        if (positions.length > 0) {
            int position = positions[random.nextInt(positions.length)];
            LOGGER.info("flipping a bit at {} of {} bytes in {} of {}", position, content.length, file, node);
            supervisor.allowCorruption(node);
            disk.flipBit(file, position);
        }
    }

    private Optional<SimulatedNode> drawTargetNode() {
        Optional<SimulatedNode> targetNode =
                cluster.drawNode(node -> !isReplicaLost && node.isServing() && !node.isLeaving());
        targetNode.ifPresent(this::recordLoss);
        return targetNode;
    }

    private void recordLoss(SimulatedNode node) {
        isReplicaLost = true;
        operator.setProtectedNode(node);
        history.recordReplicaLoss();
    }

    private void awaitRecovery() {
        long lossMicros = cluster.getTrueWallMicros();
        pollUntil(() -> cluster.findUnsettledState(lossMicros).isEmpty(), () -> {
            LOGGER.info("the lost copy has been restored");
            isReplicaLost = false;
            cluster.getUnnoticedOldDisk().recordRecovery();
            operator.setProtectedNode(null);
            history.recordReplicaRecovery();
        });
    }

    private void destroyNode(SimulatedNode node) {
        LOGGER.info("destroying {}", node);
        node.retire();
        restartOnceExpelled(node, node.getNodeId());
        awaitRecovery();
    }

    private SimulatedNode addReplacement(SimulatedNode node) {
        SimulatedNode replacement = cluster.addNode(node.getRack());
        LOGGER.info("replacing {} with {}", node, replacement);
        replacement.setReplacedAddress(node.getAddress());
        return replacement;
    }

    /** Retries until the removal is decided. If it is refused as unsafe, the node is replaced instead. */
    private void proposeRemoval(SimulatedNode node, int nodeId) {
        NodeInfo member = cluster.getLatestMetadata().getNode(nodeId);
        if (member == null || member.state() == NodeState.REMOVING) {
            return;
        }
        var _ = cluster.propose(new RingChange.RemoveNode(nodeId)).whenComplete((_, failure) -> {
            if (failure != null
                    && Futures.unwrap(failure) instanceof ChangeFailedException refusal
                    && refusal.getReason() == ChangeFailedException.Reason.UNSAFE) {
                // An earlier attempt with an unknown outcome may still remove the replacement.
                addReplacement(node).markLeaving();
            } else {
                cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, () -> proposeRemoval(node, nodeId));
            }
        });
    }

    /** Starts the node with its old disk once the cluster has dropped it. It must hand over its writes and stop. */
    private void restartOnceExpelled(SimulatedNode node, int nodeId) {
        Consumer<WithholdingRule> handoverEnd = history.beginHandover();
        pollUntil(
                () -> {
                    ClusterMetadata metadata = cluster.getLatestMetadata();
                    NodeInfo member = metadata.getNode(nodeId);
                    return member == null || !member.address().equals(node.getAddress());
                },
                () -> timer.runLater(() -> supervisor.superviseHandover(node, handoverEnd)));
    }

    private void pollUntil(BooleanSupplier condition, Runnable action) {
        cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, () -> {
            if (condition.getAsBoolean()) {
                action.run();
            } else {
                pollUntil(condition, action);
            }
        });
    }
}
