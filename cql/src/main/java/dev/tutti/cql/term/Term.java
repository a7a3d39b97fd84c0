package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.StatementAttempt;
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
    byte @Nullable [] evaluate(StatementAttempt attempt);

    /** Returns a reader of the value, or null, for a selector of a part. Parts of a row are not copied. */
    default @Nullable ByteReader openValue(StatementAttempt attempt) {
        byte[] value = evaluateArgument(attempt);
        return value == null ? null : new ByteReader(value);
    }

    /** Appends the value as [bytes]. */
    default void writeValue(StatementAttempt attempt, ByteWriter output) {
        Wire.writeBytes(output, evaluate(attempt));
    }

    /** Returns the value, refusing null and unset; subject names the term in the error. */
    default byte[] evaluateRequired(StatementAttempt attempt, Object subject) {
        byte[] value = evaluate(attempt);
        if (value == null || Wire.isUnset(value)) {
            throw CqlException.invalid("Invalid " + (value == null ? "null" : "unset") + " value for " + subject);
        }
        return value;
    }

    /** Returns the value as the argument of a function, refusing unset, and counts the work of reading it. */
    default byte @Nullable [] evaluateArgument(StatementAttempt attempt) {
        byte[] value = evaluate(attempt);
        attempt.getBudget().addWork(value == null ? 0 : value.length);
        if (Wire.isUnset(value)) {
            throw CqlException.invalid("Invalid unset value for an argument of a function");
        }
        return value;
    }

    /** Counts an item or component of a literal that is being built, and returns the bytes that it holds. */
    private static long holdPart(StatementAttempt attempt, byte @Nullable [] value) {
        long byteCount = (long) Integer.BYTES + (value == null ? 0 : value.length);
        attempt.getBudget().holdBytes(byteCount);
        attempt.getBudget().addWork(byteCount);
        return byteCount;
    }

    /** A value that is known at compile time. */
    record Constant(byte @Nullable [] value) implements Term {
        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            return value;
        }
    }

    /** A bind marker. */
    record Variable(int index, CqlType type) implements Term {
        /** A collection or tuple is split, sorted and joined. */
        private static final int COMPOSITE_COST_FACTOR = 3;

        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            byte[] value = attempt.getValue(index);
            if (value == null || Wire.isUnset(value)) {
                return value;
            }
            attempt.getBudget().addWork((long) value.length * (type instanceof NativeType ? 1 : COMPOSITE_COST_FACTOR));
            return type.validate(value);
        }
    }

    /** One of the values that the statement has passed to {@link StatementAttempt#setDerivedValues}. */
    record DerivedValue(int index) implements Term {
        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            return attempt.getDerivedValue(index);
        }
    }

    /** A column of the current row. */
    record ColumnValue(Column column) implements Term {
        @Override
        public byte @Nullable [] evaluate(StatementAttempt attempt) {
            var output = new ByteWriter();
            writeValue(attempt, output);
            int searchCost = column.type().isMultiCell()
                    ? attempt.getShard().getRowView().estimateSearchCost(column)
                    : 0;
            attempt.getBudget().addWork(output.length() + (long) searchCost);
            return Wire.readBytes(new ByteReader(output.array(), 0, output.length()));
        }

        @Override
        public void writeValue(StatementAttempt attempt, ByteWriter output) {
            attempt.getShard().getRowView().writeValue(column, output);
        }

        /** A value of length zero has no parts, and is returned as null. */
        @Override
        public @Nullable ByteReader openValue(StatementAttempt attempt) {
            ByteReader value = column.type().isMultiCell()
                    ? new ByteReader(attempt.getRowValueCache()
                            .getValue(column, () -> Objects.requireNonNullElse(evaluate(attempt), Bytes.EMPTY)))
                    : attempt.getShard().getRowView().openValue(column.id());
            return value.hasRemaining() ? value : null;
        }
    }

    /** A list, set or map literal, as its flat sequence of items. */
    record CollectionLiteral(CollectionType type, List<Term> items) implements Term {
        @Override
        public byte[] evaluate(StatementAttempt attempt) {
            var values = new ArrayList<byte[]>(items.size());
            long heldBytes = 0;
            for (Term item : items) {
                values.add(item.evaluateRequired(attempt, type));
                heldBytes += holdPart(attempt, values.getLast());
            }
            attempt.getBudget().releaseBytes(heldBytes);
            return type.join(values);
        }
    }

    /** A term that locates its value within that of another, and copies only its own. */
    interface Part extends Term {
        Term container();

        @Override
        @Nullable
        ByteReader openValue(StatementAttempt attempt);

        @Override
        default byte @Nullable [] evaluate(StatementAttempt attempt) {
            ByteReader value = openValue(attempt);
            attempt.getBudget().addWork(value == null ? 0 : value.remaining());
            return value == null ? null : value.readBytes(value.remaining());
        }

        /** Returns a reader of the [bytes] at input's position, or null for a null value. */
        static @Nullable ByteReader openBytes(ByteReader input) {
            int length = input.readInt();
            return length < 0 ? null : new ByteReader(input.array(), input.skip(length), length);
        }
    }

    /** A field of a user-defined value. */
    record FieldValue(Term container, int fieldIndex) implements Part {
        @Override
        public @Nullable ByteReader openValue(StatementAttempt attempt) {
            ByteReader value = container.openValue(attempt);
            attempt.getBudget().addWork((long) Integer.BYTES * fieldIndex);
            return value != null && UserType.skipToField(value, fieldIndex) ? Part.openBytes(value) : null;
        }
    }

    /** A literal of a user-defined type. Its value has all fields, as in Cassandra, since a key's token depends on that. */
    record UserLiteral(int fieldCount, Map<Integer, Term> fieldsByIndex) implements Term {
        @Override
        public byte[] evaluate(StatementAttempt attempt) {
            // Omitted fields take memory that the length of the statement does not account for.
            attempt.reserveBytes((long) Integer.BYTES * (fieldCount - fieldsByIndex.size()));
            var fields = new ArrayList<Term>(Collections.nCopies(fieldCount, new Constant(null)));
            fieldsByIndex.forEach(fields::set);
            return new TupleLiteral(fields).evaluate(attempt);
        }
    }

    /** A tuple literal. */
    record TupleLiteral(List<Term> components) implements Term {
        @Override
        public byte[] evaluate(StatementAttempt attempt) {
            var output = new ByteWriter();
            for (Term component : components) {
                byte[] value = component.evaluate(attempt);
                if (Wire.isUnset(value)) {
                    throw CqlException.invalid("Invalid unset value for a tuple component or a field");
                }
                holdPart(attempt, value);
                Wire.writeBytes(output, value);
            }
            attempt.getBudget().releaseBytes(output.length());
            return output.toByteArray();
        }
    }
}
