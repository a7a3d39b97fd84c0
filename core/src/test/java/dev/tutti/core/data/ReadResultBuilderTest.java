package dev.tutti.core.data;

import static dev.tutti.core.data.TestAtom.createCell;
import static dev.tutti.core.data.TestAtom.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ReadResultBuilderTest {
    private static final PartitionKey KEY = PartitionKey.of(1, new byte[] {1});
    private static final int ROW_COUNT = 12;

    private final ReadResultBuilder builder = new ReadResultBuilder();

    record RangeDeletion(int start, int end, long timestamp) {
        boolean shadows(TestAtom atom) {
            return start <= atom.row() && atom.row() < end && atom.timestamp() <= timestamp;
        }

        byte[] encode() {
            var writer = new RowListWriter();
            writer.beginRow(RowKeys.createRangeTombstoneKey(new RowSlice(createRowKey(start), createRowKey(end))));
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, timestamp);
            writer.endRow();
            return writer.output().toByteArray();
        }
    }

    @Provide
    Arbitrary<List<RangeDeletion>> deletions() {
        Arbitrary<Integer> bound = Arbitraries.integers().between(0, ROW_COUNT);
        return Combinators.combine(bound, bound, Arbitraries.longs().between(0, 4))
                .as(RangeDeletion::new)
                .list()
                .ofMaxSize(6);
    }

    @Property
    void pagesThroughExactlyTheRowsThatNoRangeTombstoneShadows(
            @ForAll("deletions") List<RangeDeletion> deletions,
            @ForAll boolean isReversed,
            @ForAll @IntRange(min = 1, max = 5) int limit) {
        List<TestAtom> cells = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> createCell(row, row % 5))
                .toList();
        var pieces =
                new ArrayList<>(deletions.stream().map(RangeDeletion::encode).toList());
        pieces.add(TestAtom.encodeAll(cells));
        byte[] partition = new RowMerger().mergeRowLists(pieces);

        var actual = new ArrayList<TestAtom>();
        var command = new ReadCommand(KEY, List.of(RowSlice.ALL), isReversed, limit, 0);
        while (true) {
            ReadResult result = builder.build(command, partition);
            List<TestAtom> page = TestAtom.decodeAll(result.rows());
            assertThat(page)
                    .hasSizeLessThanOrEqualTo(limit)
                    .isSortedAccordingTo(Comparator.comparingInt(TestAtom::row));
            actual.addAll(isReversed ? page.reversed() : page);
            if (result.boundary() == null) {
                break;
            }
            command = command.resumeAt(result.boundary(), limit);
        }

        List<TestAtom> expected = cells.stream()
                .filter(cell -> deletions.stream().noneMatch(deletion -> deletion.shadows(cell)))
                .toList();
        assertThat(actual).isEqualTo(isReversed ? expected.reversed() : expected);
    }

    @Example
    void skipsMoreRepairedTombstonesThanItWouldReturn() {
        int deletedCount = 2 * ReadResultBuilder.MAX_RETURNED_ROW_COUNT;
        var writer = new RowListWriter();
        for (int row = 0; row < deletedCount; row++) {
            writer.beginRow(
                    RowKeys.createRegularKey(new ByteWriter().writeInt(row).toByteArray()));
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, 1);
            writer.endRow();
        }
        byte[] partition = writer.output().toByteArray();
        var command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, 10, 100);

        assertThat(builder.build(command, partition).boundary()).isNotNull();
        assertThat(builder.build(command.withVisibility(List.of(), 0), partition))
                .isEqualTo(ReadResult.EMPTY);
    }

    @Example
    void omitsOnlyDeadAtomsAtOrBelowTheRepairedHlcTime() {
        var repairedTombstone = new TestAtom(0, 2, TestAtom.NO_PATH, AtomKind.TOMBSTONE, 1, 0, 0, 10);
        var recentTombstone = new TestAtom(1, 2, TestAtom.NO_PATH, AtomKind.TOMBSTONE, 1, 0, 0, 11);
        var expiredCell = new TestAtom(2, 2, TestAtom.NO_PATH, AtomKind.EXPIRING, 1, 100, 0, 10);
        TestAtom liveCell = createCell(3, 1);
        byte[] partition = TestAtom.encodeAll(List.of(repairedTombstone, recentTombstone, expiredCell, liveCell));
        ReadCommand command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, 10, 100).withVisibility(List.of(), 10);

        assertThat(TestAtom.decodeAll(builder.build(command, partition).rows()))
                .containsExactly(recentTombstone, liveCell);
    }
}
