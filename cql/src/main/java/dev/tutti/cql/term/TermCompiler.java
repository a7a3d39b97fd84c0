package dev.tutti.cql.term;

import dev.tutti.cql.parser.CqlParser.AccessorContext;
import dev.tutti.cql.parser.CqlParser.AtomContext;
import dev.tutti.cql.parser.CqlParser.BracedAtomContext;
import dev.tutti.cql.parser.CqlParser.ColumnAtomContext;
import dev.tutti.cql.parser.CqlParser.EntryContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.FunctionAtomContext;
import dev.tutti.cql.parser.CqlParser.IntegerOrMarkerContext;
import dev.tutti.cql.parser.CqlParser.ListAtomContext;
import dev.tutti.cql.parser.CqlParser.LiteralAtomContext;
import dev.tutti.cql.parser.CqlParser.MarkerAtomContext;
import dev.tutti.cql.parser.CqlParser.MarkerContext;
import dev.tutti.cql.parser.CqlParser.NullAtomContext;
import dev.tutti.cql.parser.CqlParser.OperandContext;
import dev.tutti.cql.parser.CqlParser.TupleAtomContext;
import dev.tutti.cql.parser.CqlParser.TypeContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.parser.TypeResolver;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.Literal;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Type-checks and compiles the expressions of a statement on one table. */
public final class TermCompiler {
    private final Table table;
    private final Variables variables;
    private final CompilationBudget budget;

    /** Collects the columns that selectors refer to; null where columns are not allowed. */
    private final @Nullable ColumnReferences referencedColumns;

    /** Collects the aggregates of a SELECT that has any, or GROUP BY; null where aggregates are not allowed. */
    private final @Nullable List<Accumulator> accumulators;

    /** An operand within n hints is compiled n + 1 times. Checking its own hint each time would make that 2^n. */
    private final Set<OperandContext> checkedOperands = new HashSet<>();

    TermCompiler(Table table, Variables variables, CompilationBudget budget) {
        this(table, variables, budget, null, null);
    }

    private TermCompiler(
            Table table,
            Variables variables,
            CompilationBudget budget,
            @Nullable ColumnReferences referencedColumns,
            @Nullable List<Accumulator> accumulators) {
        this.accumulators = accumulators;
        this.budget = budget;
        this.table = table;
        this.variables = variables;
        this.referencedColumns = referencedColumns;
    }

    /**
     * Returns a compiler that also accepts columns, and adds those that it meets to columns.
     *
     * @param aggregates null unless the selectors aggregate. Then terms read only the results of the accumulators that
     *     are added to it, each as the {@link Term.DerivedValue} at its index.
     */
    public TermCompiler createSelectorCompiler(ColumnReferences columns, @Nullable List<Accumulator> aggregates) {
        return new TermCompiler(table, variables, budget, columns, aggregates);
    }

    /** Returns a compiler for terms that are evaluated on each row, such as the argument of an aggregate. */
    TermCompiler createRowCompiler() {
        return accumulators == null ? this : new TermCompiler(table, variables, budget, referencedColumns, null);
    }

    boolean allowsColumns() {
        return referencedColumns != null;
    }

    public static boolean containsAggregate(ExpressionContext expression) {
        return FunctionCompiler.containsAggregate(expression);
    }

    Term addAccumulator(Accumulator accumulator, String functionName) {
        if (accumulators == null) {
            throw CqlException.invalid(
                    "The aggregate " + functionName + " is allowed only in a selector, outside other aggregates");
        }
        accumulators.add(accumulator);
        return new Term.DerivedValue(accumulators.size() - 1);
    }

    /** Returns the term that yields rowTerm's value; if the selectors aggregate, that in the first row. */
    Term readFromRow(Term rowTerm) {
        return accumulators == null ? rowTerm : addAccumulator(new Accumulator.First(rowTerm), "first");
    }

    /** Compiles a selector that is just column. Requires {@link #createSelectorCompiler}. */
    public TypedTerm compileColumn(Column column) {
        Objects.requireNonNull(referencedColumns).addColumn(column);
        return createColumnTerm(column);
    }

    private TypedTerm createColumnTerm(Column column) {
        return new TypedTerm(readFromRow(new Term.ColumnValue(column)), column.type(), column.name());
    }

    public Table getTable() {
        return table;
    }

    public Variables getVariables() {
        return variables;
    }

    /** Compiles a value of type for the receiver called name, after which anonymous markers are named. */
    public Term compile(ExpressionContext expression, String name, CqlType type) {
        return compile(Syntax.getOnlyOperand(expression), name, type);
    }

    public Term compile(OperandContext operand, String name, CqlType type) {
        if (!operand.hints.isEmpty()) {
            // A hint only adds checks; the value still takes the receiver's type.
            CqlType hintedType = checkHints(operand, name, type);
            if (checkedOperands.add(operand)) {
                compileAtom(operand.atom(), name, hintedType);
            }
        }
        return compileAtom(operand.atom(), name, type);
    }

    /** Checks that each hint can be assigned to the one before it, and the first to type. Returns the last. */
    private CqlType checkHints(OperandContext operand, String name, CqlType type) {
        CqlType receiverType = type;
        for (TypeContext hint : operand.hints) {
            CqlType hintedType = TypeResolver.resolveHint(hint, table.getTypes());
            addTypeCost(hintedType);
            checkAssignable(hintedType, name, receiverType);
            receiverType = hintedType;
        }
        return receiverType;
    }

    public Term compile(MarkerContext marker, String name, CqlType type) {
        addTypeCost(type);
        return variables.declare(marker, table, name, type);
    }

    /** Accounts for comparing or describing type. */
    public void addTypeCost(CqlType type) {
        budget.addTerm(type.countNestedTypes());
    }

    public Term compile(IntegerOrMarkerContext number, String name, NativeType type) {
        return number.marker() == null
                ? new Term.Constant(new Literal(Literal.Kind.INTEGER, number.getText()).toValue(type))
                : compile(number.marker(), name, type);
    }

    /** Compiles a column, a function call or a value with a type hint; returns null for other expressions. */
    public @Nullable TypedTerm compileIfTyped(ExpressionContext expression) {
        OperandContext operand = Syntax.getOnlyOperand(expression);
        if (operand.hints.isEmpty()) {
            return compileAtomIfTyped(operand.atom());
        }
        CqlType type = TypeResolver.resolveHint(operand.hints.getFirst(), table.getTypes());
        CqlType atomType = operand.hints.size() == 1 ? type : checkHints(operand, "[selection]", type);
        return new TypedTerm(compileAtom(operand.atom(), "[selection]", atomType), type, operand.getText());
    }

    private @Nullable TypedTerm compileAtomIfTyped(AtomContext atom) {
        if (atom instanceof FunctionAtomContext call) {
            return new FunctionCompiler(this, call).compile();
        }
        if (!(atom instanceof ColumnAtomContext reference)) {
            return null;
        }
        if (referencedColumns == null) {
            throw CqlException.syntax("Expected a value instead of " + atom.getText());
        }
        if (reference.accessors.size() > StatementParser.MAX_NESTING_DEPTH) {
            throw CqlException.limitExceeded(
                    "Nesting depth", reference.accessors.size(), StatementParser.MAX_NESTING_DEPTH);
        }
        Column column = table.requireColumn(Syntax.getName(reference.name));
        TypedTerm term = reference.accessors.isEmpty() ? compileColumn(column) : createColumnTerm(column);
        for (int index = 0; index < reference.accessors.size(); index++) {
            AccessorContext accessor = reference.accessors.get(index);
            term = accessor.field == null
                    ? selectElements(term, accessor)
                    : selectField(term, Syntax.getName(accessor.field));
            if (index == 0) {
                referencedColumns.addAccessor(column, term.term());
            }
        }
        return term;
    }

    private TypedTerm selectElements(TypedTerm container, AccessorContext accessor) {
        if (!(container.type() instanceof CollectionType type) || type.kind() == CollectionType.Kind.LIST) {
            throw CqlException.invalid("Only the elements of a set or a map can be selected, but " + container.name()
                    + " has type " + container.type());
        }
        String keyName = (type.kind() == CollectionType.Kind.MAP ? "key(" : "value(") + container.name() + ")";
        var keys = new TermCompiler(table, variables, budget);
        Term first = accessor.first == null ? null : keys.compile(accessor.first, keyName, type.getKeyType());
        Term last = accessor.last == null ? null : keys.compile(accessor.last, keyName, type.getKeyType());
        String name = container.name() + Syntax.formatTokens(accessor);
        return first != null && accessor.range == null
                ? new TypedTerm(
                        new ElementTerms.Element(container.term(), type, first),
                        type.itemTypes().getLast(),
                        name)
                : new TypedTerm(new ElementTerms.Slice(container.term(), type, first, last), type, name);
    }

    private static TypedTerm selectField(TypedTerm container, String fieldName) {
        if (!(container.type() instanceof UserType type)) {
            throw CqlException.invalid("Cannot select field " + fieldName + " of " + container.name()
                    + ", which has type " + container.type());
        }
        int index = type.requireFieldIndex(fieldName);
        return new TypedTerm(
                new Term.FieldValue(container.term(), index),
                type.getTuple().componentTypes().get(index),
                container.name() + "." + fieldName);
    }

    private Term compileAtom(AtomContext atom, String name, CqlType type) {
        budget.addTerm(name.length());
        Term decodedJson = atom instanceof FunctionAtomContext call
                ? new FunctionCompiler(this, call).compileIfFromJson(type)
                : null;
        if (decodedJson != null) {
            return decodedJson;
        }
        TypedTerm typed = compileAtomIfTyped(atom);
        if (typed != null) {
            addTypeCost(typed.type());
            checkAssignable(typed.type(), name, type);
            return typed.term();
        }
        return switch (atom) {
            case LiteralAtomContext constant -> compileConstant(constant, name, type);
            case NullAtomContext _ -> new Term.Constant(null);
            case MarkerAtomContext marker -> compile(marker.marker(), name, type);
            case TupleAtomContext tuple
            when type instanceof TupleType tupleType ->
                compileTuple(tuple.expression(), index -> name + "[" + index + "]", tupleType);
            case TupleAtomContext tuple
            when type instanceof UserType userType ->
                compileTuple(tuple.expression(), index -> name + "[" + index + "]", userType.getTuple());
            case BracedAtomContext braced
            when type instanceof UserType userType && !braced.entry().isEmpty() ->
                compileFields(braced, name, userType);
            case TupleAtomContext parenthesized
            when parenthesized.expression().size() == 1 -> compile(parenthesized.expression(0), name, type);
            case ListAtomContext list
            when type instanceof CollectionType listType && listType.kind() == CollectionType.Kind.LIST ->
                compileCollection(list.expression(), name, listType);
            case BracedAtomContext braced
            when type instanceof CollectionType collection && collection.kind() != CollectionType.Kind.LIST ->
                compileCollection(flattenEntries(braced, name, collection), name, collection);
            default -> throw CqlException.invalid("Invalid literal for " + name + " of type " + type);
        };
    }

    private static Term compileConstant(LiteralAtomContext constant, String name, CqlType type) {
        try {
            return new Term.Constant(Syntax.getLiteral(constant.literal()).toValue(type));
        } catch (CqlException exception) {
            throw CqlException.invalid("Invalid value for " + name + ": " + exception.getMessage());
        }
    }

    /** Compiles a tuple literal, whose component at an index is named by getName. */
    public Term compileTuple(List<ExpressionContext> components, IntFunction<String> getName, TupleType type) {
        if (components.size() > type.componentTypes().size()) {
            throw CqlException.invalid("A tuple of " + components.size() + " components is not a " + type);
        }
        return new Term.TupleLiteral(IntStream.range(0, components.size())
                .mapToObj(index -> compile(
                        components.get(index),
                        getName.apply(index),
                        type.componentTypes().get(index)))
                .toList());
    }

    private Term compileFields(BracedAtomContext braced, String name, UserType type) {
        List<CqlType> fieldTypes = type.getTuple().componentTypes();
        var fieldsByIndex = new HashMap<Integer, Term>();
        for (EntryContext entry : braced.entry()) {
            String fieldName = Syntax.findColumnName(Syntax.getOnlyOperand(entry.key));
            if (fieldName == null || entry.value == null) {
                throw CqlException.invalid(
                        "Invalid literal for " + name + " of type " + type + ": expected {field: value, ...}");
            }
            int index = type.requireFieldIndex(fieldName);
            Term field = compile(entry.value, name + "." + fieldName, fieldTypes.get(index));
            fieldsByIndex.put(index, type.isMultiCell() ? replaceUnsetByNull(field) : field);
        }
        return new Term.UserLiteral(fieldTypes.size(), fieldsByIndex);
    }

    private static Term replaceUnsetByNull(Term term) {
        return attempt -> {
            byte[] value = term.evaluate(attempt);
            return Wire.isUnset(value) ? null : value;
        };
    }

    private static List<ExpressionContext> flattenEntries(BracedAtomContext braced, String name, CollectionType type) {
        var items = new ArrayList<ExpressionContext>();
        for (EntryContext entry : braced.entry()) {
            if (entry.expression().size() != braced.entry(0).expression().size()) {
                throw CqlException.syntax("A literal mixes set elements and map entries");
            }
            if (entry.value != null && Syntax.findColumnName(entry.key.operand(0)) != null) {
                throw CqlException.invalid("Invalid user type literal for " + name + " of type " + type);
            }
            items.addAll(entry.expression());
        }
        if (items.size() != braced.entry().size() * type.itemTypes().size()) {
            throw CqlException.invalid("Invalid literal for " + name + " of type " + type);
        }
        return items;
    }

    private Term compileCollection(List<ExpressionContext> items, String name, CollectionType type) {
        var terms = new ArrayList<Term>();
        for (ExpressionContext item : items) {
            boolean isMapKey = type.kind() == CollectionType.Kind.MAP && terms.size() % 2 == 0;
            terms.add(compile(item, (isMapKey ? "key(" : "value(") + name + ")", type.getItemType(terms.size())));
        }
        if (terms.contains(new Term.Constant(null))) {
            throw CqlException.invalid("null is not supported inside collections");
        }
        return new Term.CollectionLiteral(type, terms);
    }

    /** Accepts a source type whose values are all values of the receiver's type, as Cassandra does. */
    static void checkAssignable(CqlType source, String name, CqlType receiver) {
        boolean isAssignable = source.freeze().equals(receiver.freeze())
                || switch (receiver) {
                    case NativeType.BLOB -> true;
                    case NativeType.UUID -> source == NativeType.TIMEUUID;
                    case NativeType.TEXT -> source == NativeType.ASCII;
                    case NativeType.BIGINT -> source == NativeType.TIMESTAMP;
                    case NativeType.TIMESTAMP -> source == NativeType.BIGINT;
                    case NativeType.VARINT ->
                        source == NativeType.INT || source == NativeType.BIGINT || source == NativeType.TIMESTAMP;
                    default -> false;
                };
        if (!isAssignable) {
            throw CqlException.invalid(
                    "Cannot assign a value of type " + source + " to " + name + " of type " + receiver);
        }
    }
}
