package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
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
    record Element(Term collection, CollectionType type, Term key) implements Term {
        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            byte[] orderedKey = encodeKey(attempt, type, key.evaluateRequired(attempt, "an element's key"));
            byte[] value = collection.evaluateArgument(attempt);
            if (value == null) {
                return null;
            }
            var entries = new ByteReader(selectEntries(attempt, type, value, orderedKey, orderedKey));
            if (entries.readInt() == 0) {
                return null;
            }
            if (type.kind() == CollectionType.Kind.MAP) {
                entries.skip(entries.readInt());
            }
            return Wire.readBytes(entries);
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
            byte[] value = collection.evaluateArgument(attempt);
            if (value == null) {
                return null;
            }
            byte[] entries = selectEntries(attempt, type, value, firstKey, lastKey);
            return type.isMultiCell() && Bytes.getInt(entries, 0) == 0 ? null : entries;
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

    /** Returns the collection of value's entries between two ordered keys; a null key is an open bound. */
    private static byte[] selectEntries(
            StatementAttempt attempt,
            CollectionType type,
            byte[] value,
            byte @Nullable [] firstKey,
            byte @Nullable [] lastKey) {
        var input = new ByteReader(value);
        var output = new ByteWriter().writeInt(0);
        int selectedCount = 0;
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            int entryOffset = input.position();
            int keyLength = input.readInt();
            int keyOffset = input.skip(keyLength);
            byte[] key = encodeKey(attempt, type, Arrays.copyOfRange(value, keyOffset, keyOffset + keyLength));
            if (type.kind() == CollectionType.Kind.MAP) {
                input.skip(input.readInt());
            }
            if (lastKey != null && Arrays.compareUnsigned(key, lastKey) > 0) {
                break;
            }
            if (firstKey == null || Arrays.compareUnsigned(key, firstKey) >= 0) {
                output.writeBytes(value, entryOffset, input.position() - entryOffset);
                selectedCount++;
            }
        }
        Bytes.putInt(output.array(), 0, selectedCount);
        return output.toByteArray();
    }
}
