package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.TableMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that no two nodes ever publish different metadata under one epoch. */
final class MetadataAgreement {
    private record Summary(
            List<NodeInfo> nodes, List<Integer> acceptorIds, List<TableMetadata> tables, List<?> replicaSets) {}

    private final Map<Long, Summary> summariesByEpoch = new HashMap<>();

    void forgetEpochsAfter(long epoch) {
        summariesByEpoch.keySet().removeIf(known -> known > epoch);
    }

    void checkEpoch(ClusterMetadata metadata) {
        var summary = new Summary(
                metadata.getNodes(),
                metadata.getAcceptorIds(),
                metadata.getTables(),
                metadata.getKeyspaces().stream()
                        .map(keyspace -> keyspace.replicaSets().getRuns())
                        .toList());
        Summary expected = summariesByEpoch.putIfAbsent(metadata.getEpoch(), summary);
        if (expected != null && !expected.equals(summary)) {
            throw new AssertionError(
                    "one epoch has two values: epoch=" + metadata.getEpoch() + "\n" + expected + "\n" + summary);
        }
    }
}
