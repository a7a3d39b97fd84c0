package dev.tutti.cql.condition;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.CellTargetContext;
import dev.tutti.cql.parser.CqlParser.ColumnConditionContext;
import dev.tutti.cql.parser.CqlParser.InValuesContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a column, on an element of a list or map, or on a field. Immutable.
 *
 * @param selector the index or key, or null for the whole column
 * @param operandType the type of the compared value
 * @param isOperandList whether the only term is a list of operands, as in {@code IN ?}
 */
record CompiledCondition(
        Column column,
        @Nullable Term selector,
        ConditionOperator operator,
        CqlType operandType,
        List<Term> operands,
        boolean isOperandList) {
    /** What a condition tests; name is that of its bind markers. */
    private record Subject(@Nullable Term selector, CqlType type, String name) {}

    static CompiledCondition compile(TermCompiler terms, ColumnConditionContext condition) {
        Column column = terms.getTable().requireColumn(Syntax.getName(condition.cellTarget().column));
        if (column.kind().isPrimaryKey()) {
            throw CqlException.invalid("PRIMARY KEY column " + column + " cannot have IF conditions");
        }
        var operator = ConditionOperator.parse(condition);
        Subject subject = operator.testsItems()
                ? selectItems(column, condition.cellTarget(), operator)
                : compileSubject(terms, column, condition.cellTarget());
        if (!operator.allowsNull() && !operator.testsItems() && subject.type.contains(NativeType.DURATION)) {
            throw CqlException.invalid(
                    "Durations have no order, so " + operator + " cannot be a condition on " + column);
        }
        InValuesContext alternatives = condition.inValues();
        if (alternatives != null && alternatives.marker() != null) {
            Term list = terms.compile(
                    alternatives.marker(), "in(" + subject.name + ")", CollectionType.listOf(subject.type));
            return new CompiledCondition(column, subject.selector, operator, subject.type, List.of(list), true);
        }
        List<Term> operands = (alternatives == null ? List.of(condition.expression()) : alternatives.expression())
                .stream()
                        .map(operand -> terms.compile(operand, subject.name, subject.type))
                        .toList();
        return new CompiledCondition(column, subject.selector, operator, subject.type, operands, false);
    }

    private static Subject selectItems(Column column, CellTargetContext target, ConditionOperator operator) {
        if (target.element != null || target.field != null) {
            throw CqlException.syntax(operator + " takes a whole column, not a part of " + column);
        }
        boolean isKey = operator == ConditionOperator.CONTAINS_KEY;
        if (!(column.type() instanceof CollectionType type) || (isKey && type.kind() != CollectionType.Kind.MAP)) {
            throw CqlException.invalid(operator + " needs a " + (isKey ? "map" : "collection") + ", but " + column
                    + " has type " + column.type());
        }
        return new Subject(
                null, BoundCondition.getItemType(type, operator), (isKey ? "key(" : "value(") + column.name() + ")");
    }

    private static Subject compileSubject(TermCompiler terms, Column column, CellTargetContext target) {
        if (target.field != null) {
            String fieldName = Syntax.getName(target.field);
            if (!(column.type() instanceof UserType type)) {
                throw CqlException.invalid(
                        "Cannot test field " + fieldName + " of " + column + ", which has type " + column.type());
            }
            int index = type.requireFieldIndex(fieldName);
            return new Subject(
                    new Term.Constant(Values.ofInt(index)),
                    type.getTuple().componentTypes().get(index),
                    column.name() + "." + fieldName);
        }
        if (target.element == null) {
            return new Subject(null, column.type(), column.name());
        }
        if (!(column.type() instanceof CollectionType type) || type.kind() == CollectionType.Kind.SET) {
            throw CqlException.invalid(
                    "Only the elements of a list or a map can be tested, but " + column + " has type " + column.type());
        }
        Term selector = type.kind() == CollectionType.Kind.LIST
                ? terms.compile(target.element, "idx(" + column.name() + ")", NativeType.INT)
                : terms.compile(target.element, "key(" + column.name() + ")", type.getKeyType());
        return new Subject(selector, type.itemTypes().getLast(), "value(" + column.name() + ")");
    }

    BoundCondition bind(StatementAttempt attempt) {
        var encodedOperands = new ArrayList<byte @Nullable []>(operands.size());
        if (isOperandList) {
            byte[] list = operands.getFirst().evaluateRequired(attempt, "IN in a condition");
            CollectionType.listOf(operandType)
                    .forEachItem(list, operand -> encodedOperands.add(encodeOperand(operand, attempt)));
        } else {
            for (Term term : operands) {
                byte[] operand = term.evaluate(attempt);
                if (!Wire.isUnset(operand)) {
                    encodedOperands.add(encodeOperand(operand, attempt));
                } else if (operator != ConditionOperator.IN) {
                    throw CqlException.invalid("Invalid unset value in a condition on " + column);
                }
            }
        }
        return new BoundCondition(
                column, selector == null ? null : evaluateSelector(selector, attempt), operator, encodedOperands);
    }

    private byte[] evaluateSelector(Term term, StatementAttempt attempt) {
        byte[] value = term.evaluateRequired(attempt, "the index or key in a condition");
        if (column.type() instanceof CollectionType type && type.kind() == CollectionType.Kind.MAP) {
            return encode(type.getKeyType(), value, attempt);
        }
        if (value.length == 0 || Bytes.getInt(value, 0) < 0) {
            throw CqlException.invalid("A list index in a condition on " + column + " must not be negative or empty");
        }
        return value;
    }

    /** A non-frozen collection without elements is null. */
    private byte @Nullable [] encodeOperand(byte @Nullable [] operand, StatementAttempt attempt) {
        if (operand != null
                && !(operandType instanceof CollectionType type
                        && type.isMultiCell()
                        && new ByteReader(operand).readInt() == 0)) {
            return encode(operandType, operand, attempt);
        }
        if (!operator.allowsNull()) {
            throw CqlException.invalid(
                    "Invalid comparison of " + column + " with null or an empty collection for operator " + operator);
        }
        return null;
    }

    /** One named value can be the operand of many conditions. */
    private static byte[] encode(CqlType type, byte[] value, StatementAttempt attempt) {
        byte[] encoded = type.toOrderedBytes(value);
        attempt.getBudget().addWork(encoded.length);
        attempt.getBudget().holdBytes(encoded.length);
        return encoded;
    }
}
