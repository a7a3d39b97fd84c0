package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;

/**
 * Assigns the paths of the list elements that one request adds. A list is its elements in the order of their paths:
 *
 * <pre>
 * section   1 byte    prepended, replaced or appended
 * time      8 bytes   absent in a replacement; inverted in a prepend
 * position  1 or 5    of the operation within the request; inverted in a prepend
 * hash      8 bytes   of the operation's elements and, except in a replacement, of the client
 * index     1 or 5    of the element within the operation
 * </pre>
 *
 * A path depends on no node and no clock but the client's, so a repeated request of an identified client overwrites
 * its own cells. See journal/design/list-paths.md. Confined to the shard's loop.
 */
final class ListPaths {
    /** Where an operation puts its elements, in the order of their paths. The ordinal is stored. */
    enum Section {
        PREPENDED,
        REPLACED,
        APPENDED
    }

    private static final int LONG_NUMBER_PREFIX = 0xFF;

    private final long clientHash;
    private int operationCount;
    private boolean hasAppended;

    /** @param clientHash separates the equal elements that two clients add in the same microsecond; random for an anonymous client */
    ListPaths(long clientHash) {
        this.clientHash = clientHash;
    }

    /** Returns the prefix of the paths of the next operation, which adds the elements of list at timeMicros. */
    byte[] createPrefix(Section requestedSection, long timeMicros, byte[] list) {
        // The elements that the request has appended survive its replacement, which has their timestamp.
        Section section = requestedSection == Section.REPLACED && hasAppended ? Section.APPENDED : requestedSection;
        hasAppended |= section == Section.APPENDED;
        var prefix = new ByteWriter().writeByte(section.ordinal());
        if (section != Section.REPLACED) {
            prefix.writeLong(timeMicros ^ Long.MIN_VALUE);
        }
        writeOrderedNumber(operationCount++, prefix);
        if (section == Section.PREPENDED) {
            for (int index = 1; index < prefix.length(); index++) {
                prefix.array()[index] = (byte) ~prefix.array()[index];
            }
        }
        long hash = Bytes.computeHash(list);
        return prefix.writeLong(section == Section.REPLACED ? hash : Bytes.combineHashes(hash, clientHash))
                .toByteArray();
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
