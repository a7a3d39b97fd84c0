package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import dev.tutti.core.data.Tokens;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlLexer;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.FunctionAtomContext;
import dev.tutti.cql.parser.CqlParser.FunctionNameContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Temporals;
import dev.tutti.cql.types.TimeUuids;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compiles one call of a built-in scalar function. */
final class FunctionCompiler {
    private static final Pattern TO_BLOB_PATTERN = Pattern.compile("([a-z]+)(?:asblob|_as_blob)");
    private static final Pattern FROM_BLOB_PATTERN = Pattern.compile("(?:blobas|blob_as_)([a-z]+)");

    private final TermCompiler terms;
    private final FunctionAtomContext call;
    private final String name;
    private final List<String> argumentNames = new ArrayList<>();

    FunctionCompiler(TermCompiler terms, FunctionAtomContext call) {
        this.terms = terms;
        this.call = call;
        FunctionNameContext function = call.functionName();
        name = function.TOKEN() == null ? Syntax.getName(function.name) : "token";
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
            case "writetime" -> compileCellProperty(NativeType.BIGINT, (cell, _) -> Values.ofLong(cell.timestamp()));
            case "ttl" -> compileCellProperty(NativeType.INT, FunctionCompiler::computeTtl);
            default -> compileBlobConversion();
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

    private static byte @Nullable [] evaluateArgument(Term argument, StatementAttempt attempt) {
        byte[] value = argument.evaluate(attempt);
        attempt.getBudget().addWork(value == null ? 0 : value.length);
        if (Wire.isUnset(value)) {
            throw CqlException.invalid("Invalid unset value for an argument of a function");
        }
        return value;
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
                byte[] value = evaluateArgument(arguments.get(index), attempt);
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
        ToLongFunction<byte[]> decodeMillis = switch (argument.type()) {
            case NativeType.TIMEUUID -> TimeUuids::getUnixMillis;
            case NativeType.DATE -> value -> Temporals.convertDateToMillis(Bytes.getInt(value, 0));
            default -> value -> Bytes.getLong(value, 0);
        };
        return createConversion(
                argument, value -> encodeInstant(decodeMillis.applyAsLong(value), resultType), resultType);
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
            byte[] value = evaluateArgument(input, attempt);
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
            byte[] value = evaluateArgument(input, attempt);
            return value == null || value.length == 0 ? null : convert.apply(value);
        };
        return createResult(term, resultType);
    }

    private interface CellProperty {
        byte @Nullable [] compute(AtomCursor cell, StatementAttempt attempt);
    }

    private static byte @Nullable [] computeTtl(AtomCursor cell, StatementAttempt attempt) {
        if (cell.kind() != AtomKind.EXPIRING) {
            return null;
        }
        long nowSeconds = attempt.requireCertainTime("compute a remaining TTL").getSeconds();
        return Values.ofInt((int) (cell.expirySeconds() - nowSeconds));
    }

    /** Compiles WRITETIME or TTL, which is a list with one item per element for a non-frozen collection. */
    private TypedTerm compileCellProperty(NativeType type, CellProperty property) {
        checkArgumentCount(1);
        TypedTerm argument = terms.compileIfTyped(call.expression(0));
        if (argument == null || !(argument.term() instanceof Term.ColumnValue(Column column))) {
            throw CqlException.syntax("The argument of " + name + " must be a column");
        }
        if (column.kind().isPrimaryKey()) {
            throw CqlException.invalid("Cannot use selection function " + name + " on PRIMARY KEY part " + column);
        }
        boolean isMultiCell = column.type().isMultiCell();
        Term term = attempt -> {
            RowView row = attempt.getShard().getRowView();
            attempt.getBudget().addWork(row.estimateSearchCost(column));
            var items = new ByteWriter().writeInt(0);
            int itemCount = 0;
            for (AtomCursor cell = row.openCells(column); row.nextCell(column); itemCount++) {
                byte[] value = property.compute(cell, attempt);
                if (!isMultiCell) {
                    return value;
                }
                Wire.writeBytes(items, value);
            }
            Bytes.putInt(items.array(), 0, itemCount);
            return itemCount == 0 ? null : items.toByteArray();
        };
        return new TypedTerm(term, isMultiCell ? CollectionType.listOf(type) : type, name + "(" + column.name() + ")");
    }
}
