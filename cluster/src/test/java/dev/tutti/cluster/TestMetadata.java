package dev.tutti.cluster;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.BootstrapTask;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.version.ProtocolVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds metadata and changes without a cluster. */
public final class TestMetadata {
    private TestMetadata() {}

    /** Returns a cluster with rackSizes[i] nodes in rack i, whose ids cycle through the racks. */
    public static ClusterMetadata createCluster(int rangeCount, int... rackSizes) {
        return createCluster(rangeCount, rackSizes, ProtocolVersions.SUPPORTED.newest());
    }

    public static ClusterMetadata createCluster(int rangeCount, int[] rackSizes, int protocolVersion) {
        var candidates = new ArrayList<RingChange.Candidate>();
        for (int rank = 0; rank < IntStream.of(rackSizes).max().orElseThrow(); rank++) {
            for (int rack = 0; rack < rackSizes.length; rack++) {
                if (rank < rackSizes[rack]) {
                    candidates.add(createCandidate(candidates.size() + 1, rack, protocolVersion));
                }
            }
        }
        var identity = new ClusterIdentity(new UUID(1, 2), "test", "dc1", rangeCount, 30, 0);
        return apply(
                MetadataEditor.found(identity, candidates.getFirst()),
                candidates.stream().map(RingChange.Join::new).toArray(MetadataChange[]::new));
    }

    public static RingChange.Candidate createCandidate(int number, int rack) {
        return createCandidate(number, rack, ProtocolVersions.SUPPORTED.newest());
    }

    private static RingChange.Candidate createCandidate(int number, int rack, int protocolVersion) {
        return new RingChange.Candidate("node" + number, "rack" + rack, 8, number, protocolVersion);
    }

    public static ClusterMetadata apply(ClusterMetadata base, MetadataChange... changes) {
        return applyWithDownNodes(base, List.of(), changes);
    }

    public static ClusterMetadata applyWithDownNodes(
            ClusterMetadata base, List<Integer> downNodeIds, MetadataChange... changes) {
        return MetadataEditor.apply(base, new LogEntry(0, base.getEpoch() + 1, 0, downNodeIds, List.of(changes)));
    }

    /** Admits the candidates and gives them ranges. */
    public static ClusterMetadata join(ClusterMetadata base, RingChange.Candidate... candidates) {
        ClusterMetadata admitted =
                apply(base, Stream.of(candidates).map(RingChange.Join::new).toArray(MetadataChange[]::new));
        return apply(
                admitted,
                new RingChange.Activate(
                        admitted.getNodes().stream().map(NodeInfo::id).toList()));
    }

    public static RingChange.ReportBootstrapped reportAllBootstraps(ClusterMetadata metadata, int nodeId) {
        return new RingChange.ReportBootstrapped(
                nodeId,
                listBootstrapTasks(metadata, nodeId).stream()
                        .map(task -> new RingChange.BootstrappedRange(task.keyspaceId(), task.range(), task.version()))
                        .toList());
    }

    public static ClusterMetadata completeMoves(ClusterMetadata metadata) {
        return applyAllReports(promoteLearners(metadata));
    }

    public static ClusterMetadata promoteLearners(ClusterMetadata metadata) {
        return metadata.countRanges(ReplicaSet::hasLearners) == 0 ? metadata : applyAllReports(metadata);
    }

    public static ClusterMetadata applyAllReports(ClusterMetadata metadata) {
        return apply(
                metadata,
                metadata.getNodes().stream()
                        .map(NodeInfo::id)
                        .map(nodeId -> reportAllBootstraps(metadata, nodeId))
                        .filter(report -> !report.ranges().isEmpty())
                        .toArray(MetadataChange[]::new));
    }

    public static Replication createReplication(int factor) {
        return new Replication(Replication.Strategy.NETWORK_TOPOLOGY, factor);
    }

    public static SchemaChange createKeyspace(String name, int factor) {
        return new SchemaChange.CreateKeyspace(name, createReplication(factor));
    }

    public static SchemaChange createTable(String keyspace, String name) {
        return new SchemaChange.CreateTable(
                keyspace,
                name,
                List.of(
                        new ColumnDefinition("id", ColumnKind.PARTITION_KEY, "int", false),
                        new ColumnDefinition("value", ColumnKind.REGULAR, "text", false)),
                new TableOptions(60, 0, ""));
    }

    /** Returns the ranges that the node has yet to report bootstrapped, ascending by keyspace and range. */
    public static List<BootstrapTask> listBootstrapTasks(ClusterMetadata metadata, int nodeId) {
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> IntStream.range(0, metadata.getRangeCount())
                        .filter(range -> keyspace.replicaSets().get(range).needsBootstrap(nodeId))
                        .mapToObj(range -> metadata.createBootstrapTask(nodeId, keyspace.id(), range)))
                .toList();
    }
}
