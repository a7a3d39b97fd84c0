package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Numbers;
import dev.tutti.cql.types.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate over the rows that were added to it. A plan holds an empty one, and each group gets a
 * {@link #copy} of it. Fields must therefore be primitive or immutable. Not thread-safe.
 */
public abstract sealed class Accumulator implements Cloneable {
    /** Adds the current row. */
    public abstract void addRow(StatementAttempt attempt);

    public abstract byte @Nullable [] computeResult();

    /** Returns the length of the values that the state retains. */
    public long getHeldBytes() {
        return 0;
    }

    public final Accumulator copy() {
        try {
            return (Accumulator) clone();
        } catch (CloneNotSupportedException exception) {
            throw new AssertionError(exception);
        }
    }

    /** The value in the first row, which is what a column yields outside an aggregate function. */
    static final class First extends Accumulator {
        private final Term argument;
        private boolean hasRow;
        private byte @Nullable [] value;

        First(Term argument) {
            this.argument = argument;
        }

        @Override
        public void addRow(StatementAttempt attempt) {
            if (!hasRow) {
                hasRow = true;
                value = argument.evaluate(attempt);
            }
        }

        @Override
        public byte @Nullable [] computeResult() {
            return value;
        }

        @Override
        public long getHeldBytes() {
            return value == null ? 0 : value.length;
        }
    }

    /** Counts the rows in which the argument is not null, or without an argument all rows. */
    static final class Count extends Accumulator {
        private final @Nullable Term argument;
        private long count;

        Count(@Nullable Term argument) {
            this.argument = argument;
        }

        @Override
        public void addRow(StatementAttempt attempt) {
            if (argument == null || argument.evaluateArgument(attempt) != null) {
                count++;
            }
        }

        @Override
        public byte[] computeResult() {
            return Values.ofLong(count);
        }
    }

    /** The least or the greatest value in the order of its type; of equal values, the first. */
    static final class Extreme extends Accumulator {
        private final Term argument;
        private final CqlType type;
        private final boolean isMaximum;
        private byte @Nullable [] value;
        private byte[] orderedValue = Bytes.EMPTY;

        Extreme(Term argument, CqlType type, boolean isMaximum) {
            this.argument = argument;
            this.type = type;
            this.isMaximum = isMaximum;
        }

        @Override
        public void addRow(StatementAttempt attempt) {
            byte[] candidate = argument.evaluateArgument(attempt);
            if (candidate == null) {
                return;
            }
            byte[] orderedCandidate = encodeOrdered(candidate);
            attempt.getBudget().addWork(Math.max(orderedCandidate.length, Numbers.estimateCost(type, candidate)));
            int comparison = Arrays.compareUnsigned(orderedCandidate, orderedValue);
            if (value == null || (isMaximum ? comparison > 0 : comparison < 0)) {
                value = candidate;
                orderedValue = orderedCandidate;
            }
        }

        /** Unlike a stored list, the WRITETIME or TTL of a column that is not frozen can have null items. They sort first. */
        private byte[] encodeOrdered(byte[] candidate) {
            if (!(type instanceof CollectionType list) || list.kind() != CollectionType.Kind.LIST) {
                return type.toOrderedBytes(candidate);
            }
            var input = new ByteReader(candidate);
            var output = new ByteWriter();
            for (int itemCount = input.readInt(); itemCount > 0; itemCount--) {
                byte[] item = Wire.readBytes(input);
                output.writeBoolean(item != null);
                if (item != null) {
                    list.itemTypes().getFirst().encodeOrdered(item, output);
                }
            }
            return output.toByteArray();
        }

        @Override
        public byte @Nullable [] computeResult() {
            return value;
        }

        @Override
        public long getHeldBytes() {
            return value == null ? 0 : (long) value.length + orderedValue.length;
        }
    }

    /** A sum or an average, which has the type of its argument, and is 0 without values. */
    abstract static sealed class Arithmetic extends Accumulator {
        private final Term argument;
        final NativeType type;
        final boolean isAverage;
        long count;

        Arithmetic(Term argument, NativeType type, boolean isAverage) {
            this.argument = argument;
            this.type = type;
            this.isAverage = isAverage;
        }

        /** Adds a number that count already includes. */
        abstract void addNumber(Number number);

        @Override
        public final void addRow(StatementAttempt attempt) {
            byte[] value = argument.evaluateArgument(attempt);
            if (value != null && value.length > 0) {
                attempt.getBudget().addWork(Numbers.estimateCost(type, value) + getHeldBytes());
                count++;
                addNumber(Numbers.decodeOperand(type, value));
            }
        }
    }

    /** Of integers or decimals. A sum that exceeds a type of fixed width wraps around; an average never does. */
    static final class ExactSum extends Arithmetic {
        /** For the average of decimals, the running average, which is rounded at each value as in Cassandra. */
        private BigDecimal total = BigDecimal.ZERO;

        ExactSum(Term argument, NativeType type, boolean isAverage) {
            super(argument, type, isAverage);
        }

        @Override
        void addNumber(Number number) {
            BigDecimal value = Numbers.toDecimal(number);
            total = total.add(
                    isAverage && type == NativeType.DECIMAL
                            ? value.subtract(total).divide(BigDecimal.valueOf(count), RoundingMode.HALF_EVEN)
                            : value);
        }

        @Override
        public byte[] computeResult() {
            boolean isDivided = isAverage && type != NativeType.DECIMAL && count > 0;
            return Numbers.encode(type, isDivided ? total.divide(BigDecimal.valueOf(count), RoundingMode.DOWN) : total);
        }

        @Override
        public long getHeldBytes() {
            return type == NativeType.DECIMAL || type == NativeType.VARINT
                    ? total.unscaledValue().bitLength() / Byte.SIZE
                    : 0;
        }
    }

    /** Of floats or doubles, by Kahan summation. */
    static final class FloatingPointSum extends Arithmetic {
        /** A power of two, so that scaling is exact. No count of rows can make the scaled sum overflow. */
        private static final double OVERFLOW_SCALE = 0x1p-64;

        private double sum;
        private double compensation;

        /** The plain sum times OVERFLOW_SCALE, which gives the result if the compensated sum is not finite. */
        private double scaledSum;

        FloatingPointSum(Term argument, NativeType type, boolean isAverage) {
            super(argument, type, isAverage);
        }

        @Override
        void addNumber(Number number) {
            double addend = number.doubleValue() - compensation;
            double newSum = sum + addend;
            compensation = (newSum - sum) - addend;
            sum = newSum;
            scaledSum += number.doubleValue() * OVERFLOW_SCALE;
        }

        @Override
        public byte[] computeResult() {
            double divisor = isAverage ? (double) Math.max(count, 1) : 1;
            // Cassandra adds the compensation, and results equal its own to the last bit.
            double result = (sum + compensation) / divisor;
            return Numbers.encode(type, Double.isFinite(result) ? result : scaledSum / divisor / OVERFLOW_SCALE);
        }
    }
}
