package dev.tutti.cql.restriction;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/** A relation that is tested on each row after it is read. A null column satisfies none. Immutable. */
sealed interface ColumnCondition {
    /** Returns the tested columns; several stand for the tuple of their values. */
    List<Column> getColumns();

    /** Evaluates the operands, and returns the test of a non-null value of the columns. */
    Predicate<byte[]> bind(StatementAttempt attempt);

    /** Returns the term that reads the tested value from the current row. */
    default Term createValueTerm() {
        return new Term.ColumnValue(getColumns().getFirst());
    }

    default boolean isEqualityOn(Column column) {
        return this instanceof Comparison(Restriction restriction)
                && restriction.operator() == Restriction.Operator.EQUAL
                && restriction.columns().contains(column);
    }

    private static byte[] encodeStoredValue(CqlType type, byte[] value, StatementAttempt attempt) {
        byte[] encoded = type.toOrderedBytes(value);
        // Reading the value has been counted, but not what the encoding adds.
        if (encoded.length > 2 * value.length + Long.BYTES) {
            attempt.getBudget().addWork(encoded.length);
        }
        return encoded;
    }

    /** A relation with =, IN or an inequality. */
    record Comparison(Restriction restriction) implements ColumnCondition {
        @Override
        public List<Column> getColumns() {
            return restriction.columns();
        }

        @Override
        public Term createValueTerm() {
            List<Term> values =
                    getColumns().stream().<Term>map(Term.ColumnValue::new).toList();
            Term first = values.getFirst();
            var tuple = new Term.TupleLiteral(values);
            return restriction.isTuple()
                    ? attempt -> first.evaluate(attempt) == null ? null : tuple.evaluate(attempt)
                    : first;
        }

        @Override
        public Predicate<byte[]> bind(StatementAttempt attempt) {
            CqlType type = Restriction.getValueType(getColumns(), restriction.isTuple());
            Restriction.Operator operator = restriction.operator();
            if (operator == Restriction.Operator.IN) {
                var alternatives = new TreeSet<byte[]>(Arrays::compareUnsigned);
                restriction
                        .evaluateAlternatives(attempt)
                        .forEach(value -> alternatives.add(encode(type, value, attempt)));
                return value -> alternatives.contains(encodeStoredValue(type, value, attempt));
            }
            byte[] operand = encode(type, restriction.term().evaluateRequired(attempt, getColumns()), attempt);
            return value -> operator.accepts(Arrays.compareUnsigned(encodeStoredValue(type, value, attempt), operand));
        }

        private byte[] encode(CqlType type, byte[] operand, StatementAttempt attempt) {
            if (restriction.isTuple()) {
                var _ = restriction.splitTuple(operand);
            }
            return Restriction.encodeOperand(type, operand, attempt);
        }
    }

    /**
     * CONTAINS, CONTAINS KEY or {@code map[key] = value}: an entry of the collection has the given consecutive items.
     *
     * @param firstItemIndex the index within an entry of the first of items: 1 for a map's value alone, otherwise 0
     */
    record Containment(Column column, CollectionType type, int firstItemIndex, List<Term> items)
            implements ColumnCondition {
        @Override
        public List<Column> getColumns() {
            return List.of(column);
        }

        @Override
        public Predicate<byte[]> bind(StatementAttempt attempt) {
            var operands = new byte[items.size()][];
            Arrays.setAll(
                    operands,
                    index -> Restriction.encodeOperand(
                            type.getItemType(firstItemIndex + index),
                            items.get(index).evaluateRequired(attempt, column),
                            attempt));
            return value -> {
                List<byte[]> stored = type.split(value);
                int entryLength = type.itemTypes().size();
                for (int start = firstItemIndex; start < stored.size(); start += entryLength) {
                    if (matchesAt(stored, start, operands, attempt)) {
                        return true;
                    }
                }
                return false;
            };
        }

        private boolean matchesAt(List<byte[]> stored, int start, byte[][] operands, StatementAttempt attempt) {
            for (int index = 0; index < operands.length; index++) {
                byte[] item = encodeStoredValue(type.getItemType(start + index), stored.get(start + index), attempt);
                if (!Arrays.equals(item, operands[index])) {
                    return false;
                }
            }
            return true;
        }
    }
}
