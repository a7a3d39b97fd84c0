package dev.tutti.cql.write;

import dev.tutti.cql.parser.CqlParser.AssignmentContext;
import dev.tutti.cql.parser.CqlParser.CellTargetContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.ModificationContext;
import dev.tutti.cql.parser.CqlParser.OperandContext;
import dev.tutti.cql.parser.CqlParser.UpdateContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.Literal;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles one assignment of an UPDATE, or one target of a DELETE. */
final class OperationCompiler {
    private static final Term NULL = new Term.Constant(null);

    private final TermCompiler terms;
    private final CellTargetContext target;
    private final Column column;

    OperationCompiler(TermCompiler terms, CellTargetContext target) {
        this.terms = terms;
        this.target = target;
        column = terms.getTable().requireColumn(Syntax.getName(target.column));
        if (column.kind().isPrimaryKey()) {
            throw CqlException.invalid("PRIMARY KEY part " + column + " cannot be set or deleted");
        }
    }

    /** Refuses a column or field that is both replaced and assigned again. This is a syntax error, so it precedes all others. */
    static void checkAssignments(ModificationContext modification) {
        UpdateContext update = modification.update();
        if (update == null) {
            return;
        }
        var isReplacedByName = new HashMap<String, Boolean>();
        var assignedFields = new HashSet<List<String>>();
        for (AssignmentContext assignment : update.assignment()) {
            CellTargetContext target = assignment.cellTarget();
            boolean isPart = target.element != null || target.field != null;
            boolean isPlain = assignment.operator.getText().equals("=") && assignment.counterDelta == null;
            if (isPart && !isPlain) {
                throw CqlException.syntax("An element or a field can only be set with = value");
            }
            boolean isReplacement =
                    !isPart && isPlain && assignment.expression().operators.isEmpty();
            String name = Syntax.getName(target.column);
            Boolean wasReplacement = isReplacedByName.put(name, isReplacement);
            if ((wasReplacement != null && (wasReplacement || isReplacement))
                    || (target.field != null && !assignedFields.add(List.of(name, Syntax.getName(target.field))))) {
                throw CqlException.syntax("Multiple incompatible assignments to column " + name);
            }
        }
    }

    static CellOperation createReplacement(Column column, Term value) {
        if (column.type() == NativeType.COUNTER) {
            throw CqlException.invalid(
                    "Counter " + column + " cannot be set; use " + column + " = " + column + " + value");
        }
        if (!column.type().isMultiCell()) {
            return new CellOperation.SetCell(column, value);
        }
        if (column.type() instanceof UserType type) {
            return new CellOperation.SetFields(column, type, value);
        }
        return isList(column.type())
                ? new ListOperation.Add(column, ListPaths.Section.REPLACED, value)
                : new CellOperation.AddElements(column, value, true);
    }

    CellOperation compileAssignment(AssignmentContext assignment) {
        ExpressionContext value = assignment.expression();
        if (target.field != null) {
            return compileField(value);
        }
        if (target.element != null) {
            return compileElement(value);
        }
        if (assignment.counterDelta != null) {
            return compileSignedDelta(value, assignment.counterDelta.getText());
        }
        String operator = assignment.operator.getText();
        if (!operator.equals("=")) {
            return compileChange(operator.equals("+="), Syntax.getOnlyOperand(value));
        }
        if (value.operand().stream().anyMatch(operand -> Syntax.findColumnName(operand) != null)
                && !value.operators.isEmpty()) {
            return compileArithmetic(value);
        }
        return createReplacement(column, terms.compile(value, column.name(), column.type()));
    }

    CellOperation compileDeletion() {
        if (target.field != null) {
            return compileField(null);
        }
        return target.element == null ? new CellOperation.SetCell(column, NULL) : compileElement(null);
    }

    /** Compiles X = X -1, in which the lexer takes the sign for a part of the number. */
    private CellOperation compileSignedDelta(ExpressionContext left, String delta) {
        if (!left.operators.isEmpty() || !isOwnColumn(left.operand(0))) {
            throw CqlException.syntax("Expected an operator before " + delta);
        }
        if (column.type() != NativeType.COUNTER) {
            throw CqlException.invalid(
                    "Only a counter can be incremented, but " + column + " has type " + column.type());
        }
        return new CellOperation.Increment(
                column, new Term.Constant(new Literal(Literal.Kind.INTEGER, delta).toValue(NativeType.COUNTER)), false);
    }

    private CellOperation compileArithmetic(ExpressionContext value) {
        String operator =
                value.operators.size() == 1 ? value.operators.getFirst().getText() : "";
        if (isOwnColumn(value.operand(0)) && (operator.equals("+") || operator.equals("-"))) {
            return compileChange(operator.equals("+"), value.operand(1));
        }
        if (!operator.equals("+") || !isOwnColumn(value.operand(1))) {
            throw CqlException.syntax("Only X = X + value, X = X - value and X = value + X can refer to a column");
        }
        if (!isList(requireCollection())) {
            throw CqlException.invalid("Only a list can be prepended to, but " + column + " has type " + column.type());
        }
        return new ListOperation.Add(
                column, ListPaths.Section.PREPENDED, terms.compile(value.operand(0), column.name(), column.type()));
    }

    private boolean isOwnColumn(OperandContext operand) {
        return column.name().equals(Syntax.findColumnName(operand));
    }

    private CellOperation compileChange(boolean isAddition, OperandContext operand) {
        if (column.type() == NativeType.COUNTER) {
            return new CellOperation.Increment(
                    column, terms.compile(operand, column.name(), column.type()), !isAddition);
        }
        CollectionType type = requireCollection();
        if (isList(type)) {
            Term list = terms.compile(operand, column.name(), type);
            return isAddition
                    ? new ListOperation.Add(column, ListPaths.Section.APPENDED, list)
                    : new ListOperation.RemoveByValue(column, list);
        }
        if (isAddition) {
            return new CellOperation.AddElements(column, terms.compile(operand, column.name(), type), false);
        }
        CollectionType setType = CollectionType.setOf(type.getKeyType());
        return new CellOperation.RemoveElements(column, setType, terms.compile(operand, column.name(), setType));
    }

    /** @param value null for a deletion */
    private CellOperation compileElement(@Nullable ExpressionContext value) {
        CollectionType type = requireCollection();
        if (type.kind() == CollectionType.Kind.SET && value != null) {
            throw CqlException.invalid("Only an element of a list or a map can be set, but " + column + " is a set");
        }
        String keyName = switch (type.kind()) {
            case LIST -> "idx(";
            case MAP -> "key(";
            case SET -> "value(";
        };
        Term key = terms.compile(
                target.element, keyName + column.name() + ")", isList(type) ? NativeType.INT : type.getKeyType());
        Term term = value == null
                ? NULL
                : terms.compile(
                        value, "value(" + column.name() + ")", type.itemTypes().getLast());
        return isList(type)
                ? new ListOperation.SetByIndex(column, key, term, value == null)
                : new CellOperation.SetElement(column, key, term);
    }

    /** @param value null for a deletion */
    private CellOperation compileField(@Nullable ExpressionContext value) {
        if (!(column.type() instanceof UserType type) || !type.isMultiCell()) {
            throw CqlException.invalid("Only a field of a non-frozen user-defined type can be changed, but " + column
                    + " has type " + column.type());
        }
        String name = Syntax.getName(target.field);
        int index = type.requireFieldIndex(name);
        CqlType fieldType = type.getTuple().componentTypes().get(index);
        return new CellOperation.SetField(
                column, index, value == null ? NULL : terms.compile(value, column.name() + "." + name, fieldType));
    }

    private CollectionType requireCollection() {
        if (column.type() instanceof CollectionType type && type.isMultiCell()) {
            return type;
        }
        throw CqlException.invalid(
                "The operation needs a non-frozen collection, but " + column + " has type " + column.type());
    }

    private static boolean isList(CqlType type) {
        return type instanceof CollectionType collection && collection.kind() == CollectionType.Kind.LIST;
    }
}
