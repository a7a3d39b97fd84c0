package dev.tutti.cql.term;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Tokens;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlLexer;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.FunctionAtomContext;
import dev.tutti.cql.parser.CqlParser.FunctionNameContext;
import dev.tutti.cql.parser.CqlParser.LiteralAtomContext;
import dev.tutti.cql.parser.CqlParser.OperandContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.parser.TypeResolver;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Numbers;
import dev.tutti.cql.types.ScalarFormat;
import dev.tutti.cql.types.Temporals;
import dev.tutti.cql.types.TimeUuids;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Compiles one call of a built-in function. */
final class FunctionCompiler {
    private static final Pattern TO_BLOB_PATTERN = Pattern.compile("([a-z]+)(?:asblob|_as_blob)");
    private static final Pattern FROM_BLOB_PATTERN = Pattern.compile("(?:blobas|blob_as_)([a-z]+)");
    private static final Set<String> AGGREGATE_NAMES = Set.of("count", "min", "max", "sum", "avg");

    private final TermCompiler terms;
    private final FunctionAtomContext call;
    private final String name;
    private final List<String> argumentNames = new ArrayList<>();

    FunctionCompiler(TermCompiler terms, FunctionAtomContext call) {
        this.terms = terms;
        this.call = call;
        FunctionNameContext function = call.functionName();
        name = getFunctionName(call);
        if (function.keyspace != null && !Syntax.getName(function.keyspace).equals("system")) {
            throw CqlException.unsupported("user-defined functions");
        }
    }

    TypedTerm compile() {
        return switch (name) {
            case "token" -> createResult(compileToken(), NativeType.BIGINT);
            case "now", "currenttimeuuid", "current_timeuuid" ->
                compileGenerator(
                        attempt -> attempt.getShard().generateTimeUuid(readConfirmedMicros(attempt)),
                        NativeType.TIMEUUID);
            case "uuid" -> compileGenerator(_ -> Values.ofUuid(UUID.randomUUID()), NativeType.UUID);
            case "currenttimestamp", "current_timestamp" -> compileCurrentInstant(NativeType.TIMESTAMP);
            case "currentdate", "current_date" -> compileCurrentInstant(NativeType.DATE);
            case "currenttime", "current_time" -> compileCurrentInstant(NativeType.TIME);
            case "totimestamp", "to_timestamp" ->
                compileInstantConversion(NativeType.TIMESTAMP, List.of(NativeType.DATE, NativeType.TIMEUUID));
            case "todate", "to_date" ->
                compileInstantConversion(NativeType.DATE, List.of(NativeType.TIMESTAMP, NativeType.TIMEUUID));
            case "tounixtimestamp", "to_unix_timestamp" ->
                compileInstantConversion(
                        NativeType.BIGINT, List.of(NativeType.TIMESTAMP, NativeType.DATE, NativeType.TIMEUUID));
            case "mintimeuuid", "min_timeuuid" -> compileTimeUuidBound(TimeUuids::createMinimum);
            case "maxtimeuuid", "max_timeuuid" -> compileTimeUuidBound(TimeUuids::createMaximum);
            case "writetime" -> compileCellProperty(CellProperty.WRITETIME);
            case "ttl" -> compileCellProperty(CellProperty.TTL);
            case "cast" -> compileCast();
            case "tojson", "to_json" -> compileToJson();
            case "fromjson", "from_json" ->
                throw CqlException.invalid("Cannot infer the type of " + name + "; add a type hint such as (int)");
            default -> AGGREGATE_NAMES.contains(name) ? compileAggregate() : compileBlobConversion();
        };
    }

    private TypedTerm createResult(Term term, CqlType type) {
        return new TypedTerm(term, type, "system." + name + "(" + String.join(", ", argumentNames) + ")");
    }

    private void checkArgumentCount(int expectedCount) {
        if (call.expression().size() != expectedCount || call.star != null || call.type() != null) {
            throw CqlException.invalid("Function " + name + " takes " + expectedCount + " arguments");
        }
    }

    /** Compiles an argument, which has defaultType unless it has a type of its own. */
    private TypedTerm compileArgument(int index, CqlType defaultType) {
        ExpressionContext expression = call.expression(index);
        TypedTerm argument = terms.compileIfTyped(expression);
        if (argument == null) {
            Term term = terms.compile(expression, "arg" + index + "(system." + name + ")", defaultType);
            argument = new TypedTerm(term, defaultType, expression.getText());
        }
        terms.addTypeCost(argument.type());
        argumentNames.add(argument.name());
        return argument;
    }

    /** Compiles the only argument, which must have a type of its own. */
    private TypedTerm compileTypedArgument(TermCompiler compiler) {
        TypedTerm argument = compiler.compileIfTyped(call.expression(0));
        if (argument == null) {
            throw CqlException.invalid(
                    "Cannot infer the type of the argument of " + name + "; add a type hint such as (int)");
        }
        terms.addTypeCost(argument.type());
        argumentNames.add(argument.name());
        return argument;
    }

    /** Returns whether tree has a call of an aggregate function. */
    static boolean containsAggregate(ParseTree tree) {
        if (tree instanceof FunctionAtomContext call && AGGREGATE_NAMES.contains(getFunctionName(call))) {
            return true;
        }
        return IntStream.range(0, tree.getChildCount()).anyMatch(index -> containsAggregate(tree.getChild(index)));
    }

    private static String getFunctionName(FunctionAtomContext call) {
        FunctionNameContext function = call.functionName();
        return function.TOKEN() == null ? Syntax.getName(function.name) : "token";
    }

    private TypedTerm compileAggregate() {
        boolean isCount = name.equals("count");
        if (!isCount && call.star != null) {
            throw CqlException.syntax("Only count takes * as its argument, not " + name);
        }
        if (call.star == null) {
            checkArgumentCount(1);
        }
        if (isCount && (call.star != null || isLiteral(call.expression(0)))) {
            return new TypedTerm(terms.addAccumulator(new Accumulator.Count(null), name), NativeType.BIGINT, name);
        }
        TypedTerm argument = compileTypedArgument(terms.createRowCompiler());
        Accumulator accumulator = switch (name) {
            case "count" -> new Accumulator.Count(argument.term());
            case "min", "max" -> new Accumulator.Extreme(argument.term(), argument.type(), name.equals("max"));
            default -> createArithmetic(argument);
        };
        return createResult(terms.addAccumulator(accumulator, name), isCount ? NativeType.BIGINT : argument.type());
    }

    private static boolean isLiteral(ExpressionContext expression) {
        OperandContext operand = Syntax.getOnlyOperand(expression);
        return operand.hints.isEmpty() && operand.atom() instanceof LiteralAtomContext;
    }

    private Accumulator createArithmetic(TypedTerm argument) {
        if (!(argument.type() instanceof NativeType type) || !Numbers.isNumeric(type)) {
            throw CqlException.invalid(name + " takes a number, not a " + argument.type());
        }
        return type == NativeType.FLOAT || type == NativeType.DOUBLE
                ? new Accumulator.FloatingPointSum(argument.term(), type, name.equals("avg"))
                : new Accumulator.ExactSum(argument.term(), type, name.equals("avg"));
    }

    private TypedTerm compileToJson() {
        checkArgumentCount(1);
        TypedTerm argument = compileTypedArgument(terms);
        return createResult(JsonTerms.createToJson(argument.term(), argument.type()), NativeType.TEXT);
    }

    /** Compiles a call of fromJson, whose type is that of its receiver; returns null for any other function. */
    @Nullable
    Term compileIfFromJson(CqlType receiverType) {
        if (!name.equals("fromjson") && !name.equals("from_json")) {
            return null;
        }
        checkArgumentCount(1);
        TypedTerm argument = compileArgument(0, NativeType.TEXT);
        TermCompiler.checkAssignable(argument.type(), "the argument of " + name, NativeType.TEXT);
        return JsonTerms.createFromJson(argument.term(), receiverType);
    }

    private TypedTerm compileCast() {
        if (call.type() == null || call.expression().size() != 1 || !terms.allowsColumns()) {
            throw CqlException.syntax("CAST is a selector of the form CAST(value AS type)");
        }
        if (!(TypeResolver.resolveHint(call.type(), terms.getTable().getTypes()) instanceof NativeType target)) {
            throw CqlException.syntax(
                    "CAST converts only to a native type, not to " + call.type().getText());
        }
        TypedTerm argument = compileTypedArgument(terms);
        if (argument.type() == target) {
            return argument;
        }
        UnaryOperator<byte[]> convert = argument.type() instanceof NativeType source ? findCast(source, target) : null;
        if (convert == null) {
            throw CqlException.invalid(
                    argument.name() + " of type " + argument.type() + " cannot be cast to " + target);
        }
        Term input = argument.term();
        CqlType sourceType = argument.type();
        Term term = attempt -> {
            byte[] value = input.evaluateArgument(attempt);
            if (value == null || (value.length == 0 && sourceType != NativeType.ASCII)) {
                return null;
            }
            attempt.getBudget().addWork(Numbers.estimateCost(sourceType, value));
            return convert.apply(value);
        };
        return new TypedTerm(term, target, "cast(" + argument.name() + " as " + target + ")");
    }

    private static @Nullable UnaryOperator<byte[]> findCast(NativeType source, NativeType target) {
        if (source == NativeType.TIMESTAMP && (target == NativeType.BIGINT || target == NativeType.VARINT)) {
            return findCast(NativeType.BIGINT, target);
        }
        if (source == NativeType.BIGINT && target == NativeType.DATE) {
            return findCast(NativeType.TIMESTAMP, target);
        }
        return switch (target) {
            case ASCII, TEXT ->
                source == NativeType.TEXT || source == NativeType.BLOB || source == NativeType.DURATION
                        ? null
                        : value -> Values.ofText(ScalarFormat.formatValue(source, value));
            case DATE, TIMESTAMP ->
                source == NativeType.TIMEUUID || source == NativeType.DATE || source == NativeType.TIMESTAMP
                        ? value -> encodeInstant(decodeInstant(value, source), target)
                        : null;
            default ->
                Numbers.isNumeric(source) && Numbers.isNumeric(target) && target != NativeType.COUNTER
                        ? value -> Numbers.encode(target, Numbers.decodeOperand(source, value))
                        : null;
        };
    }

    private TypedTerm compileGenerator(Term generator, NativeType type) {
        checkArgumentCount(0);
        return createResult(generator, type);
    }

    private Term compileToken() {
        List<Column> partitionKey = terms.getTable().getPartitionKey();
        checkArgumentCount(partitionKey.size());
        var arguments = new ArrayList<Term>();
        for (Column column : partitionKey) {
            TypedTerm argument = compileArgument(column.position(), column.type());
            TermCompiler.checkAssignable(argument.type(), column.name(), column.type());
            arguments.add(argument.term());
        }
        return attempt -> {
            var values = new byte[arguments.size()][];
            for (int index = 0; index < values.length; index++) {
                byte[] value = arguments.get(index).evaluateArgument(attempt);
                if (value == null) {
                    return null;
                }
                values[index] = value;
            }
            byte[] key = Table.serializePartitionKey(values);
            return Values.ofLong(key.length == 0 ? Long.MIN_VALUE : Tokens.computeToken(key));
        };
    }

    private TypedTerm compileCurrentInstant(NativeType type) {
        return compileGenerator(attempt -> encodeInstant(readConfirmedMicros(attempt) / 1_000, type), type);
    }

    private static long readConfirmedMicros(StatementAttempt attempt) {
        long wallMicros = attempt.requireCertainTime("tell the current time").wallMicros();
        attempt.recordTimeFunction();
        return wallMicros;
    }

    private static byte[] encodeInstant(long millis, NativeType type) {
        return switch (type) {
            case DATE -> Values.ofInt(Temporals.convertMillisToDate(millis));
            case TIME -> Values.ofLong(Temporals.convertMillisToTime(millis));
            default -> Values.ofLong(millis);
        };
    }

    /** A string or integer constant has the first of argumentTypes; any other untyped argument is a timeuuid. */
    private TypedTerm compileInstantConversion(NativeType resultType, List<CqlType> argumentTypes) {
        checkArgumentCount(1);
        int tokenType = call.expression(0).getStart().getType();
        boolean isStringOrInteger = tokenType == CqlLexer.STRING || tokenType == CqlLexer.INTEGER;
        TypedTerm argument = compileArgument(0, isStringOrInteger ? argumentTypes.getFirst() : NativeType.TIMEUUID);
        if (!argumentTypes.contains(argument.type())) {
            throw CqlException.invalid(name + " takes one of " + argumentTypes + ", not a " + argument.type());
        }
        CqlType argumentType = argument.type();
        return createConversion(
                argument, value -> encodeInstant(decodeInstant(value, argumentType), resultType), resultType);
    }

    private static long decodeInstant(byte[] value, CqlType type) {
        return switch (type) {
            case NativeType.TIMEUUID -> TimeUuids.getUnixMillis(value);
            case NativeType.DATE -> Temporals.convertDateToMillis(Bytes.getInt(value, 0));
            default -> Bytes.getLong(value, 0);
        };
    }

    /** Compiles a function such as intAsBlob or blob_as_int, which keeps the bytes, and refuses any other name. */
    private TypedTerm compileBlobConversion() {
        Matcher toBlob = TO_BLOB_PATTERN.matcher(name);
        boolean isToBlob = toBlob.matches();
        Matcher matcher = isToBlob ? toBlob : FROM_BLOB_PATTERN.matcher(name);
        NativeType type = NativeType.findByName(matcher.matches() ? matcher.group(1) : "")
                .filter(candidate -> candidate != NativeType.BLOB)
                .orElseThrow(() -> CqlException.unsupported("the function " + name));
        NativeType argumentType = isToBlob ? type : NativeType.BLOB;
        NativeType resultType = isToBlob ? NativeType.BLOB : type;
        checkArgumentCount(1);
        TypedTerm argument = compileArgument(0, argumentType);
        TermCompiler.checkAssignable(argument.type(), "the argument of " + name, argumentType);
        Term input = argument.term();
        Term term = attempt -> {
            byte[] value = input.evaluateArgument(attempt);
            return value == null ? null : resultType.validate(value);
        };
        return createResult(term, resultType);
    }

    private TypedTerm compileTimeUuidBound(LongFunction<byte[]> createBound) {
        checkArgumentCount(1);
        TypedTerm argument = compileArgument(0, NativeType.TIMESTAMP);
        TermCompiler.checkAssignable(argument.type(), "the argument of " + name, NativeType.TIMESTAMP);
        return createConversion(argument, value -> createBound.apply(Bytes.getLong(value, 0)), NativeType.TIMEUUID);
    }

    private TypedTerm createConversion(TypedTerm argument, UnaryOperator<byte[]> convert, NativeType resultType) {
        Term input = argument.term();
        Term term = attempt -> {
            byte[] value = input.evaluateArgument(attempt);
            return value == null || value.length == 0 ? null : convert.apply(value);
        };
        return createResult(term, resultType);
    }

    private TypedTerm compileCellProperty(CellProperty property) {
        checkArgumentCount(1);
        TypedTerm term = property.compile(name, terms.createRowCompiler().compileIfTyped(call.expression(0)));
        return new TypedTerm(terms.readFromRow(term.term()), term.type(), term.name());
    }
}
