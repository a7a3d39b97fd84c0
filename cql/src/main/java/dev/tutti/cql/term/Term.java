package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.Request;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A compiled expression. Immutable. */
public interface Term {
    /**
     * Returns a valid value of the term's type, null, or {@linkplain Wire#isUnset unset}. Terms that refer to columns
     * read the shard's {@link dev.tutti.cql.execution.RowView}.
     */
    byte @Nullable [] evaluate(Request request);

    /** Appends the value as [bytes]. */
    default void writeValue(Request request, ByteWriter output) {
        Wire.writeBytes(output, evaluate(request));
    }

    /** Returns the value, refusing null and unset; subject names the term in the error. */
    default byte[] evaluateRequired(Request request, Object subject) {
        byte[] value = evaluate(request);
        if (value == null || Wire.isUnset(value)) {
            throw CqlException.invalid("Invalid " + (value == null ? "null" : "unset") + " value for " + subject);
        }
        return value;
    }

    /** Counts an item or component of a literal that is being built, and returns the bytes that it holds. */
    private static long holdPart(Request request, byte @Nullable [] value) {
        long byteCount = (long) Integer.BYTES + (value == null ? 0 : value.length);
        request.getBudget().holdBytes(byteCount);
        request.getBudget().addWork(byteCount);
        return byteCount;
    }

    /** A value that is known at compile time. */
    record Constant(byte @Nullable [] value) implements Term {
        @Override
        public byte @Nullable [] evaluate(Request request) {
            return value;
        }
    }

    /** A bind marker. */
    record Variable(int index, CqlType type) implements Term {
        /** A collection or tuple is split, sorted and joined. */
        private static final int COMPOSITE_COST_FACTOR = 3;

        @Override
        public byte @Nullable [] evaluate(Request request) {
            byte[] value = request.getValue(index);
            if (value == null || Wire.isUnset(value)) {
                return value;
            }
            request.getBudget().addWork((long) value.length * (type instanceof NativeType ? 1 : COMPOSITE_COST_FACTOR));
            return type.validate(value);
        }
    }

    /** A column of the current row. */
    record ColumnValue(Column column) implements Term {
        @Override
        public byte @Nullable [] evaluate(Request request) {
            var output = new ByteWriter();
            writeValue(request, output);
            int searchCost = column.type().isMultiCell()
                    ? request.getShard().getRowView().estimateSearchCost(column)
                    : 0;
            request.getBudget().addWork(output.length() + (long) searchCost);
            return Wire.readBytes(new ByteReader(output.array(), 0, output.length()));
        }

        @Override
        public void writeValue(Request request, ByteWriter output) {
            request.getShard().getRowView().writeValue(column, output);
        }
    }

    /** A list, set or map literal, as its flat sequence of items. */
    record CollectionLiteral(CollectionType type, List<Term> items) implements Term {
        @Override
        public byte[] evaluate(Request request) {
            var values = new ArrayList<byte[]>(items.size());
            long heldBytes = 0;
            for (Term item : items) {
                values.add(item.evaluateRequired(request, type));
                heldBytes += holdPart(request, values.getLast());
            }
            request.getBudget().releaseBytes(heldBytes);
            return type.join(values);
        }
    }

    /** A field of a user-defined value. */
    record FieldValue(Term container, int fieldIndex) implements Term {
        @Override
        public byte @Nullable [] evaluate(Request request) {
            // A column is not copied, since its other fields may be large.
            ByteReader value = container instanceof ColumnValue(Column column)
                    ? request.getShard().getRowView().openValue(column.id())
                    : new ByteReader(Objects.requireNonNullElse(container.evaluate(request), Bytes.EMPTY));
            byte[] field = UserType.readField(value, fieldIndex);
            request.getBudget().addWork((long) Integer.BYTES * fieldIndex + (field == null ? 0 : field.length));
            return field;
        }
    }

    /** A literal of a user-defined type. Its value has all fields, as in Cassandra, since a key's token depends on that. */
    record UserLiteral(int fieldCount, Map<Integer, Term> fieldsByIndex) implements Term {
        @Override
        public byte[] evaluate(Request request) {
            // Omitted fields take memory that the length of the statement does not account for.
            request.reserveBytes((long) Integer.BYTES * (fieldCount - fieldsByIndex.size()));
            var fields = new ArrayList<Term>(Collections.nCopies(fieldCount, new Constant(null)));
            fieldsByIndex.forEach(fields::set);
            return new TupleLiteral(fields).evaluate(request);
        }
    }

    /** A tuple literal. */
    record TupleLiteral(List<Term> components) implements Term {
        @Override
        public byte[] evaluate(Request request) {
            var output = new ByteWriter();
            for (Term component : components) {
                byte[] value = component.evaluate(request);
                if (Wire.isUnset(value)) {
                    throw CqlException.invalid("Invalid unset value for a tuple component or a field");
                }
                holdPart(request, value);
                Wire.writeBytes(output, value);
            }
            request.getBudget().releaseBytes(output.length());
            return output.toByteArray();
        }
    }
}
