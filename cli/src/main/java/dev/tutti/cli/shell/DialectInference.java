package dev.tutti.cli.shell;

import static dev.tutti.cli.shell.CsvDialect.CQLSH;
import static dev.tutti.cli.shell.CsvDialect.CQLSH_LEGACY;
import static dev.tutti.cli.shell.CsvDialect.DSBULK;
import static dev.tutti.cli.shell.CsvDialect.DSBULK_BASE64;
import static dev.tutti.cli.shell.CsvDialect.DSBULK_HEX;
import static dev.tutti.cli.shell.CsvDialect.RFC4180;
import static dev.tutti.cli.shell.CsvDialect.TUTTI;

import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.NativeType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the dialect of a file before any of its rows is written. The file is read in every dialect that can have
 * produced it, and is refused if those that read furthest disagree about a value.
 */
final class DialectInference {
    private static final int PREFIX_LENGTH = 1 << 20;

    private final CopyStatement copy;
    private final Path file;

    /** @param validRowCount the number of rows before the first error, or the greatest value if there is none */
    private record Reading(CsvDialect dialect, long validRowCount) {}

    private record Difference(long lineNumber, String message) {}

    /** Reads a row either as values or as unparsed fields. */
    private interface RowSource {
        Optional<? extends List<?>> readRow(CsvRowReader reader) throws IOException;
    }

    private DialectInference(CopyStatement copy, Path file) {
        this.copy = copy;
        this.file = file;
    }

    /** Returns false if {@code copy} names all rules of its file. */
    static boolean readsFile(CopyStatement copy) {
        return copy.dialect().isEmpty()
                || (copy.dialect().get() == DSBULK
                        && copy.columns().stream()
                                .anyMatch(column -> ColumnTypes.convertType(column.getType())
                                        .contains(NativeType.BLOB)));
    }

    /**
     * Returns {@code copy} with the dialect and the column order of its file.
     *
     * @param file has the content of {@code copy.file()}, and is a regular file if {@link #readsFile} holds
     */
    static CopyStatement resolveStatement(CopyStatement copy, Path file) throws IOException {
        List<CsvDialect> candidates = listCandidates(copy, file);
        List<ColumnMetadata> columns =
                copy.hasHeader() || copy.hasColumnList() ? copy.columns() : ColumnOrder.inferColumns(copy, candidates);
        List<CsvDialect> distinct = candidates.contains(RFC4180) && candidates.size() > 1
                ? DialectTraits.scanFile(copy, file).removeRedundantDialects(candidates)
                : candidates;
        CsvDialect dialect = distinct.size() == 1
                ? distinct.getFirst()
                : new DialectInference(copy.withLayout(columns, copy.dialect()), file).chooseDialect(distinct);
        return copy.withLayout(columns, Optional.of(dialect));
    }

    private CsvDialect chooseDialect(List<CsvDialect> candidates) {
        List<Reading> readings = candidates.parallelStream()
                .map(dialect -> readFile(dialect, CsvRowReader::readRow))
                .toList();
        long validRowCount =
                Collections.max(readings.stream().map(Reading::validRowCount).toList());
        List<CsvDialect> best = readings.stream()
                .filter(reading -> reading.validRowCount() == validRowCount)
                .map(Reading::dialect)
                .toList();
        CsvDialect chosen = best.getFirst();
        Optional<Difference> difference = best.subList(1, best.size()).parallelStream()
                .flatMap(other -> findDifference(chosen, other, validRowCount, CsvRowReader::readRow).stream())
                .min(Comparator.comparingLong(Difference::lineNumber));
        // Any program writes RFC 4180, so values in the style of another dialect do not prove that dialect's escapes.
        if (difference.isEmpty()
                && chosen != RFC4180
                && candidates.contains(RFC4180)
                && readFile(RFC4180, CsvRowReader::readFields).validRowCount() >= validRowCount) {
            difference = findDifference(RFC4180, chosen, validRowCount, CsvRowReader::readFields);
        }
        if (difference.isPresent()) {
            throw new CommandException(difference.get().message());
        }
        return chosen;
    }

    private static List<CsvDialect> listCandidates(CopyStatement copy, Path file) throws IOException {
        if (copy.dialect().isPresent()) {
            return readsFile(copy)
                    ? List.of(DSBULK_BASE64, DSBULK_HEX)
                    : List.of(copy.dialect().get());
        }
        String prefix;
        try (InputStream input = Files.newInputStream(file)) {
            prefix = skipLines(new String(input.readNBytes(PREFIX_LENGTH), copy.encoding()), copy.skippedLineCount());
        }
        if (copy.escapesFormulas().orElseGet(() -> isMarkedExport(copy, prefix))) {
            return List.of(TUTTI);
        }
        // Neither cqlsh nor DSBulk quotes a column name. An export that another program saved again may have any
        // quoting.
        boolean hasQuotedHeader = copy.hasHeader() && prefix.startsWith("\"");
        return Stream.of(RFC4180, TUTTI, CQLSH, CQLSH_LEGACY, DSBULK)
                .filter(dialect -> dialect != TUTTI || copy.escapesFormulas().isEmpty())
                .filter(dialect -> !hasQuotedHeader || !dialect.escapesWithBackslash())
                .toList();
    }

    private static String skipLines(String text, int lineCount) {
        String[] parts = text.split("\r\n?|\n", lineCount + 1);
        return parts.length == lineCount + 1 ? parts[lineCount] : "";
    }

    /**
     * {@link CsvExporter} quotes every field but null, and marks a file with escaped formulas by ending its first record
     * in LF and the others in CRLF.
     */
    private static boolean isMarkedExport(CopyStatement copy, String prefix) {
        String delimiter = copy.delimiter().map(Pattern::quote).orElse("[,;\t|]");
        String record = "(?:%1$s)*+\"[^\"]*+\"(?:%1$s|\"[^\"]*+\")*+".formatted(delimiter);
        return Pattern.compile(record + "\n" + record + "\r\n").matcher(prefix).lookingAt();
    }

    private Reading readFile(CsvDialect dialect, RowSource source) {
        long rowCount = 0;
        try (InputStream input = Files.newInputStream(file)) {
            var reader = new CsvRowReader(copy, dialect, input);
            while (source.readRow(reader).isPresent()) {
                rowCount++;
            }
            return new Reading(dialect, Long.MAX_VALUE);
        } catch (IOException | UncheckedIOException | CommandException _) {
            // The import meets the same error if it uses this dialect, and reports it.
            return new Reading(dialect, rowCount);
        }
    }

    private Optional<Difference> findDifference(CsvDialect first, CsvDialect second, long rowCount, RowSource source) {
        if (rowCount == 0) {
            return Optional.empty();
        }
        try (InputStream firstInput = Files.newInputStream(file);
                InputStream secondInput = Files.newInputStream(file)) {
            var firstReader = new CsvRowReader(copy, first, firstInput);
            var secondReader = new CsvRowReader(copy, second, secondInput);
            for (long index = 0; index < rowCount; index++) {
                var firstRow = source.readRow(firstReader);
                var secondRow = source.readRow(secondReader);
                if (!firstRow.equals(secondRow)) {
                    String message = "%s, line %d is ambiguous: it is %s, but %s."
                            .formatted(
                                    copy.file(),
                                    firstReader.getLineNumber(),
                                    describeReading(firstReader, firstRow, first),
                                    describeReading(secondReader, secondRow, second));
                    return Optional.of(new Difference(
                            firstReader.getLineNumber(),
                            message + " Name the dialect of the program that first wrote the file"));
                } else if (firstRow.isEmpty()) {
                    break;
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new CommandException(copy.file() + ": " + e.getMessage(), e);
        }
    }

    private static String describeReading(CsvRowReader reader, Optional<? extends List<?>> row, CsvDialect dialect) {
        return CqlException.abbreviate(row.map(reader::formatRow).orElse("[]")) + " WITH DIALECT = '"
                + dialect.getName() + "'";
    }
}
