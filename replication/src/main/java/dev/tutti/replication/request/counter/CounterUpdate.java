package dev.tutti.replication.request.counter;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import java.util.Arrays;
import java.util.List;

/**
 * What a request does to the counters of one partition; the body of a {@link ForwardedStatement.Kind#COUNTER_UPDATE}.
 *
 * @param rows a row list whose atoms share the request's timestamp. Tombstones keep it, and a cell stores it as its update time. A cell with a path, which is empty,
 *     is an increment by its value of 8 bytes. A cell without one restates a clustering value. A tombstone also deletes
 *     the increments beside it.
 * @param attemptsShareTimestamp whether the driver gives every attempt of the request the same timestamp. That needs
 *     {@link dev.tutti.cluster.version.ClusterFeature#SHARED_DELETE_TIMESTAMPS}.
 */
public record CounterUpdate(ConsistencyLevel consistency, byte[] rows, boolean attemptsShareTimestamp) {
    private static final ConsistencyLevel[] LEVELS = ConsistencyLevel.values();

    /** A bit of the byte that has the consistency level. */
    private static final int ATTEMPTS_SHARE_TIMESTAMP = 0x40;

    public CounterUpdate(ConsistencyLevel consistency, byte[] rows) {
        this(consistency, rows, false);
    }

    /** Returns the rows that have the effect of all rowLists together. */
    public static byte[] sumRowLists(List<byte[]> rowLists) {
        int count = rowLists.size();
        if (count <= 1) {
            return count == 0 ? Bytes.EMPTY : rowLists.getFirst();
        }
        return new Adder().sumRowLists(rowLists);
    }

    /** The deletes of a partition go to one writer, so that each reads the tombstones of those before it. */
    public ForwardedStatement toStatement(PartitionKey key, long plannedEpoch) {
        byte[] body = new ByteWriter(1 + rows.length)
                .writeByte(consistency.ordinal() | (attemptsShareTimestamp ? ATTEMPTS_SHARE_TIMESTAMP : 0))
                .writeBytes(rows)
                .array();
        return new ForwardedStatement(ForwardedStatement.Kind.COUNTER_UPDATE, key, plannedEpoch, body, hasDeletion());
    }

    public static CounterUpdate decodeBody(byte[] body) {
        int ordinal = body.length < 2 ? -1 : body[0] & ~ATTEMPTS_SHARE_TIMESTAMP;
        if (ordinal < 0 || ordinal >= LEVELS.length) {
            throw new MalformedDataException("invalid counter update of " + body.length + " bytes");
        }
        return new CounterUpdate(
                LEVELS[ordinal], Arrays.copyOfRange(body, 1, body.length), (body[0] & ATTEMPTS_SHARE_TIMESTAMP) != 0);
    }

    /** What the writer needs to know of an update's atoms. */
    public record Summary(long timestamp, int incrementCount, int tombstoneCount) {
        public boolean hasDeletion() {
            return tombstoneCount > 0;
        }

        /** Returns whether a later version of one of its cells contains only a part of the update. */
        boolean isMultiCell() {
            return incrementCount > 0 && incrementCount + tombstoneCount > 1;
        }
    }

    public Summary summarizeAtoms() {
        long timestamp = Long.MIN_VALUE;
        int incrementCount = 0;
        int tombstoneCount = 0;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                timestamp = Math.max(timestamp, atom.timestamp());
                tombstoneCount += atom.isTombstone() ? 1 : 0;
                incrementCount += !atom.isTombstone() && atom.hasPath() ? 1 : 0;
            }
        }
        return new Summary(timestamp, incrementCount, tombstoneCount);
    }

    /** Returns whether the update has a tombstone. */
    public boolean hasDeletion() {
        return summarizeAtoms().hasDeletion();
    }

    /** Merges row lists as {@link RowMerger} does, but adds up the increments of a column. */
    private static final class Adder {
        private final RowCursor leftRow = new RowCursor();
        private final RowCursor rightRow = new RowCursor();
        private final AtomCursor leftAtom = new AtomCursor();
        private final AtomCursor rightAtom = new AtomCursor();
        private final RowListWriter output = new RowListWriter();
        private final byte[] sum = new byte[Long.BYTES];

        byte[] sumRowLists(List<byte[]> rowLists) {
            int count = rowLists.size();
            if (count == 1) {
                return rowLists.getFirst();
            }
            byte[] left = sumRowLists(rowLists.subList(0, count / 2));
            byte[] right = sumRowLists(rowLists.subList(count / 2, count));
            output.output().clear();
            boolean hasLeft = leftRow.reset(left).next();
            boolean hasRight = rightRow.reset(right).next();
            while (hasLeft || hasRight) {
                int order = hasLeft && hasRight ? leftRow.compareKey(rightRow) : hasLeft ? -1 : 1;
                if (order == 0) {
                    sumRows();
                } else {
                    output.copyRow(order < 0 ? leftRow : rightRow);
                }
                hasLeft = order <= 0 ? leftRow.next() : hasLeft;
                hasRight = order >= 0 ? rightRow.next() : hasRight;
            }
            return output.output().toByteArray();
        }

        private void sumRows() {
            output.beginRow(leftRow);
            boolean hasLeft = leftAtom.reset(leftRow).next();
            boolean hasRight = rightAtom.reset(rightRow).next();
            while (hasLeft || hasRight) {
                int order = hasLeft && hasRight ? leftAtom.compareCell(rightAtom) : hasLeft ? -1 : 1;
                if (order == 0 && leftAtom.hasPath()) {
                    Bytes.putLong(sum, 0, getDelta(leftAtom) + getDelta(rightAtom));
                    output.writeCell(
                            leftAtom.columnId(),
                            Bytes.EMPTY,
                            Math.max(leftAtom.timestamp(), rightAtom.timestamp()),
                            Atoms.NO_EXPIRY,
                            sum,
                            0,
                            sum.length);
                } else {
                    output.copyAtom(order <= 0 ? leftAtom : rightAtom);
                }
                hasLeft = order <= 0 ? leftAtom.next() : hasLeft;
                hasRight = order >= 0 ? rightAtom.next() : hasRight;
            }
            output.endRow();
        }
    }

    static long getDelta(AtomCursor increment) {
        return Bytes.getLong(increment.array(), increment.valueOffset());
    }
}
