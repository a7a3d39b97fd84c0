package dev.tutti.cql.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the cells that hold the exact form of one clustering value of one row. Every write of the row rewrites one.
 *
 * <p>A plain cell with a path never changes its value, since the path is a hash of it. A write of another form therefore
 * leaves a cell that a later write of the first form does not replace. So while all cells have one value, the row has
 * shown only that value, and the timestamps of those cells do not matter.
 */
final class ClusteringCellDigest {
    private final long columnHash;
    private byte @Nullable [] firstValue;
    private boolean hasDifferentValues;
    private boolean hasPlainCell;

    /** The sum over the plain cells with a path. */
    private long constantCellHash;

    private long otherCellHash;

    ClusteringCellDigest(long keyHash, int columnId) {
        columnHash = Bytes.combineHashes(keyHash, columnId);
    }

    void addCell(AtomCursor atom) {
        byte[] value = Arrays.copyOfRange(atom.array(), atom.valueOffset(), atom.valueOffset() + atom.valueLength());
        if (firstValue == null) {
            firstValue = value;
        }
        hasDifferentValues |= !Arrays.equals(firstValue, value);
        boolean isPlain = atom.kind() == AtomKind.PLAIN;
        hasPlainCell |= isPlain;
        if (isPlain && atom.hasPath()) {
            constantCellHash += atom.computeHash(columnHash);
        } else {
            otherCellHash += atom.computeHash(columnHash);
        }
    }

    long computeHash() {
        if (firstValue == null || hasDifferentValues || !hasPlainCell) {
            return otherCellHash + constantCellHash;
        }
        return otherCellHash + Bytes.combineHashes(columnHash, Bytes.computeHash(firstValue, 0, firstValue.length));
    }
}
