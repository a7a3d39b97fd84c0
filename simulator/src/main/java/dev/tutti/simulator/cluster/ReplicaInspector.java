package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.PartitionSummarizer;
import dev.tutti.replication.convergence.PartitionSummary;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.model.Operation;
import dev.tutti.simulator.model.Operation.Span;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A snapshot of what the storage of each node at the latest epoch holds, taken past the request path. */
public final class ReplicaInspector {
    private final ClusterMetadata metadata;
    private final List<SimulatedNode> nodes;
    private final long nowSeconds;
    private final Map<PartitionKey, Map<Integer, byte[]>> rowsByKeyAndNodeId = new TreeMap<>();

    /** @throws StorageException if a scan meets a damaged file */
    public ReplicaInspector(SimulatedCluster cluster) throws StorageException {
        this(cluster, SimulatedCluster.TABLES);
    }

    /** Inspects other tables, whose rows have the form of the workload's. */
    public ReplicaInspector(SimulatedCluster cluster, List<String> tableNames) throws StorageException {
        metadata = cluster.getLatestMetadata();
        nowSeconds = cluster.getTrueWallMicros() / 1_000_000;
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        List<Integer> tableIds = metadata.getTables().stream()
                .filter(table -> tableNames.contains(table.name()))
                .map(TableMetadata::id)
                .toList();
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null);
        nodes = cluster.listNodes(this::isUpToDate);
        for (SimulatedNode node : nodes) {
            for (int shard = 0; shard < node.getShardCount(); shard++) {
                try (PartitionScanner scanner =
                        node.getDataNode().getShard(shard).transferStore().openScanner(request)) {
                    addPartitions(node.getNodeId(), scanner);
                }
            }
        }
    }

    private boolean isUpToDate(SimulatedNode node) {
        return node.isServing()
                && node.findMember() != null
                && IntStream.range(0, node.getShardCount())
                        .allMatch(shard -> node.getDataNode()
                                        .getShard(shard)
                                        .metadata()
                                        .get()
                                        .getEpoch()
                                == metadata.getEpoch());
    }

    private void addPartitions(int nodeId, PartitionScanner scanner) throws StorageException {
        while (scanner.nextPartition()) {
            PartitionKey key = scanner.getPartitionKey();
            List<Integer> droppedColumnIds = getTable(key).droppedColumnIds();
            var writer = new RowListWriter();
            while (scanner.nextRow()) {
                writer.copyRow(scanner.getRow(), atom -> !droppedColumnIds.contains(atom.columnId()));
            }
            rowsByKeyAndNodeId
                    .computeIfAbsent(key, _ -> new HashMap<>())
                    .put(nodeId, RowFragments.join(writer.output().toByteArray()));
        }
    }

    /** Returns what a client would see of the partition on one node alone. */
    public List<Atom> getLiveAtoms(PartitionKey key, int nodeId) {
        return RowCodec.decodeLiveAtoms(getRows(key, nodeId), nowSeconds);
    }

    private byte[] getRows(PartitionKey key, int nodeId) {
        return rowsByKeyAndNodeId.getOrDefault(key, Map.of()).getOrDefault(nodeId, Bytes.EMPTY);
    }

    /**
     * Throws {@link AssertionError} if a replica that answers reads lacks the effect of an atom that another one holds
     * at or below its range watermark. This holds at every moment, under faults too.
     */
    public void requireSoundWatermarks() {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            SortedMap<Integer, Long> watermarksByNodeId = findReadyReplicas(key);
            watermarksByNodeId.keySet().removeIf(nodeId -> !getReplicas(key).isCurrent(nodeId));
            watermarksByNodeId.forEach((sourceId, watermark) -> watermarksByNodeId
                    .keySet()
                    .forEach(nodeId -> requireRepaired(key, sourceId, watermark, nodeId, "the watermark")));
        }
    }

    /**
     * Throws {@link AssertionError} if a readable replica lacks the effect of an atom that another one holds at or below
     * the bound of their summaries. Unlike a proof of equality, this is also checked while the partition takes writes.
     */
    public void requireSoundBounds() {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            SortedMap<Integer, PartitionSummary> summaries = summarizeReadableReplicas(
                    key, summarizer -> summarizer.summarizeRange(getTable(key).keyspaceId(), getRange(key), 0));
            summaries.values().removeIf(summary -> !summary.isKnown());
            summaries.forEach((sourceId, source) -> summaries.forEach((nodeId, summary) ->
                    requireRepaired(key, sourceId, summary.findBound(source), nodeId, "the bound of its summary")));
        }
    }

    /**
     * Throws {@link AssertionError} unless each readable replica's summary bounds its atoms, and any two replicas whose
     * summaries prove them equal have the same live atoms. This holds at every moment, under faults too.
     */
    public void requireSoundSummaries() {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            SortedMap<Integer, PartitionSummary> summaries = summarizeReadableReplicas(
                    key,
                    summarizer -> summarizer.summarizePartition(getTable(key).keyspaceId(), getRange(key), key));
            summaries.forEach((nodeId, summary) -> {
                byte[] rows = getRows(key, nodeId);
                if (rows.length > 0 && new Mutation(key, rows).computeTimes().maxHlcTime() > summary.maxHlcTime()) {
                    throw new AssertionError(
                            "a summary is below an atom: %s at nodeId=%d has %s".formatted(key, nodeId, summary));
                }
                summaries.headMap(nodeId).forEach((otherId, other) -> {
                    if (summary.provesEquality(other)
                            && !getLiveAtoms(key, nodeId).equals(getLiveAtoms(key, otherId))) {
                        throw new AssertionError(
                                "summaries prove differing copies equal: %s has%n%s and %s at nodeId=%d, but%n%s and %s at nodeId=%d"
                                        .formatted(
                                                key,
                                                getLiveAtoms(key, nodeId),
                                                summary,
                                                nodeId,
                                                getLiveAtoms(key, otherId),
                                                other,
                                                otherId));
                    }
                });
            });
        }
    }

    private SortedMap<Integer, PartitionSummary> summarizeReadableReplicas(
            PartitionKey key, Function<PartitionSummarizer, PartitionSummary> summarize) {
        int keyspaceId = getTable(key).keyspaceId();
        int range = getRange(key);
        var summariesByNodeId = new TreeMap<Integer, PartitionSummary>();
        for (SimulatedNode node : nodes) {
            Convergence convergence = getConvergence(node, range);
            if (convergence.getEligibility().canRead(keyspaceId, range)) {
                summariesByNodeId.put(node.getNodeId(), summarize.apply(convergence.getSummarizer()));
            }
        }
        return summariesByNodeId;
    }

    private static Convergence getConvergence(SimulatedNode node, int range) {
        return node.getDataNode()
                .getShard(Shards.getShard(range, node.getShardCount()))
                .convergence();
    }

    /**
     * Records what every possible read at ONE and QUORUM would return now, for the history's check. A client's read
     * tries only one set of replicas, and repairs it.
     */
    public void recordPossibleReads(History history) {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            List<Integer> nodeIds = List.copyOf(findReadyReplicas(key).keySet());
            for (ConsistencyLevel consistency : List.of(ConsistencyLevel.ONE, ConsistencyLevel.QUORUM)) {
                var mergedReplicaSets = new HashSet<Set<ByteBuffer>>();
                var answers = new HashSet<List<Atom>>();
                for (List<Integer> quorum : listMinimalQuorums(key, consistency, nodeIds)) {
                    List<byte[]> copies =
                            quorum.stream().map(nodeId -> getRows(key, nodeId)).toList();
                    if (mergedReplicaSets.add(
                            copies.stream().map(ByteBuffer::wrap).collect(Collectors.toSet()))) {
                        List<Atom> atoms = mergeReplicas(key, copies);
                        if (answers.add(atoms)) {
                            Span span = history.beginSpan("the storage of nodeIds=" + quorum, consistency)
                                    .get();
                            history.add(new Operation.Read(key, span, _ -> true, nowSeconds, atoms, false));
                        }
                    }
                }
            }
        }
    }

    /** Returns the subsets of nodeIds that just meet the consistency level, in both replica sets of a joint move. */
    private List<List<Integer>> listMinimalQuorums(
            PartitionKey key, ConsistencyLevel consistency, List<Integer> nodeIds) {
        ReplicaSet replicas = getReplicas(key);
        IntPredicate isQuorum =
                mask -> Stream.of(replicas.current(), replicas.hasLearners() ? replicas.current() : replicas.target())
                        .allMatch(ids -> Arrays.stream(ids)
                                        .filter(selectNodes(nodeIds, mask)::contains)
                                        .count()
                                >= (consistency == ConsistencyLevel.ONE ? 1 : ids.length / 2 + 1));
        var quorumMasks = new ArrayList<Integer>();
        for (int mask = 1; mask < 1 << nodeIds.size(); mask++) {
            int candidate = mask;
            if (quorumMasks.stream().noneMatch(smaller -> (smaller & candidate) == smaller) && isQuorum.test(mask)) {
                quorumMasks.add(mask);
            }
        }
        return quorumMasks.stream().map(mask -> selectNodes(nodeIds, mask)).toList();
    }

    private static List<Integer> selectNodes(List<Integer> nodeIds, int mask) {
        return BitSet.valueOf(new long[] {mask}).stream().mapToObj(nodeIds::get).toList();
    }

    private List<Atom> mergeReplicas(PartitionKey key, List<byte[]> copies) {
        byte[] merged = copies.stream().reduce(Bytes.EMPTY, new RowMerger()::mergeRowLists);
        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, nowSeconds);
        return RowCodec.decodeLiveAtoms(
                new ReadResultBuilder().build(command, merged).rows(), nowSeconds);
    }

    /** Returns the range watermark of each replica that answers reads, by node id. */
    private SortedMap<Integer, Long> findReadyReplicas(PartitionKey key) {
        int keyspaceId = getTable(key).keyspaceId();
        int range = getRange(key);
        var watermarksByNodeId = new TreeMap<Integer, Long>();
        for (SimulatedNode node : nodes) {
            Convergence convergence = getConvergence(node, range);
            if (getReplicas(key).isMember(node.getNodeId())
                    && convergence.getEligibility().getReadReadiness(keyspaceId, range) == ReadReadiness.READY) {
                watermarksByNodeId.put(node.getNodeId(), convergence.getRangeWatermark(keyspaceId, range));
            }
        }
        return watermarksByNodeId;
    }

    private void requireRepaired(PartitionKey key, int sourceId, long maxHlcTime, int nodeId, String boundName) {
        byte[] rows = getRows(key, nodeId);
        if (Arrays.equals(rows, getRows(key, sourceId))) {
            return;
        }
        var repairedRows = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(getRows(key, sourceId)); row.next(); ) {
            repairedRows.copyRow(row, atom -> atom.hlcTime() <= maxHlcTime);
        }
        List<Atom> expected =
                mergeReplicas(key, List.of(rows, repairedRows.output().toByteArray()));
        if (!expected.equals(getLiveAtoms(key, nodeId))) {
            throw new AssertionError(
                    "a copy is incomplete below %s: %s at nodeId=%d has%n%s, but with the atoms of nodeId=%d up to %d it has%n%s"
                            .formatted(
                                    boundName, key, nodeId, getLiveAtoms(key, nodeId), sourceId, maxHlcTime, expected));
        }
    }

    /** Throws {@link AssertionError} unless the replicas of each partition have the same live atoms. */
    public void requireIdenticalReplicas() {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            var copies = new TreeMap<Integer, List<Atom>>();
            for (int nodeId : getReplicas(key).members()) {
                copies.put(nodeId, getLiveAtoms(key, nodeId));
            }
            if (copies.values().stream().distinct().count() > 1) {
                throw new AssertionError("copies differ below the watermark: " + key + " by node id " + copies);
            }
        }
    }

    /** Describes a partition that a former owner still holds, or that has a tombstone or an expired cell. */
    public Optional<String> findGarbage() {
        for (var partition : rowsByKeyAndNodeId.entrySet()) {
            PartitionKey key = partition.getKey();
            for (var copy : partition.getValue().entrySet()) {
                if (!getReplicas(key).isMember(copy.getKey())) {
                    return Optional.of("a former owner keeps data: " + key + " at nodeId=" + copy.getKey());
                }
                if (hasDeadAtom(copy.getValue())) {
                    return Optional.of("a tombstone is not purged: " + key + " at nodeId=" + copy.getKey());
                }
            }
        }
        return Optional.empty();
    }

    private boolean hasDeadAtom(byte[] rows) {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (!atom.isLive(nowSeconds)) {
                    return true;
                }
            }
        }
        return false;
    }

    private TableMetadata getTable(PartitionKey key) {
        return Objects.requireNonNull(metadata.getTable(key.tableId()));
    }

    private ReplicaSet getReplicas(PartitionKey key) {
        return metadata.getReplicaSet(getTable(key).keyspaceId(), getRange(key));
    }

    private int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), metadata.getRangeCount());
    }
}
