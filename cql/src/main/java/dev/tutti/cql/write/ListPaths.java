package dev.tutti.cql.write;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
 * overwrites the same cells, unless a request also edits that list.
 *
 * <p>A timestamp from before the upgrade to {@link ClusterFeature#REQUEST_INDEPENDENT_LIST_PATHS} keeps its legacy paths, so that
 * a repetition overwrites the cells that any release has stored. See journal/design/list-paths.md. Confined to the shard's loop.
 */
final class ListPaths {
    /** Where an operation puts its elements, in the order of their paths. The ordinal is stored. */
    enum Section {
        PREPENDED,
        REPLACED,
        APPENDED
    }

    private static final int LONG_NUMBER_PREFIX = 0xFF;

    /** Covers the lead of a client's clock, and the time until all coordinators have applied the upgrade's epoch. */
    private static final long UPGRADE_DELAY_MICROS = TimeUnit.SECONDS.toMicros(15);

    private record ListId(PartitionKey key, ByteBuffer rowKey, int columnId) {}

    private final long nonce;
    private final @Nullable Long clientHash;

    /** Lower timestamps get legacy paths. */
    private final long legacyEndMicros;

    private final Set<ListId> appendedLists = new HashSet<>();

    /** The position of the last replacement of each list that the request has appended to before. */
    private final Map<ListId, Integer> replacementPositions = new HashMap<>();

    private final Set<ListId> replacedLists = new HashSet<>();

    /** The lists that the request edits by index or value. */
    private final Set<ListId> editedLists = new HashSet<>();

    private @Nullable PartitionKey key;
    private byte[] rowKey = Bytes.EMPTY;
    private int operationCount;
    private boolean hasAppended;

    /** @param clientHash null unless the request has a default timestamp and its client has an id */
    ListPaths(long nonce, @Nullable Long clientHash, ClusterMetadata metadata) {
        this.nonce = nonce;
        this.clientHash = clientHash;
        long upgradeMicros = metadata.getCheckpoint().topology().listPathUpgradeMicros();
        if (metadata.isEnabled(ClusterFeature.REQUEST_INDEPENDENT_LIST_PATHS)) {
            legacyEndMicros = upgradeMicros == 0 ? Long.MIN_VALUE : upgradeMicros + UPGRADE_DELAY_MICROS;
        } else {
            legacyEndMicros = Long.MAX_VALUE;
        }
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

    /**
     * Returns the prefix of the paths of the next operation, which adds the elements of list to columnId.
     *
     * @param timeMicros the request's default timestamp
     * @param cellTimestamp that of the new cells
     */
    byte[] createPrefix(Section requestedSection, int columnId, long timeMicros, long cellTimestamp, byte[] list) {
        int position = operationCount++;
        hasAppended |= requestedSection == Section.APPENDED;
        int pathPosition = cellTimestamp < legacyEndMicros && !hasAppended ? position : 0;
        if (timeMicros < legacyEndMicros) {
            return requestedSection == Section.REPLACED && !hasAppended
                    ? writeReplacementPrefix(pathPosition, Bytes.computeHash(list), new ByteWriter())
                            .toByteArray()
                    : createLegacyPrefix(requestedSection, position, timeMicros, list);
        }
        ListId listId = getListId(columnId);
        boolean isEdited = editedLists.contains(listId);
        // An edit writes to a stored element's path, which the new elements must follow and must not share.
        Section section = requestedSection == Section.REPLACED && isEdited ? Section.APPENDED : requestedSection;
        var prefix = new ByteWriter();
        if (section == Section.REPLACED) {
            replacedLists.add(listId);
            if (appendedLists.contains(listId)) {
                replacementPositions.merge(listId, position, Math::max);
            }
            return writeReplacementPrefix(pathPosition, Bytes.computeHash(list), prefix)
                    .toByteArray();
        }
        if (section == Section.APPENDED && !isEdited && position < replacementPositions.getOrDefault(listId, 0)) {
            writeOrderedNumber(position, writeReplacementPrefix(0, 0, prefix));
        } else {
            writeTimedPrefix(section, timeMicros, position, prefix);
        }
        if (section == Section.APPENDED) {
            appendedLists.add(listId);
        }
        return prefix.writeLong(nonce).toByteArray();
    }

    /** A replacement that follows an append is one. An identified client's paths have a hash in place of the nonce. */
    private byte[] createLegacyPrefix(Section section, int position, long timeMicros, byte[] list) {
        var prefix = new ByteWriter();
        long hash = Bytes.computeHash(list);
        writeTimedPrefix(section == Section.REPLACED ? Section.APPENDED : section, timeMicros, position, prefix);
        return prefix.writeLong(clientHash == null ? nonce : Bytes.combineHashes(hash, clientHash))
                .toByteArray();
    }

    private static void writeTimedPrefix(Section section, long timeMicros, int position, ByteWriter prefix) {
        prefix.writeByte(section.ordinal()).writeLong(timeMicros ^ Long.MIN_VALUE);
        writeOrderedNumber(position, prefix);
        if (section == Section.PREPENDED) {
            for (int index = 1; index < prefix.length(); index++) {
                prefix.array()[index] = (byte) ~prefix.array()[index];
            }
        }
    }

    private static ByteWriter writeReplacementPrefix(int position, long hash, ByteWriter output) {
        writeOrderedNumber(position, output.writeByte(Section.REPLACED.ordinal()));
        return output.writeLong(hash);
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
        hasAppended = false;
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
