package dev.tutti.replication.request.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ElementSlice;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartialRowsTest {
    private static final int KEY_COLUMN_ID = Atoms.FIRST_USER_COLUMN;
    private static final int TINY_WORK_LIMIT_BYTES = 256;
    private static final ReadCommand SELECT_ALL =
            new ReadCommand(PartitionKey.of(1, Bytes.EMPTY), List.of(RowSlice.ALL), false, 10, 0);
    private static final ReadCommand SELECT_NOTHING = new ReadCommand(
                    SELECT_ALL.key(), List.of(RowSlice.ALL), false, 10, 0, -1)
            .withLimits(10, TINY_WORK_LIMIT_BYTES);

    private final ReadResultBuilder builder = new ReadResultBuilder();

    @Test
    void decidesExistenceAsWholeRowsDoOrFindsAtomsToRepair() {
        var random = new SplittableRandom(1);
        var reconciler = new Reconciler();
        int undecidedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            List<byte[]> copies = List.of(createRow(random), createRow(random), createRow(random))
                    .subList(0, random.nextInt(2, 4));
            List<ReadResult> answers = copies.stream()
                    .map(copy -> builder.build(SELECT_NOTHING, copy))
                    .toList();

            Reconciler.Merge merge = reconciler.merge(SELECT_NOTHING, answers);

            if (merge.isDecided()) {
                assertThat(countLiveRows(merge.result().rows()))
                        .isEqualTo(countLiveRows(new RowMerger().mergeRowLists(copies)));
            } else {
                undecidedCount++;
                assertThat(answers).anyMatch(answer -> reconciler.findMissingRows(answer, merge).length > 0);
            }
        }
        assertThat(undecidedCount).isBetween(100, 10_000);
    }

    /** Column FIRST_USER_COLUMN is a clustering column here, whose cells do not make a row exist. */
    @Test
    void agreesWithWholeRowsOnExistenceAndSelectedAtomsUnderAnySelection() {
        var random = new SplittableRandom(2);
        var reconciler = new Reconciler();
        int partialCount = 0;
        for (int index = 0; index < 50_000; index++) {
            ReadCommand command = SELECT_NOTHING
                    .withColumns(random.nextLong(), KEY_COLUMN_ID)
                    .withElementSlices(IntStream.of(KEY_COLUMN_ID + 1, KEY_COLUMN_ID + 3)
                            .filter(_ -> random.nextBoolean())
                            .mapToObj(columnId -> new ElementSlice(columnId, createBound(random), createBound(random)))
                            .toList());
            List<byte[]> copies = Stream.generate(() -> createRowWithKeyCells(random))
                    .limit(random.nextInt(1, 4))
                    .toList();
            List<ReadResult> answers =
                    copies.stream().map(copy -> builder.build(command, copy)).toList();

            Reconciler.Merge merge = reconciler.merge(command, answers);

            byte[] wholeRows = builder.build(SELECT_ALL, new RowMerger().mergeRowLists(copies))
                    .rows();
            if (merge.isDecided()) {
                partialCount += merge.result().rows().length < wholeRows.length ? 1 : 0;
                assertThat(describeRow(command, merge.result().rows())).isEqualTo(describeRow(command, wholeRows));
            } else {
                assertThat(copies).hasSizeGreaterThan(1);
                assertThat(describeRow(command, wholeRows)).noneMatch(atom -> atom.startsWith("value"));
            }
        }
        assertThat(partialCount).isGreaterThan(1_000);
    }

    private static byte[] createBound(RandomGenerator random) {
        return random.nextInt(4) == 0 ? Bytes.EMPTY : new byte[] {(byte) random.nextInt(3)};
    }

    /** Returns what a client can learn: whether the row exists, and its selected live atoms. */
    private static Set<String> describeRow(ReadCommand command, byte[] rows) {
        var facts = new HashSet<String>();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
                boolean isKey = atom.columnId() == KEY_COLUMN_ID;
                if (atom.isLive(0) && !isKey) {
                    facts.add("exists");
                }
                if (atom.isLive(0) && !command.isUnselected(atom)) {
                    int path = atom.hasPath() ? atom.array()[atom.pathOffset()] : -1;
                    facts.add((isKey ? "key " : "value ") + atom.columnId() + " " + path + " " + atom.timestamp());
                }
            }
        }
        return facts;
    }

    /** Returns a row with cells of a clustering column, a collection, a plain column and another collection. */
    private static byte[] createRowWithKeyCells(RandomGenerator random) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRegularKey(Bytes.EMPTY));
        for (int columnId = KEY_COLUMN_ID; columnId < KEY_COLUMN_ID + 4; columnId++) {
            boolean isPlain = columnId == KEY_COLUMN_ID + 2;
            for (int element = 0; element < (isPlain ? 1 : 3); element++) {
                byte[] path = isPlain ? null : new byte[] {(byte) element};
                int choice = random.nextInt(4);
                if (choice == 0) {
                    writer.writeCell(columnId, path, random.nextInt(4), Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
                } else if (choice > 1) {
                    writer.writeTombstone(columnId, path, random.nextInt(4));
                }
            }
        }
        writer.endRow();
        return writer.output().toByteArray();
    }

    private int countLiveRows(byte[] rows) {
        builder.build(SELECT_ALL, rows);
        return builder.getLiveRowCount();
    }

    /** Returns a row with two collections, most of whose elements are deleted. */
    private static byte[] createRow(RandomGenerator random) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRegularKey(Bytes.EMPTY));
        if (random.nextInt(8) == 0) {
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, random.nextInt(4));
        }
        for (int element = 0; element < 6; element++) {
            int columnId = Atoms.FIRST_USER_COLUMN + element / 3;
            byte[] path = {(byte) element};
            int choice = random.nextInt(5);
            if (choice == 0) {
                writer.writeCell(columnId, path, random.nextInt(4), Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
            } else if (choice > 1) {
                writer.writeTombstone(columnId, path, random.nextInt(4));
            }
        }
        writer.endRow();
        return writer.output().toByteArray();
    }
}
