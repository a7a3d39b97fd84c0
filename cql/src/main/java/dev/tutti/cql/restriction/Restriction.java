package dev.tutti.cql.restriction;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.SupportedRelationContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.TupleType;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One relation on a column, or on consecutive key columns.
 *
 * @param isTuple whether values are tuples, as in {@code (a, b) = (1, 2)}
 * @param term the value, or for IN the list of values
 * @param firstPosition that of the first column
 */
record Restriction(List<Column> columns, boolean isTuple, Operator operator, Term term, int firstPosition) {
    Restriction(List<Column> columns, boolean isTuple, Operator operator, Term term) {
        this(columns, isTuple, operator, term, columns.getFirst().position());
    }

    enum Operator {
        EQUAL,
        IN,
        LESS,
        LESS_OR_EQUAL,
        GREATER,
        GREATER_OR_EQUAL;

        static Operator parse(SupportedRelationContext relation) {
            return relation.IN() != null
                    ? IN
                    : switch (relation.comparison.getText()) {
                        case "<" -> LESS;
                        case "<=" -> LESS_OR_EQUAL;
                        case ">" -> GREATER;
                        case ">=" -> GREATER_OR_EQUAL;
                        default -> EQUAL;
                    };
        }

        boolean isBound() {
            return this != EQUAL && this != IN;
        }

        boolean isLowerBound() {
            return this == GREATER || this == GREATER_OR_EQUAL;
        }

        boolean isInclusive() {
            return this != LESS && this != GREATER;
        }

        /** Returns whether a value satisfies the operator, given the sign of its comparison with the operand. */
        boolean accepts(int comparison) {
            return comparison == 0 ? isInclusive() : isBound() && isLowerBound() == (comparison > 0);
        }

        /** Returns whether both operators may restrict the same column: as its lower and upper bounds. */
        boolean isCompatibleWith(Operator other) {
            return isBound() && other.isBound() && isLowerBound() != other.isLowerBound();
        }
    }

    static CqlType getValueType(List<Column> columns, boolean isTuple) {
        return isTuple
                ? new TupleType(columns.stream().map(Column::type).toList())
                : columns.getFirst().type();
    }

    /** Evaluates a relation other than IN into values, from the index of its first column's position. */
    void evaluateInto(StatementAttempt attempt, byte[][] values) {
        copyInto(term.evaluateRequired(attempt, columns), values);
    }

    /** Returns the distinct values of an IN relation, in ascending order. */
    Collection<byte[]> evaluateAlternatives(StatementAttempt attempt) {
        CqlType type = getValueType(columns, isTuple);
        var alternatives = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        for (byte[] value : CollectionType.listOf(type).split(term.evaluateRequired(attempt, columns))) {
            alternatives.putIfAbsent(encodeOperand(type, value, attempt), value);
            Restrictions.checkKeyCount(alternatives.size());
        }
        return alternatives.values();
    }

    /** Returns the ordered encoding of a value, which counts as held for the rest of the request. */
    static byte[] encodeOperand(CqlType type, byte[] value, StatementAttempt attempt) {
        byte[] encoded = type.toOrderedBytes(value);
        // Escaping may double a value.
        attempt.getBudget().holdBytes(encoded.length / 2);
        attempt.getBudget().addWork(encoded.length);
        return encoded;
    }

    /** Stores one value of the relation at its columns' positions in values. */
    void copyInto(byte[] value, byte[][] values) {
        if (!isTuple) {
            values[firstPosition] = value;
            return;
        }
        System.arraycopy(splitTuple(value), 0, values, firstPosition, columns.size());
    }

    /** Returns one component of tuple per column, refusing null and missing ones. */
    byte[][] splitTuple(byte[] tuple) {
        List<byte @Nullable []> components = ((TupleType) getValueType(columns, true)).split(tuple);
        var values = new byte[columns.size()][];
        for (int index = 0; index < columns.size(); index++) {
            byte[] component = index < components.size() ? components.get(index) : null;
            if (component == null) {
                throw CqlException.invalid("Invalid null value for " + columns.get(index));
            }
            values[index] = component;
        }
        return values;
    }
}
