package dev.tutti.cql.write;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the paths of the list elements that one request adds. A list is its elements in the order of their paths:
 *
 * <pre>
 * prepend                       PREPENDED  ~time  ~position  nonce            index
 * append before a replacement   REPLACED   0      0 (8 bytes) position nonce  index
 * replacement                   REPLACED   0      hash of the elements        index
 * append                        APPENDED   time   position   nonce            index
 * </pre>
 *
 * position counts the operations of the request, and index the elements of an operation. The nonce is random, so no two
 * requests share the cell of an appended element. The paths of a replacement depend only on its elements, so repeating it
 * overwrites the same cells, unless a request also edits that list. See journal/design/list-paths.md. Confined to the shard's loop.
 */
final class ListPaths {
    /** Where an operation puts its elements, in the order of their paths. The ordinal is stored. */
    enum Section {
        PREPENDED,
        REPLACED,
        APPENDED
    }

    private static final int LONG_NUMBER_PREFIX = 0xFF;

    private record ListId(PartitionKey key, ByteBuffer rowKey, int columnId) {}

    private final long nonce;
    private final Set<ListId> appendedLists = new HashSet<>();

    /** The position of the last replacement of each list that the request has appended to before. */
    private final Map<ListId, Integer> replacementPositions = new HashMap<>();

    private final Set<ListId> replacedLists = new HashSet<>();

    /** The lists that the request edits by index or value. */
    private final Set<ListId> editedLists = new HashSet<>();

    private @Nullable PartitionKey key;
    private byte[] rowKey = Bytes.EMPTY;
    private int operationCount;

    ListPaths(long nonce) {
        this.nonce = nonce;
    }

    /** Selects the row of the next operations. */
    void beginRow(PartitionKey newKey, byte[] newRowKey) {
        key = newKey;
        rowKey = newRowKey;
    }

    void recordEdit(int columnId) {
        editedLists.add(getListId(columnId));
    }

    private ListId getListId(int columnId) {
        return new ListId(requireNonNull(key), ByteBuffer.wrap(rowKey), columnId);
    }

    /** Returns the prefix of the paths of the next operation, which adds the elements of list to columnId at timeMicros. */
    byte[] createPrefix(Section requestedSection, int columnId, long timeMicros, byte[] list) {
        ListId listId = getListId(columnId);
        boolean isEdited = editedLists.contains(listId);
        // An edit writes to a stored element's path, which the new elements must follow and must not share.
        Section section = requestedSection == Section.REPLACED && isEdited ? Section.APPENDED : requestedSection;
        int position = operationCount++;
        var prefix = new ByteWriter();
        if (section == Section.REPLACED) {
            replacedLists.add(listId);
            if (appendedLists.contains(listId)) {
                replacementPositions.merge(listId, position, Math::max);
            }
            return writeReplacementPrefix(Bytes.computeHash(list), prefix).toByteArray();
        }
        if (section == Section.APPENDED && !isEdited && position < replacementPositions.getOrDefault(listId, 0)) {
            writeReplacementPrefix(0, prefix);
        } else {
            prefix.writeByte(section.ordinal()).writeLong(timeMicros ^ Long.MIN_VALUE);
        }
        writeOrderedNumber(position, prefix);
        if (section == Section.PREPENDED) {
            for (int index = 1; index < prefix.length(); index++) {
                prefix.array()[index] = (byte) ~prefix.array()[index];
            }
        } else {
            appendedLists.add(listId);
        }
        return prefix.writeLong(nonce).toByteArray();
    }

    private static ByteWriter writeReplacementPrefix(long hash, ByteWriter output) {
        return output.writeByte(Section.REPLACED.ordinal()).writeByte(0).writeLong(hash);
    }

    /**
     * Returns whether some paths were assigned before an operation that they depend on, and are right only once the request is
     * evaluated again after {@link #restart}. That operation replaces a list after an append, whose elements survive it
     * and must precede it, or it edits a list after a replacement.
     */
    boolean needsSecondEvaluation() {
        return !replacementPositions.isEmpty() || !Collections.disjoint(replacedLists, editedLists);
    }

    void restart() {
        operationCount = 0;
    }

    /** Changes the time of a path in place. A conditional write learns its time only at the replica that applies it. */
    static void replaceTime(byte[] path, long timeMicros) {
        if (path[0] != Section.REPLACED.ordinal()) {
            long orderedTime = timeMicros ^ Long.MIN_VALUE;
            Bytes.putLong(path, 1, path[0] == Section.PREPENDED.ordinal() ? ~orderedTime : orderedTime);
        }
    }

    static byte[] createPath(byte[] prefix, int elementIndex) {
        var path = new ByteWriter(prefix.length + 1 + Integer.BYTES).writeBytes(prefix);
        writeOrderedNumber(elementIndex, path);
        return path.toByteArray();
    }

    private static void writeOrderedNumber(int number, ByteWriter output) {
        if (number < LONG_NUMBER_PREFIX) {
            output.writeByte(number);
        } else {
            output.writeByte(LONG_NUMBER_PREFIX).writeInt(number);
        }
    }
}
