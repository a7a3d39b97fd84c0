package dev.tutti.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The paths that pass over or copy several atoms at once must give the bytes of a reference that takes them singly. */
class WideRowTest {
    private static final PartitionKey KEY = PartitionKey.of(1, Bytes.EMPTY);
    private static final byte[] ROW_KEY = RowKeys.createRegularKey(Bytes.EMPTY);
    private static final int[] COLUMN_IDS = {1, 2, 3, 4, 5, 6, 7, 8, 9, 127, 128, 130};
    private static final long NOW_SECONDS = 1_800_000_000;
    private static final long[] EXPIRIES = {0, 0, 0, 5, NOW_SECONDS, NOW_SECONDS + 1, NOW_SECONDS + (1 << 28), 1L << 40
    };
    private static final int[] LENGTHS = {0, 1, 4, 4, 8, 8, 8, 16, 127, 128, 511, 512};

    @Property(tries = 3_000)
    void mergesLikeTheReference(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var merger = new RowMerger();
        byte[] left = drawRow(random);
        byte[] right = drawRow(random);

        assertThat(merger.mergeRowLists(left, right)).isEqualTo(mergeAtoms(List.of(left, right), _ -> true));
    }

    @Property(tries = 3_000)
    void omitsDeadAtomsAndFindsTimesLikeTheReference(@ForAll long seed) {
        byte[] row = drawRow(new SplittableRandom(seed));
        ReadCommand command =
                new ReadCommand(KEY, List.of(RowSlice.ALL), false, 1, NOW_SECONDS).withVisibility(List.of(), 1);
        var builder = new ReadResultBuilder();
        List<AtomCursor> atoms = listAtoms(row);

        assertThat(builder.build(command, row).rows())
                .isEqualTo(mergeAtoms(List.of(row), atom -> atom.isLive(NOW_SECONDS) || atom.hlcTime() > 1));
        assertThat(builder.getLiveRowCount() > 0).isEqualTo(atoms.stream().anyMatch(atom -> atom.isLive(NOW_SECONDS)));
        var timestamps = atoms.stream().mapToLong(AtomCursor::timestamp).summaryStatistics();
        var hlcTimes = atoms.stream().mapToLong(AtomCursor::hlcTime).summaryStatistics();
        assertThat(new Mutation(KEY, row).computeTimes())
                .isEqualTo(new Mutation.Times(timestamps.getMin(), hlcTimes.getMin(), hlcTimes.getMax()));
    }

    private static byte[] drawRow(RandomGenerator random) {
        var writes = new ArrayList<byte[]>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            writes.add(drawWrite(random));
        }
        return mergeAtoms(writes, _ -> true);
    }

    /** Columns whose id is a multiple of 4 are collections. */
    private static byte[] drawWrite(RandomGenerator random) {
        long timestamp = random.nextInt(1, 6);
        long expiry = EXPIRIES[random.nextInt(EXPIRIES.length)];
        int percentage = random.nextBoolean() ? 100 : 60;
        var writer = new RowListWriter();
        writer.beginRow(ROW_KEY);
        if (random.nextInt(4) == 0) {
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, timestamp - 1);
        }
        for (int columnId : COLUMN_IDS) {
            boolean isCollection = columnId % 4 == 0;
            if (isCollection && random.nextBoolean()) {
                writer.writeTombstone(columnId, null, timestamp - 1);
            }
            for (int element = 0; element < (isCollection ? 4 : 1); element++) {
                byte[] path = isCollection ? new byte[element == 3 ? 128 : element] : null;
                var value = new byte[random.nextInt(100) == 0 ? 16_384 : LENGTHS[random.nextInt(LENGTHS.length)]];
                random.nextBytes(value);
                if (random.nextInt(20) == 0) {
                    writer.writeTombstone(columnId, path, timestamp);
                } else if (random.nextInt(100) < percentage) {
                    writer.writeCell(columnId, path, timestamp, expiry, value, 0, value.length);
                }
            }
        }
        writer.endRow();
        var mutation = new Mutation(KEY, writer.output().toByteArray());
        long hlcTime = random.nextInt(1, 3);
        mutation.assignHlcTime(hlcTime);
        assertThat(listAtoms(mutation.rows())).allMatch(atom -> atom.hlcTime() == hlcTime);
        return mutation.rows();
    }

    private static byte[] mergeAtoms(List<byte[]> rows, Predicate<AtomCursor> filter) {
        Comparator<AtomCursor> cellOrder = AtomCursor::compareCell;
        List<AtomCursor> atoms = rows.stream()
                .flatMap(row -> listAtoms(row).stream())
                .filter(filter)
                .sorted(cellOrder.thenComparing((first, second) -> second.comparePrecedence(first)))
                .toList();
        var writer = new RowListWriter();
        writer.beginRow(ROW_KEY);
        for (int index = 0; index < atoms.size(); index++) {
            if (index == 0 || atoms.get(index).compareCell(atoms.get(index - 1)) != 0) {
                writer.copyAtom(atoms.get(index));
            }
        }
        writer.endRow();
        return writer.output().toByteArray();
    }

    /** Returns one cursor on each atom of a row list with one row. */
    private static List<AtomCursor> listAtoms(byte[] rows) {
        var row = new RowCursor().reset(rows);
        row.next();
        var atoms = new ArrayList<AtomCursor>();
        for (AtomCursor counter = new AtomCursor().reset(row); counter.next(); ) {
            AtomCursor atom = new AtomCursor().reset(row);
            for (int index = 0; index <= atoms.size(); index++) {
                atom.next();
            }
            atoms.add(atom);
        }
        return atoms;
    }
}
