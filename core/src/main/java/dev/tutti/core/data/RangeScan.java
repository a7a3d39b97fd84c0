package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/**
 * Packs consecutive partitions of some ranges into a {@link ReadResult}, so that range scans share the quorum, hedging
 * and hash comparison of reads. Such a result has a boundary if the ranges may hold partitions after its last one.
 *
 * <pre>
 * rows: (token (8), sized key bytes, has result (1), [read result])*
 * </pre>
 */
public final class RangeScan {
    /** A range scan ends with the partition that reaches this many examined rows. */
    public static final int MAX_ROW_COUNT = 1024;

    private static final byte[] INCOMPLETE = {1};

    private RangeScan() {}

    public static void appendPartition(ListedPartition partition, ByteWriter output) {
        ReadResult result = partition.result();
        output.writeLong(partition.key().token())
                .writeSizedBytes(partition.key().bytes())
                .writeBoolean(result != null);
        if (result != null) {
            result.writeTo(output);
        }
    }

    /** @param isIncomplete requires at least one partition */
    public static ReadResult finish(ByteWriter partitions, boolean isIncomplete) {
        return new ReadResult(partitions.toByteArray(), isIncomplete ? INCOMPLETE : null);
    }

    public static List<ListedPartition> decode(int tableId, ReadResult rangeScan) {
        var partitions = new ArrayList<ListedPartition>();
        for (var input = new ByteReader(rangeScan.rows()); input.hasRemaining(); ) {
            var key = new PartitionKey(tableId, input.readLong(), input.readSizedBytes());
            partitions.add(new ListedPartition(key, input.readBoolean() ? ReadResult.readFrom(input) : null));
        }
        return partitions;
    }

    /**
     * Returns the union of replicas' range scans, up to the first partition at which one of them stopped. A partition
     * keeps its rows only if all range scans agree on them; reading the others separately repairs them.
     */
    public static ReadResult merge(int tableId, List<ReadResult> rangeScans) {
        var answersByKey = new TreeMap<PartitionKey, List<ListedPartition>>();
        var stopKeys = new ArrayList<PartitionKey>();
        for (ReadResult rangeScan : rangeScans) {
            List<ListedPartition> partitions = decode(tableId, rangeScan);
            partitions.forEach(partition -> answersByKey
                    .computeIfAbsent(partition.key(), _ -> new ArrayList<>())
                    .add(partition));
            if (rangeScan.boundary() != null) {
                stopKeys.add(partitions.getLast().key());
            }
        }
        var output = new ByteWriter();
        var covered = stopKeys.isEmpty() ? answersByKey : answersByKey.headMap(Collections.min(stopKeys), true);
        covered.forEach((key, answers) -> appendPartition(
                answers.size() == rangeScans.size() && haveSameRows(answers)
                        ? answers.getFirst()
                        : new ListedPartition(key, null),
                output));
        return finish(output, !stopKeys.isEmpty());
    }

    private static boolean haveSameRows(List<ListedPartition> answers) {
        ReadResult first = answers.getFirst().result();
        return first != null
                && answers.stream()
                        .map(ListedPartition::result)
                        .allMatch(result -> result != null && first.hasSameContent(result));
    }
}
