package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import dev.tutti.cli.shell.PendingWrites.WriteException;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cql.protocol.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Runs one COPY FROM, and stops at the first row that is invalid or is not acknowledged. */
final class CsvImporter {
    /** A larger row may exceed the server's limit of a key, element or request, so later rows wait for its result. */
    private static final int MAX_PIPELINED_ROW_BYTES = Wire.MAX_SHORT_LENGTH;

    private final CqlSession session;
    private final ConsistencyLevel consistency;
    private final CopyStatement copy;
    private final PendingWrites pendingWrites;
    private final boolean hasCounters;

    CsvImporter(CqlSession session, ConsistencyLevel consistency, CopyStatement copy, PendingWrites pendingWrites) {
        this.session = session;
        this.consistency = consistency;
        this.copy = copy;
        this.pendingWrites = pendingWrites;
        hasCounters = copy.table().getColumns().values().stream().anyMatch(CsvImporter::isCounter);
    }

    /** Returns the number of rows written. */
    long importRows() throws IOException {
        try {
            if (!DialectInference.readsFile(copy) || Files.isRegularFile(copy.file())) {
                return importFile(copy.file());
            }
            // A pipe can be read only once, and the inference of the dialect reads it first.
            Path spoolFile = Files.createTempFile("tutti-import", ".csv");
            try (OutputStream spool = Files.newOutputStream(spoolFile)) {
                Files.copy(copy.file(), spool);
                return importFile(spoolFile);
            } finally {
                Files.delete(spoolFile);
            }
        } catch (WriteException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    private long importFile(Path file) throws IOException, WriteException {
        CopyStatement resolved = DialectInference.resolveStatement(copy, file);
        var progress = ProgressBars.createByteBuilder("Importing", Files.size(file));
        try (InputStream input = ProgressBar.wrap(Files.newInputStream(file), progress)) {
            writeRows(new CsvRowReader(resolved, resolved.dialect().orElseThrow(), input));
        } catch (IOException | UncheckedIOException e) {
            boolean undecodable =
                    e instanceof CharacterCodingException || e.getCause() instanceof CharacterCodingException;
            throw createError(
                    copy.file()
                            + (undecodable
                                    ? " is not " + copy.encoding() + " text. Name its encoding, such as"
                                            + " WITH ENCODING = 'windows-1252' or 'UTF-16'"
                                    : ", " + e.getMessage()),
                    e);
        } catch (CommandException | DriverException e) {
            throw createError(Errors.describeError(e), e);
        }
        return pendingWrites.awaitAllWrites();
    }

    private void writeRows(CsvRowReader reader) throws IOException, WriteException {
        List<ColumnMetadata> columns = reader.getColumns();
        // An UPDATE binds its counters before its key.
        List<Integer> allIndexes = IntStream.range(0, columns.size())
                .boxed()
                .sorted(Comparator.comparing(index -> !isCounter(columns.get(index))))
                .toList();
        List<Integer> partitionIndexes = allIndexes.stream()
                .filter(index -> reader.isPartitionLevel(columns.get(index)))
                .toList();
        var inserts = new HashMap<List<Integer>, PreparedStatement>();
        List<Integer> keyIndexes = partitionIndexes.stream()
                .filter(index -> !columns.get(index).isStatic())
                .toList();
        var staticCounters = new StaticCounterFilter();
        for (var row = reader.readRow(); row.isPresent(); row = reader.readRow()) {
            List<@Nullable ByteBuffer> values = row.get();
            List<Integer> indexes = reader.isStaticOnly(values) ? partitionIndexes : allIndexes;
            PreparedStatement insert = inserts.computeIfAbsent(
                    indexes,
                    _ -> prepareInsert(indexes.stream().map(columns::get).toList()));
            BoundStatementBuilder statement = insert.boundStatementBuilder().setConsistencyLevel(consistency);
            long byteCount = 0;
            for (int index = 0; index < indexes.size(); index++) {
                // Null values stay unset, so that they write no tombstones.
                int columnIndex = indexes.get(index);
                ByteBuffer value = values.get(columnIndex);
                boolean isStaticCounter =
                        hasCounters && columns.get(columnIndex).isStatic();
                if (value != null
                        && (!isStaticCounter
                                || staticCounters.tryAddCounter(selectValues(values, keyIndexes), columnIndex))) {
                    statement = statement.setBytesUnsafe(index, value);
                    byteCount += Integer.BYTES + value.remaining();
                }
            }
            if (hasCounters) {
                pendingWrites.sendIncrement(reader.getLineNumber(), statement.build());
            } else {
                pendingWrites.sendWrite(reader.getLineNumber(), statement.build());
            }
            if (byteCount > MAX_PIPELINED_ROW_BYTES) {
                pendingWrites.awaitAllWrites();
            }
        }
    }

    private static List<ByteBuffer> selectValues(List<@Nullable ByteBuffer> values, List<Integer> keyIndexes) {
        return keyIndexes.stream()
                .map(index -> Objects.requireNonNull(values.get(index)))
                .toList();
    }

    private PreparedStatement prepareInsert(List<ColumnMetadata> columns) {
        // The driver caches statements by their text, with the types that the table had at the time.
        String text =
                (hasCounters ? formatUpdate(columns) : formatInsert(columns)) + " /* " + UUID.randomUUID() + " */";
        PreparedStatement insert = Retries.executeWithRetries(() -> session.prepare(text));
        for (int index = 0; index < columns.size(); index++) {
            ColumnMetadata column = columns.get(index);
            if (!insert.getVariableDefinitions().get(index).getType().equals(column.getType())) {
                throw new CommandException("the type of column " + column.getName() + " changed during the import");
            }
        }
        return insert;
    }

    private String formatInsert(List<ColumnMetadata> columns) {
        return "INSERT INTO %s (%s) VALUES (%s) USING TIMESTAMP ?"
                .formatted(
                        copy.getQualifiedTableName(),
                        CopyStatement.joinNames(columns),
                        String.join(", ", Collections.nCopies(columns.size(), "?")));
    }

    private String formatUpdate(List<ColumnMetadata> columns) {
        Map<Boolean, List<String>> namesByIsCounter = columns.stream()
                .collect(Collectors.partitioningBy(
                        CsvImporter::isCounter,
                        Collectors.mapping(column -> column.getName().asCql(false), Collectors.toList())));
        List<String> counters = namesByIsCounter.getOrDefault(true, List.of());
        if (counters.isEmpty()) {
            throw new CommandException(
                    "an import into " + copy.getQualifiedTableName() + " needs one of its counter columns");
        }
        return "UPDATE %s SET %s WHERE %s = ?"
                .formatted(
                        copy.getQualifiedTableName(),
                        counters.stream().map(name -> name + " += ?").collect(Collectors.joining(", ")),
                        String.join(" = ? AND ", namesByIsCounter.getOrDefault(false, List.of())));
    }

    private static boolean isCounter(ColumnMetadata column) {
        return column.getType().equals(DataTypes.COUNTER);
    }

    private CommandException createError(String message, Exception cause) throws WriteException {
        return new CommandException(
                message + ". Imported " + Quantities.formatCount(pendingWrites.awaitAllWrites(), "earlier row"), cause);
    }
}
