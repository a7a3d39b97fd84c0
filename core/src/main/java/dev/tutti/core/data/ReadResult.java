package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReadCommand}.
 *
 * @param rows a row list, ascending even for a reversed read. Nothing in it is shadowed, so a consumer ignores
 *     tombstone rows and atoms that are not live; a row without a live atom does not exist. A row that {@link
 *     RowCursor#isFragment} lacks its last unselected atoms, all after one that {@link ReadCommand#provesExistence}.
 * @param boundary null if the slices are exhausted. Otherwise rows covers only keys below it (at or above it, if
 *     reversed), and may hold fewer live rows than the limit, even none: continue with {@link ReadCommand#resumeAt}.
 * @param isAtWorkLimit whether {@link ReadCommand#workLimitBytes} stopped a replica before the row limit did
 * @param omittedHash the sum of the hashes of the atoms that {@link ReadCommand#hashedHlcTime} omits. Answers may be
 *     merged only if theirs are equal, which proves that each replica has applied what the others omit. See
 *     also {@link ReadCommand#withoutRemovedElements}.
 * @param oversizeBytes if not 0, storage built no result, because it takes about this much and {@link
 *     ReadCommand#reservedBytes} or {@link ReadResultBuilder#MAX_ANSWER_BYTES} is less. Never sent to a coordinator.
 */
public record ReadResult(
        byte[] rows, byte @Nullable [] boundary, boolean isAtWorkLimit, long omittedHash, int oversizeBytes) {
    public static final ReadResult EMPTY = new ReadResult(Bytes.EMPTY, null);

    /** Stands for a result whose range tombstones no reservation allows. */
    public static final ReadResult TOO_LARGE =
            new ReadResult(Bytes.EMPTY, null, false, 0, ReadResultBuilder.MAX_ANSWER_BYTES + 1);

    public ReadResult(byte[] rows, byte @Nullable [] boundary) {
        this(rows, boundary, false);
    }

    public ReadResult(byte[] rows, byte @Nullable [] boundary, boolean isAtWorkLimit) {
        this(rows, boundary, isAtWorkLimit, 0, 0);
    }

    /** Returns the size of rows, whether or not they were built. */
    public int getSizeBytes() {
        return rows.length + oversizeBytes;
    }

    public boolean hasSameContent(ReadResult other) {
        return Arrays.equals(rows, other.rows)
                && Arrays.equals(boundary, other.boundary)
                && omittedHash == other.omittedHash;
    }

    public long computeHash() {
        long hash = Bytes.computeHash(rows) + omittedHash;
        return boundary == null ? hash : Bytes.combineHashes(hash, Bytes.computeHash(boundary));
    }

    public void writeTo(ByteWriter output) {
        output.writeVarLong(omittedHash)
                .writeSizedBytes(rows)
                .writeSizedBytes(boundary == null ? Bytes.EMPTY : boundary);
        if (boundary != null) {
            output.writeBoolean(isAtWorkLimit);
        }
    }

    public static ReadResult readFrom(ByteReader input) {
        long omittedHash = input.readVarLong();
        byte[] rows = input.readSizedBytes();
        byte[] boundary = input.readSizedBytes();
        boolean hasBoundary = boundary.length > 0;
        if (rows.length == 0 && !hasBoundary && omittedHash == 0) {
            return EMPTY;
        }
        return new ReadResult(rows, hasBoundary ? boundary : null, hasBoundary && input.readBoolean(), omittedHash, 0);
    }
}
