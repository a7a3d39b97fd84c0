package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CollectionType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The terms that select from a set or a map by key. */
final class ElementTerms {
    private ElementTerms() {}

    /** The element of a set, or the value of a map, that has key; null if there is none. */
    record Element(Term container, CollectionType type, Term key) implements Term.Part {
        @Override
        public @Nullable ByteReader openValue(StatementAttempt attempt) {
            byte[] orderedKey = encodeKey(attempt, type, key.evaluateRequired(attempt, "an element's key"));
            Entries entries = Entries.open(attempt, container, type);
            if (entries == null) {
                return null;
            }
            int index = entries.countKeysBelow(orderedKey, false);
            if (index == entries.getCount() || entries.compareKey(index, orderedKey) != 0) {
                return null;
            }
            ByteReader entry = entries.openRange(index, index + 1);
            if (type.kind() == CollectionType.Kind.MAP) {
                entry.skip(entry.readInt());
            }
            return Term.Part.openBytes(entry);
        }
    }

    /** The entries from first to last, both inclusive. An absent or unset bound is open. */
    record Slice(
            Term collection,
            CollectionType type,
            @Nullable Term first,
            @Nullable Term last) implements Term {
        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            byte[] firstKey = evaluateBound(attempt, first);
            byte[] lastKey = evaluateBound(attempt, last);
            Entries entries = Entries.open(attempt, collection, type);
            if (entries == null) {
                return null;
            }
            int startIndex = firstKey == null ? 0 : entries.countKeysBelow(firstKey, false);
            int endIndex =
                    lastKey == null ? entries.getCount() : Math.max(startIndex, entries.countKeysBelow(lastKey, true));
            if (startIndex == endIndex && type.isMultiCell()) {
                return null;
            }
            ByteReader range = entries.openRange(startIndex, endIndex);
            attempt.getBudget().addWork(range.remaining());
            return new ByteWriter()
                    .writeInt(endIndex - startIndex)
                    .writeBytes(range.array(), range.position(), range.remaining())
                    .toByteArray();
        }

        private byte @Nullable [] evaluateBound(StatementAttempt attempt, @Nullable Term bound) {
            byte[] key = bound == null ? Wire.getUnsetValue() : bound.evaluate(attempt);
            if (key == null) {
                throw CqlException.invalid("Invalid null value for a bound of a collection's slice");
            }
            return Wire.isUnset(key) ? null : encodeKey(attempt, type, key);
        }
    }

    static byte[] encodeKey(StatementAttempt attempt, CollectionType type, byte[] key) {
        byte[] orderedKey = type.getKeyType().toOrderedBytes(key);
        attempt.getBudget().addWork(orderedKey.length);
        return orderedKey;
    }

    /**
     * A serialized set or map, whose entries are sorted by key.
     *
     * @param offsets where each entry starts in array, followed by where the last one ends
     */
    private record Entries(StatementAttempt attempt, CollectionType type, byte[] array, int[] offsets) {
        /** Returns null if the value of collection is null. */
        static @Nullable Entries open(StatementAttempt attempt, Term collection, CollectionType type) {
            ByteReader value = collection.openValue(attempt);
            if (value == null) {
                return null;
            }
            Term root = collection;
            while (root instanceof Term.Part part) {
                root = part.container();
            }
            // A slice is a new array for each selector, which the cache would only retain.
            int[] offsets = root instanceof Term.ColumnValue
                    ? attempt.getRowValueCache()
                            .getEntryOffsets(value.array(), value.position(), () -> findOffsets(attempt, type, value))
                    : findOffsets(attempt, type, value);
            return new Entries(attempt, type, value.array(), offsets);
        }

        private static int[] findOffsets(StatementAttempt attempt, CollectionType type, ByteReader value) {
            var offsets = new int[value.readInt() + 1];
            attempt.getBudget().addWork((long) Integer.BYTES * offsets.length);
            offsets[0] = value.position();
            for (int index = 1; index < offsets.length; index++) {
                value.skip(value.readInt());
                if (type.kind() == CollectionType.Kind.MAP) {
                    value.skip(value.readInt());
                }
                offsets[index] = value.position();
            }
            return offsets;
        }

        int getCount() {
            return offsets.length - 1;
        }

        /** Returns a reader of the entries from startIndex, inclusive, to endIndex, exclusive. */
        ByteReader openRange(int startIndex, int endIndex) {
            return new ByteReader(array, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
        }

        int compareKey(int index, byte[] orderedKey) {
            ByteReader entry = openRange(index, index + 1);
            return Arrays.compareUnsigned(encodeKey(attempt, type, entry.readBytes(entry.readInt())), orderedKey);
        }

        /** Counts the keys below orderedKey by binary search, and with isInclusive also an equal one. */
        int countKeysBelow(byte[] orderedKey, boolean isInclusive) {
            int low = 0;
            int high = getCount();
            while (low < high) {
                int middle = (low + high) >>> 1;
                int order = compareKey(middle, orderedKey);
                if (order < 0 || (order == 0 && isInclusive)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
