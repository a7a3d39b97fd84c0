package dev.tutti.core.data;

import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;

/** An atom as plain values, drawn from small domains so that ties and shadowing are frequent. */
record TestAtom(
        int row, int columnId, int path, AtomKind kind, long timestamp, long expirySeconds, int value, long hlcTime) {
    static final int NO_PATH = -1;
    static final int COLLECTION_COLUMN = 3;

    /** The order of the merge rule, written independently of the binary format. */
    static final Comparator<TestAtom> PRECEDENCE = Comparator.comparingLong(TestAtom::timestamp)
            .thenComparingInt(atom -> List.of(AtomKind.PLAIN, AtomKind.EXPIRING, AtomKind.TOMBSTONE)
                    .indexOf(atom.kind))
            .thenComparingLong(TestAtom::expirySeconds)
            .thenComparingInt(TestAtom::value)
            .thenComparingLong(TestAtom::hlcTime);

    static Arbitrary<TestAtom> createArbitrary() {
        return Combinators.combine(
                        Arbitraries.integers().between(0, 2),
                        Arbitraries.integers().between(0, COLLECTION_COLUMN),
                        Arbitraries.integers().between(NO_PATH, 1),
                        Arbitraries.of(AtomKind.class),
                        Arbitraries.longs().between(-1, 3),
                        Arbitraries.longs().between(1, 2),
                        Arbitraries.of(0, 0x7F, 0x80),
                        Arbitraries.longs().between(1, 2))
                .as(TestAtom::createValid);
    }

    private static TestAtom createValid(
            int row,
            int columnId,
            int path,
            AtomKind kind,
            long timestamp,
            long expirySeconds,
            int value,
            long hlcTime) {
        boolean isCollection = columnId == COLLECTION_COLUMN;
        boolean isTombstone = kind == AtomKind.TOMBSTONE
                || columnId == Atoms.ROW_TOMBSTONE_COLUMN
                || (isCollection && path == NO_PATH);
        AtomKind validKind = isTombstone ? AtomKind.TOMBSTONE : kind;
        return new TestAtom(
                row,
                columnId,
                isCollection ? path : NO_PATH,
                validKind,
                timestamp,
                validKind == AtomKind.EXPIRING ? expirySeconds : Atoms.NO_EXPIRY,
                isTombstone ? 0 : value,
                hlcTime);
    }

    static TestAtom createCell(int row, long timestamp) {
        return new TestAtom(
                row, Atoms.FIRST_USER_COLUMN, NO_PATH, AtomKind.PLAIN, timestamp, Atoms.NO_EXPIRY, 0, timestamp);
    }

    static byte[] createRowKey(int row) {
        return RowKeys.createRegularKey(new byte[] {(byte) row});
    }

    byte[] encode() {
        var writer = new RowListWriter();
        writer.beginRow(createRowKey(row));
        byte[] pathBytes = path == NO_PATH ? null : new byte[] {(byte) path};
        if (kind == AtomKind.TOMBSTONE) {
            writer.writeTombstone(columnId, pathBytes, timestamp);
        } else {
            writer.writeCell(columnId, pathBytes, timestamp, expirySeconds, new byte[] {(byte) value}, 0, 1);
        }
        writer.endRow();
        var mutation =
                new Mutation(PartitionKey.of(1, Bytes.EMPTY), writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation.rows();
    }

    static byte[] encodeAll(List<TestAtom> atoms) {
        return new RowMerger()
                .mergeRowLists(atoms.stream().map(TestAtom::encode).toList());
    }

    /** Decodes the atoms of regular rows. */
    static List<TestAtom> decodeAll(byte[] rows) {
        var atoms = new ArrayList<TestAtom>();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (AtomCursor atom = new AtomCursor().reset(row); row.isRegular() && atom.next(); ) {
                atoms.add(new TestAtom(
                        rows[row.keyOffset() + 1],
                        atom.columnId(),
                        atom.hasPath() ? rows[atom.pathOffset()] : NO_PATH,
                        atom.kind(),
                        atom.timestamp(),
                        atom.expirySeconds(),
                        atom.isTombstone() ? 0 : rows[atom.valueOffset()] & 0xFF,
                        atom.hlcTime()));
            }
        }
        return atoms;
    }

    boolean supersedes(TestAtom other) {
        if (row != other.row) {
            return false;
        }
        if (columnId == other.columnId && path == other.path) {
            return PRECEDENCE.compare(this, other) > 0;
        }
        boolean covers = columnId == Atoms.ROW_TOMBSTONE_COLUMN || (columnId == other.columnId && path == NO_PATH);
        return covers && timestamp >= other.timestamp;
    }
}
