package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.file.IndexEntry.Separator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the searches of a root and of its directory with a sorted set of the separators. */
class SegmentTableTest {
    private static final List<Integer> TABLE_IDS = List.of(0, 1, 2, 5, 1 << 20, Integer.MAX_VALUE - 1);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void findsTheCeilingOrDefersToTheRootForAnyDistributionOfKeys() {
        for (int round = 0; round < 500; round++) {
            int firstTable = random.nextInt(TABLE_IDS.size());
            List<Integer> tableIds = TABLE_IDS.subList(firstTable, random.nextInt(firstTable, TABLE_IDS.size()) + 1);
            long center = random.nextLong();
            int shift = random.nextInt(Long.SIZE);
            var separators = new TreeSet<PartitionKey>();
            for (int count = 1 + random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
                separators.add(drawKey(tableIds, center, shift));
            }
            BlockIndex root = createRoot(separators);
            var table = new SegmentTable(root);

            var keys = new ArrayList<>(separators);
            Stream.generate(() -> drawKey(TABLE_IDS, center, shift)).limit(50).forEach(keys::add);
            Stream.generate(() -> drawKey(tableIds, 0, 0)).limit(50).forEach(keys::add);
            for (PartitionKey key : keys) {
                int expected = separators.headSet(key).size();
                int segment = table.findSegment(table.computePosition(key));
                assertThat(root.findCeiling(key, Bytes.EMPTY)).isEqualTo(expected);
                if (segment != SegmentTable.UNKNOWN) {
                    assertThat(segment).isEqualTo(expected);
                    assertThat(separators.contains(key)).isFalse();
                }
            }
        }
    }

    @Test
    void needsNoRootForUniformTokens() {
        var separators = new TreeSet<PartitionKey>();
        separators.add(new PartitionKey(2, Long.MAX_VALUE, Bytes.EMPTY));
        random.longs(200).forEach(token -> separators.add(new PartitionKey(1 + (int) (token & 1), token, Bytes.EMPTY)));
        var table = new SegmentTable(createRoot(separators));

        assertThat(random.longs(1000).mapToObj(token -> new PartitionKey(1, token, Bytes.EMPTY)))
                .noneMatch(key -> table.findSegment(table.computePosition(key)) == SegmentTable.UNKNOWN);
    }

    private PartitionKey drawKey(List<Integer> tableIds, long center, int shift) {
        long token = switch (random.nextInt(40)) {
            case 0 -> Long.MIN_VALUE;
            case 1 -> Long.MAX_VALUE;
            default -> center + (random.nextLong() >> shift);
        };
        return new PartitionKey(
                tableIds.get(random.nextInt(tableIds.size())), token, new byte[] {(byte) random.nextInt(4)});
    }

    private static BlockIndex createRoot(Collection<PartitionKey> separators) {
        var builder = new FullKeyIndexBuilder();
        separators.forEach(key -> builder.addEntry(new IndexEntry(Separator.afterPartition(key), 0, 0, 0)));
        return new FullKeyIndex(builder.build().toByteArray());
    }
}
