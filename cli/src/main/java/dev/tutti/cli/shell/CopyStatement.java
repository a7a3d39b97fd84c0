package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cql.parser.Syntax;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/**
 * The shell's COPY statement, resolved against the schema.
 *
 * @param columns the listed columns, or all of the table's in the order of cqlsh
 * @param delimiter empty to infer it from the header on import, and otherwise to use a comma
 * @param escapesFormulas empty to escape them on export, and to infer it on import
 * @param dialect empty to infer it; for imports only
 */
record CopyStatement(
        TableMetadata table,
        List<ColumnMetadata> columns,
        boolean hasColumnList,
        boolean isImport,
        Path file,
        Optional<String> delimiter,
        boolean hasHeader,
        int skippedLineCount,
        Charset encoding,
        Optional<Boolean> escapesFormulas,
        Optional<CsvDialect> dialect) {

    static final String USAGE = "COPY [keyspace.]table [(column, ...)] FROM|TO 'file' [WITH option = value [AND ...]]";
    static final List<String> OPTION_NAMES =
            List.of("HEADER", "DELIMITER", "ENCODING", "SKIPROWS", "ESCAPEFORMULAS", "DIALECT");

    private static final String NAME = "\\w+|\"(?:[^\"]|\"\")+\"";
    private static final String STRING = "'(?:[^']|'')*'";
    private static final Pattern STATEMENT = Pattern.compile(
            "COPY\\s+(?:(?<keyspace>" + NAME + ")\\.)?(?<table>" + NAME + ")\\s*"
                    + "(?:\\(\\s*(?<columns>(?:" + NAME + ")(?:\\s*,\\s*(?:" + NAME + "))*+)\\s*\\))?"
                    + "\\s*(?<direction>FROM|TO)\\s*(?<file>" + STRING + ")(?:\\s*WITH\\s(?<options>.+))?",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final Pattern OPTION = Pattern.compile(
            "\\s*(?<name>\\w+)\\s*=\\s*(?<value>\\w+|" + STRING + ")\\s*(?:AND\\s|$)", Pattern.CASE_INSENSITIVE);

    static CopyStatement parse(String text, ShellSession shell) {
        Matcher matcher = STATEMENT.matcher(text);
        if (!matcher.matches()) {
            throw new CommandException("expected " + USAGE);
        }
        TableMetadata table = findTable(shell, Optional.ofNullable(matcher.group("keyspace")), matcher.group("table"));
        Map<String, String> options =
                parseOptions(Optional.ofNullable(matcher.group("options")).orElse(""));
        boolean isImport = matcher.group("direction").equalsIgnoreCase("FROM");
        if (options.containsKey("DIALECT") && (!isImport || options.containsKey("ESCAPEFORMULAS"))) {
            throw new CommandException("DIALECT applies only to COPY FROM, and not together with ESCAPEFORMULAS");
        }
        try {
            return new CopyStatement(
                    table,
                    matcher.group("columns") == null
                            ? ColumnOrder.BY_NAME.listColumns(table)
                            : findColumns(table, matcher.group("columns")),
                    matcher.group("columns") != null,
                    isImport,
                    Path.of(unquote(matcher.group("file"))),
                    Optional.ofNullable(options.get("DELIMITER")).map(CopyStatement::parseDelimiter),
                    parseFlag(options, "HEADER").orElse(true),
                    Integer.parseUnsignedInt(options.getOrDefault("SKIPROWS", "0")),
                    Charset.forName(options.getOrDefault("ENCODING", "UTF-8")),
                    parseFlag(options, "ESCAPEFORMULAS"),
                    Optional.ofNullable(options.get("DIALECT")).map(CsvDialect::parseName));
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid COPY options " + options + ": " + e, e);
        }
    }

    CopyStatement withLayout(List<ColumnMetadata> fileColumns, Optional<CsvDialect> fileDialect) {
        return new CopyStatement(
                table,
                fileColumns,
                hasColumnList,
                isImport,
                file,
                delimiter,
                hasHeader,
                skippedLineCount,
                encoding,
                escapesFormulas,
                fileDialect);
    }

    private static String parseDelimiter(String option) {
        String delimiter = option.translateEscapes();
        if (!delimiter.matches("[^\"\r\n]+")) {
            throw new CommandException("DELIMITER must not be empty, or contain a quote or a line break");
        }
        return delimiter;
    }

    /** In this format an unquoted empty field is null, and a quoted one is the empty string. */
    static CSVFormat createFormat(String delimiter) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
    }

    static String joinNames(List<ColumnMetadata> columns) {
        return columns.stream().map(column -> formatName(column.getName())).collect(Collectors.joining(", "));
    }

    /** The driver's own quoting omits the reserved words that are constants, such as true. */
    static String formatName(CqlIdentifier name) {
        return Syntax.formatName(name.asInternal());
    }

    String getQualifiedTableName() {
        return formatName(table.getKeyspace()) + "." + formatName(table.getName());
    }

    private static TableMetadata findTable(ShellSession shell, Optional<String> keyspaceName, String tableName) {
        CqlIdentifier keyspace = keyspaceName
                .map(CopyStatement::parseName)
                .or(shell.getSession()::getKeyspace)
                .orElseThrow(() -> new CommandException("no keyspace is in use; write keyspace." + tableName));
        // The event of another client's schema change may be late or lost, and an export would omit a new column.
        return shell.refreshSchema()
                .getKeyspace(keyspace)
                .flatMap(metadata -> metadata.getTable(parseName(tableName)))
                .orElseThrow(() -> new CommandException("table " + keyspace + "." + tableName + " does not exist"));
    }

    private static List<ColumnMetadata> findColumns(TableMetadata table, String names) {
        return Pattern.compile(NAME)
                .matcher(names)
                .results()
                .map(name -> table.getColumn(parseName(name.group()))
                        .orElseThrow(() ->
                                new CommandException("table " + table.getName() + " has no column " + name.group())))
                .toList();
    }

    static CqlIdentifier parseName(String name) {
        return name.startsWith("\"")
                ? CqlIdentifier.fromCql(name)
                : CqlIdentifier.fromInternal(name.toLowerCase(Locale.ROOT));
    }

    private static Map<String, String> parseOptions(String text) {
        var options = new HashMap<String, String>();
        Matcher matcher = OPTION.matcher(text);
        for (int offset = 0; offset < text.length(); offset = matcher.end()) {
            if (!matcher.region(offset, text.length()).lookingAt()) {
                throw new CommandException("expected option = value at '" + text.substring(offset) + "'");
            }
            String name = matcher.group("name").toUpperCase(Locale.ROOT);
            if (!OPTION_NAMES.contains(name)) {
                throw new CommandException("unknown COPY option " + name + "; the options are " + OPTION_NAMES);
            }
            if (options.put(name, unquote(matcher.group("value"))) != null) {
                throw new CommandException("the COPY option " + name + " is repeated");
            }
        }
        return options;
    }

    private static Optional<Boolean> parseFlag(Map<String, String> options, String name) {
        String value = options.get(name);
        if (value == null) {
            return Optional.empty();
        }
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw new CommandException(name + " must be true or false, not " + value);
        }
        return Optional.of(Boolean.parseBoolean(value));
    }

    private static String unquote(String value) {
        return value.startsWith("'") ? value.substring(1, value.length() - 1).replace("''", "'") : value;
    }
}
