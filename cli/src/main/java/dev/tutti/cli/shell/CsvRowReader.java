package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.ByteOrderMark;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file as the stored values of a table's columns. Blank rows are skipped. */
final class CsvRowReader {
    private static final int MAX_HEADER_LENGTH = 1 << 20;

    private final CopyStatement copy;
    private final CsvDialect dialect;
    private final DsbulkValues dsbulkValues;
    private final CsvRecords records;
    private final List<ColumnMetadata> columns;
    private final List<CqlType> types;
    private final List<ColumnMetadata> primaryKey;
    private long lineNumber;

    /** The caller closes {@code input}. */
    CsvRowReader(CopyStatement copy, CsvDialect dialect, InputStream input) throws IOException {
        this.dialect = dialect;
        this.dsbulkValues = new DsbulkValues(dialect);
        this.copy = copy;
        var text =
                new BufferedReader(new InputStreamReader(input, copy.encoding().newDecoder()));
        text.mark(1);
        if (text.read() != ByteOrderMark.UTF_BOM) {
            text.reset();
        }
        for (int index = 0; index < copy.skippedLineCount(); index++) {
            text.readLine();
        }
        String delimiter = copy.hasHeader() ? inferDelimiter(text) : ",";
        records = CsvRecords.openRecords(text, copy.delimiter().orElse(delimiter), dialect);
        columns = copy.hasHeader() ? readHeader() : copy.columns();
        types = columns.stream()
                .map(column -> ColumnTypes.convertType(column.getType()))
                .toList();
        primaryKey = copy.table().getPrimaryKey();
        for (ColumnMetadata keyColumn : copy.table().getPartitionKey()) {
            if (!columns.contains(keyColumn)) {
                throw createError("the partition key column " + keyColumn.getName() + " is missing");
            }
        }
    }

    /** Returns the columns in the file's order. */
    List<ColumnMetadata> getColumns() {
        return columns;
    }

    /** Returns the line on which the row last read starts. */
    long getLineNumber() {
        return lineNumber;
    }

    /** Returns one value per column, with a valid key, or empty at the end of the file. */
    Optional<List<@Nullable ByteBuffer>> readRow() throws IOException {
        return readFields().map(this::parseFields);
    }

    /** Returns one unparsed field per column, or empty at the end of the file. */
    Optional<List<@Nullable String>> readFields() throws IOException {
        return readRecord(columns.size()).map(fields -> {
            if (fields.size() < columns.size()
                    || !fields.stream().skip(columns.size()).allMatch(CsvRowReader::isBlank)) {
                throw createError("expected " + columns.size() + " fields, but found " + fields.size());
            }
            return fields.subList(0, columns.size());
        });
    }

    /** Formats a result of {@link #readRow} or {@link #readFields} for a message. */
    String formatRow(List<?> row) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> row.get(index) instanceof ByteBuffer value
                        ? ValueText.formatValue(types.get(index), Bytes.getArray(value), true)
                        : String.valueOf(row.get(index)))
                .toList()
                .toString();
    }

    boolean isPartitionLevel(ColumnMetadata column) {
        return column.isStatic() || copy.table().getPartitionKey().contains(column);
    }

    /** A partition without rows is exported as one line with only its key and its static columns. */
    boolean isStaticOnly(List<@Nullable ByteBuffer> values) {
        return columns.stream().anyMatch(ColumnMetadata::isStatic)
                && IntStream.range(0, columns.size())
                        .allMatch(index -> mayBeNull(index, values.get(index)) || isPartitionLevel(columns.get(index)));
    }

    /** DSBulk writes a null collection as an empty one, which holds only its entry count. */
    private boolean mayBeNull(int index, @Nullable ByteBuffer value) {
        return value == null
                || (dialect.isDsbulk()
                        && types.get(index) instanceof CollectionType
                        && value.remaining() == Integer.BYTES
                        && !primaryKey.contains(columns.get(index)));
    }

    private List<@Nullable ByteBuffer> parseFields(List<@Nullable String> fields) {
        var values = new ArrayList<@Nullable ByteBuffer>();
        for (String field : fields) {
            byte[] value = parseField(values.size(), field);
            values.add(value == null ? null : ByteBuffer.wrap(value));
        }
        checkKey(values);
        return values;
    }

    private byte @Nullable [] parseField(int index, @Nullable String field) {
        if (field == null) {
            return null;
        }
        CqlType type = types.get(index);
        try {
            byte[] value = dialect.isDsbulk()
                    ? dsbulkValues.parseValue(type, field)
                    : ValueText.parseValue(
                            type, dialect == CsvDialect.TUTTI ? FormulaEscaping.unescapeText(field) : field, dialect);
            if (value != null && copy.table().getClusteringColumns().containsKey(columns.get(index))) {
                // The server refuses a clustering value that exceeds a limit of this encoding.
                type.toOrderedBytes(value);
            }
            return value;
        } catch (IllegalArgumentException | CqlException e) {
            throw createError("column " + columns.get(index).getName() + ": " + e.getMessage());
        }
    }

    /** The server's refusal of a key would arrive only after later rows were sent. */
    private void checkKey(List<@Nullable ByteBuffer> values) {
        List<ColumnMetadata> partitionKey = copy.table().getPartitionKey();
        for (ColumnMetadata column : isStaticOnly(values) ? partitionKey : primaryKey) {
            int index = columns.indexOf(column);
            ByteBuffer value = index < 0 ? null : values.get(index);
            if (value == null) {
                throw createError("the key column " + column.getName() + " has no value");
            } else if (!value.hasRemaining() && partitionKey.equals(List.of(column))) {
                throw createError("the partition key column " + column.getName() + " is empty");
            }
        }
    }

    /** Skips blank records, except one of {@code columnCount} fields whose blank fields are a partition key. */
    private Optional<List<@Nullable String>> readRecord(int columnCount) throws IOException {
        while (true) {
            lineNumber = copy.skippedLineCount() + records.getLineCount() + 1;
            Optional<List<@Nullable String>> fields;
            try {
                fields = records.readRecord();
            } catch (IOException e) {
                throw new IOException("line " + lineNumber + ": " + e.getMessage(), e.getCause());
            }
            if (fields.isEmpty()
                    || !fields.get().stream().allMatch(CsvRowReader::isBlank)
                    || (fields.get().size() == columnCount && hasPartitionKey(fields.get()))) {
                return fields;
            }
        }
    }

    private boolean hasPartitionKey(List<@Nullable String> fields) {
        List<ColumnMetadata> partitionKey = copy.table().getPartitionKey();
        return partitionKey.stream().map(columns::indexOf).allMatch(index -> {
            byte[] value = parseField(index, fields.get(index));
            return value != null && (value.length > 0 || partitionKey.size() > 1);
        });
    }

    /** A wrong guess cannot misread the file, because the header's fields must then be column names. */
    private static String inferDelimiter(BufferedReader text) throws IOException {
        text.mark(MAX_HEADER_LENGTH);
        String header = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
        text.reset();
        return Stream.of(",", ";", "\t", "|")
                .max(Comparator.comparingLong(delimiter ->
                        header.chars().filter(c -> c == delimiter.charAt(0)).count()))
                .orElseThrow();
    }

    private List<ColumnMetadata> readHeader() throws IOException {
        List<@Nullable String> names =
                readRecord(0).orElseThrow(() -> createError("expected a header, but the file is empty"));
        while (isBlank(names.getLast())) {
            names.removeLast();
        }
        List<ColumnMetadata> header = names.stream()
                .map(name -> findColumn(FormulaEscaping.unescapeText(Objects.requireNonNullElse(name, ""))))
                .toList();
        if (new HashSet<>(header).size() < header.size()) {
            throw createError("the header repeats a column: " + names);
        }
        return header;
    }

    /** Prefers the exact name, and otherwise ignores case and surrounding white space. */
    private ColumnMetadata findColumn(String name) {
        List<ColumnMetadata> matches = Stream.<Predicate<String>>of(
                        name::equals, name.strip()::equals, name.strip()::equalsIgnoreCase)
                .map(isMatch -> copy.columns().stream()
                        .filter(column -> isMatch.test(column.getName().asInternal()))
                        .toList())
                .filter(candidates -> !candidates.isEmpty())
                .findFirst()
                .orElseThrow(() -> createError("the header's field '" + name + "' is none of the columns "
                        + CopyStatement.joinNames(copy.columns())
                        + ". Add WITH HEADER = false if the file has no header,"
                        + " or WITH SKIPROWS = n if n lines precede it"));
        if (matches.size() > 1) {
            throw createError("the header's field '" + name + "' can be any of " + CopyStatement.joinNames(matches));
        }
        return matches.getFirst();
    }

    private static boolean isBlank(@Nullable String field) {
        return field == null || field.isBlank();
    }

    private CommandException createError(String message) {
        return new CommandException(copy.file() + ", line " + lineNumber + ": " + message);
    }
}
