package dev.tutti.cql.term;

import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.JsonDecoder;
import dev.tutti.cql.types.JsonEncoder;
import dev.tutti.cql.types.NativeType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Converts between values and JSON text within the statement's {@link EvaluationBudget}. */
public final class JsonTerms {
    /** The name of the column of SELECT JSON, and of the variable of INSERT JSON. */
    public static final String COLUMN_NAME = "[json]";

    /** Holds the memory of one conversion in the budget until it is closed. */
    private static final class Conversion implements AutoCloseable {
        private final EvaluationBudget budget;
        private long heldBytes;

        Conversion(StatementAttempt attempt) {
            budget = attempt.getBudget();
        }

        JsonEncoder createEncoder() {
            return new JsonEncoder(this::holdText, budget::addWork, budget::addSchemaInput);
        }

        JsonDecoder createDecoder() {
            return new JsonDecoder(this::holdBytes, budget::addWork);
        }

        private void holdText(long byteCount) {
            budget.addJsonText(byteCount);
            holdBytes(byteCount);
        }

        private void holdBytes(long byteCount) {
            heldBytes += byteCount;
            budget.holdBytes(byteCount);
            budget.addWork(byteCount);
        }

        @Override
        public void close() {
            budget.releaseBytes(heldBytes);
        }
    }

    private JsonTerms() {}

    static Term createToJson(Term argument, CqlType type) {
        // As in Cassandra, a function takes a scalar of length zero for null, unless that is a text or a blob.
        boolean isEmptyNull = type instanceof NativeType
                && type != NativeType.ASCII
                && type != NativeType.TEXT
                && type != NativeType.BLOB;
        return attempt -> {
            try (var conversion = new Conversion(attempt)) {
                byte[] value = argument.evaluateArgument(attempt);
                return conversion
                        .createEncoder()
                        .encodeValue(type, isEmptyNull && value != null && value.length == 0 ? null : value);
            }
        };
    }

    static Term createFromJson(Term argument, CqlType type) {
        return attempt -> {
            byte[] json = argument.evaluateArgument(attempt);
            try (var conversion = new Conversion(attempt)) {
                return json == null ? null : conversion.createDecoder().decodeValue(type, json);
            } catch (CqlException exception) {
                throw CqlException.functionFailure("from_json", "text", String.valueOf(exception.getMessage()));
            }
        };
    }

    /** Returns the term of SELECT JSON: an object with one member per selector. */
    public static Term createRowEncoder(List<TypedTerm> selectors) {
        List<String> names = selectors.stream().map(TypedTerm::name).toList();
        List<CqlType> types = selectors.stream().map(TypedTerm::type).toList();
        return attempt -> {
            try (var conversion = new Conversion(attempt)) {
                return conversion
                        .createEncoder()
                        .encodeRow(
                                names,
                                types,
                                index -> selectors.get(index).term().evaluateArgument(attempt));
            }
        };
    }

    /**
     * Returns the step of INSERT JSON that decodes json to a {@link Term.DerivedValue} per column id.
     *
     * @param isDefaultUnset whether an omitted column is unset instead of null
     */
    public static Consumer<StatementAttempt> createRowDecoder(Table table, Term json, boolean isDefaultUnset) {
        List<Column> columns = table.getColumns();
        var typesById = new ArrayList<>(
                Collections.nCopies(table.getColumnIdLimit(), columns.getFirst().type()));
        columns.forEach(column -> typesById.set(column.id(), column.type()));
        return attempt -> {
            var values = new byte[typesById.size()][];
            if (isDefaultUnset) {
                Arrays.fill(values, Wire.getUnsetValue());
            }
            attempt.getBudget().addWork(values.length);
            try (var conversion = new Conversion(attempt)) {
                byte[] text = json.evaluateRequired(attempt, "INSERT JSON");
                conversion
                        .createDecoder()
                        .decodeRow(text, name -> table.requireColumn(name).id(), typesById, values);
                attempt.reserveBytes(conversion.heldBytes);
            }
            attempt.setDerivedValues(values);
        };
    }
}
