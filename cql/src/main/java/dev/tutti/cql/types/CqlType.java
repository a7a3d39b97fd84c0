package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Arrays;

/**
 * A CQL data type. Values are byte arrays in the native protocol's format, which is also the stored format of cells.
 * {@code toString} returns the type as CQL. Immutable.
 */
public sealed interface CqlType permits NativeType, CollectionType, TupleType, UserType {
    /**
     * Checks a client's value and returns it, with the elements of sets and maps sorted and unique.
     *
     * @throws dev.tutti.cql.protocol.CqlException if value is not a value of this type
     */
    byte[] validate(byte[] value);

    /**
     * Appends the ordered encoding of a valid value. Encodings compare as unsigned bytes in the order in which
     * Cassandra sorts the values, and none is a prefix of another, so they can be concatenated and inverted.
     */
    void encodeOrdered(byte[] value, ByteWriter output);

    /** Consumes one ordered encoding from input and appends its value, without a length, to output. */
    void decodeOrdered(ByteReader input, ByteWriter output);

    /** Appends the type as a protocol [option]. */
    void writeOption(ByteWriter output);

    /** Returns whether the type is or contains leafType. */
    boolean contains(NativeType leafType);

    /** Returns the number of types within this one, itself included. A user-defined type counts as one. */
    default int countNestedTypes() {
        return 1;
    }

    /** Returns whether the ordered encoding drops information that clients can see, such as the scale of a decimal. */
    default boolean hasLossyOrder() {
        return contains(NativeType.DECIMAL);
    }

    /** Returns whether {@link #decodeOrdered} may return other bytes than were encoded, if only as trailing nulls. */
    default boolean hasInexactOrder() {
        return hasLossyOrder();
    }

    /** Returns whether {@link #decodeOrdered} returns the bytes of value. */
    default boolean isReproducible(byte[] value) {
        if (!hasInexactOrder()) {
            return true;
        }
        var decoded = new ByteWriter();
        decodeOrdered(new ByteReader(toOrderedBytes(value)), decoded);
        return Arrays.equals(decoded.toByteArray(), value);
    }

    /** Returns whether each element or field is stored as a cell of its own. */
    default boolean isMultiCell() {
        return false;
    }

    /** Returns the variant of this type that is stored as one cell. */
    default CqlType freeze() {
        return this;
    }

    /** Returns the result of {@link #encodeOrdered} as an array. */
    default byte[] toOrderedBytes(byte[] value) {
        var output = new ByteWriter(value.length + 2);
        encodeOrdered(value, output);
        return output.toByteArray();
    }
}
