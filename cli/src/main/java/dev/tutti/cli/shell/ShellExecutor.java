package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.cql.QueryTrace;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.CommandLines;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.TextTable;
import dev.tutti.cql.types.CqlType;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Runs CQL statements and the shell's own (CONSISTENCY, TRACING, COPY, HELP), and prints their results. */
final class ShellExecutor {
    static final int PAGE_ROW_COUNT = 100;

    private static final List<DefaultConsistencyLevel> CONSISTENCY_LEVELS = Arrays.stream(
                    DefaultConsistencyLevel.values())
            .filter(level -> level.name().matches("(LOCAL_)?(ONE|QUORUM|SERIAL)|EACH_QUORUM|TWO|THREE|ALL"))
            .toList();
    private static final Pattern DESCRIPTION = Pattern.compile("(?i)DESC(RIBE)?\\b");
    private static final Pattern SELECTION = Pattern.compile("(?i)SELECT\\b");
    private static final Pattern CHANGE = Pattern.compile("(?i)(ALTER|CREATE|DROP|GRANT|REVOKE|TRUNCATE)\\b");

    /** The driver discards the node's message for these errors. */
    private static final String UNRESPONSIVE_NODE_ADVICE =
            ". The change may need a node that does not answer; see tutti status.";

    private static final String ALL_NODES_ADVICE = UNRESPONSIVE_NODE_ADVICE
            + " Repeat it once the node is back, or see tutti remove-node and cql.allow_changes_with_silent_nodes";
    private static final String MAJORITY_ADVICE = UNRESPONSIVE_NODE_ADVICE
            + " A majority of the metadata acceptors must vote on it, so repeat it once they are back";

    private static final String HELP =
            """
            End a CQL statement with a semicolon. Tab completes keywords and names. The shell adds:
              CONSISTENCY [level]   show or set the consistency level
              TRACING [ON|OFF]      show or set whether each statement's trace is printed
              %s
                                    import or export CSV; the options are %s
              EXIT                  leave the shell""".formatted(CopyStatement.USAGE, String.join(", ", CopyStatement.OPTION_NAMES));

    private final ShellSession shell;
    private final PrintWriter output;
    private final PrintWriter errorOutput;
    private final BooleanSupplier nextPageConfirmation;
    private ConsistencyLevel consistency = ConsistencyLevel.QUORUM;
    private boolean isTracing;

    /** {@code nextPageConfirmation} is asked between the pages of a result whether to continue. */
    ShellExecutor(
            ShellSession shell, PrintWriter output, PrintWriter errorOutput, BooleanSupplier nextPageConfirmation) {
        this.shell = shell;
        this.output = output;
        this.errorOutput = errorOutput;
        this.nextPageConfirmation = nextPageConfirmation;
    }

    static boolean isExit(String statement) {
        return statement.equalsIgnoreCase("EXIT") || statement.equalsIgnoreCase("QUIT");
    }

    /** @throws CommandException if the statement fails */
    void runStatement(String statement) {
        String[] words = statement.split("\\s+", 2);
        try {
            switch (words[0].toUpperCase(Locale.ROOT)) {
                case "HELP", "?" -> output.println(HELP);
                case "CONSISTENCY" -> {
                    if (words.length > 1) {
                        consistency = parseConsistency(words[1]);
                    }
                    output.println("Consistency level is " + consistency.name() + ".");
                }
                case "TRACING" -> {
                    if (words.length > 1) {
                        isTracing = parseSwitch(words[1]);
                    }
                    output.println("Tracing is " + (isTracing ? "on." : "off."));
                }
                case "COPY" -> runCopy(CopyStatement.parse(statement, shell));
                default -> runQuery(statement);
            }
            // The next statement may delete what this one printed.
            CommandLines.checkOutput(output);
        } catch (DriverException | IOException e) {
            throw new CommandException(
                    Errors.describeError(e)
                            + (CHANGE.matcher(statement).lookingAt()
                                    ? findAdvice(e).orElse("")
                                    : ""),
                    e);
        } finally {
            output.flush();
        }
    }

    /** A change that needs every node reports the member count as required, and any other a majority of the acceptors. */
    private Optional<String> findAdvice(Throwable failure) {
        return switch (failure) {
            case AllNodesFailedException failures ->
                failures.getAllErrors().values().stream()
                        .flatMap(List::stream)
                        .flatMap(cause -> findAdvice(cause).stream())
                        .findFirst();
            case UnavailableException refusal
            when refusal.getRequired() < shell.countMembers() -> Optional.of(MAJORITY_ADVICE);
            case UnavailableException _, WriteTimeoutException _ -> Optional.of(ALL_NODES_ADVICE);
            default -> Optional.empty();
        };
    }

    private static ConsistencyLevel parseConsistency(String name) {
        return CONSISTENCY_LEVELS.stream()
                .filter(level -> level.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "unknown consistency level " + name + "; the levels are " + CONSISTENCY_LEVELS));
    }

    private static boolean parseSwitch(String word) {
        return switch (word.toUpperCase(Locale.ROOT)) {
            case "ON" -> true;
            case "OFF" -> false;
            default -> throw new CommandException("TRACING takes ON or OFF, not " + word);
        };
    }

    private void runCopy(CopyStatement copy) throws IOException {
        CqlSession session = shell.getSession();
        SchemaCheck.checkColumnsAreKnown(session, consistency, copy);
        if (copy.isImport()) {
            var writes = new PendingWrites(session, copy.file());
            try {
                long rowCount = new CsvImporter(session, consistency, copy, writes).importRows();
                errorOutput.println(
                        "Imported " + Quantities.formatCount(rowCount, "row") + " from " + copy.file() + ".");
            } finally {
                if (writes.hasAbandonedAttempt()) {
                    shell.resetConnections();
                }
            }
        } else {
            long rowCount = CsvExporter.exportRows(session, consistency, copy);
            errorOutput.println("Exported " + Quantities.formatCount(rowCount, "row") + " to " + copy.file() + ".");
            if (!copy.hasHeader() && !copy.hasColumnList()) {
                errorOutput.println("The columns are " + CopyStatement.joinNames(copy.columns()) + ".");
            }
        }
    }

    private void runQuery(String query) {
        boolean isDescription = DESCRIPTION.matcher(query).lookingAt();
        shell.reconnectAfterFailedRefresh();
        ResultSet result = shell.getSession()
                .execute(SimpleStatement.newInstance(query)
                        .setIdempotent(isDescription || SELECTION.matcher(query).lookingAt())
                        .setConsistencyLevel(consistency)
                        .setTracing(isTracing)
                        .setPageSize(PAGE_ROW_COUNT));
        shell.handleSuccess(query, result.getExecutionInfo());
        result.getExecutionInfo().getWarnings().forEach(warning -> errorOutput.println("Warning: " + warning));
        if (isDescription && result.getColumnDefinitions().contains("create_statement")) {
            result.forEach(row -> output.println(row.getString("create_statement") + System.lineSeparator()));
        } else if (result.getColumnDefinitions().size() > 0) {
            printRows(result);
        }
        result.getExecutionInfos().forEach(this::printTrace);
    }

    /** The statement's outcome stands even if its trace cannot be read. */
    private void printTrace(ExecutionInfo execution) {
        if (execution.getTracingId() == null) {
            return;
        }
        try {
            QueryTrace trace = execution.getQueryTrace();
            output.printf(
                    "Trace %s: %d microseconds on %s%n",
                    trace.getTracingId(),
                    trace.getDurationMicros(),
                    trace.getCoordinatorAddress().getHostString());
            var table = new TextTable(List.of("microseconds", "activity"));
            trace.getEvents()
                    .forEach(
                            event -> table.addRow(event.getSourceElapsedMicros(), String.valueOf(event.getActivity())));
            table.print(output);
        } catch (DriverException | IllegalStateException e) {
            errorOutput.println(
                    "Warning: cannot read trace " + execution.getTracingId() + ": " + Errors.describeError(e));
        }
    }

    /**
     * Prints one table per page, so that a result of any size needs constant memory. A schema change can give a page other
     * columns, which begin a new table.
     */
    private void printRows(ResultSet result) {
        var rows = result.iterator();
        long rowCount = 0;
        do {
            // This fetches the page of the next row, whose columns the result then has.
            var _ = rows.hasNext();
            List<String> headers = listNames(result.getColumnDefinitions());
            var table = new TextTable(headers);
            for (int index = 0;
                    index < PAGE_ROW_COUNT
                            && rows.hasNext()
                            && headers.equals(listNames(result.getColumnDefinitions()));
                    index++, rowCount++) {
                table.addRow(formatCells(rows.next()));
            }
            table.print(output);
            output.println();
            CommandLines.checkOutput(output);
        } while (rows.hasNext() && nextPageConfirmation.getAsBoolean());
        output.println("(" + Quantities.formatCount(rowCount, "row") + ")");
    }

    private static List<String> listNames(ColumnDefinitions columns) {
        var names = new ArrayList<String>();
        columns.forEach(column -> names.add(column.getName().asInternal()));
        return names;
    }

    private static Object[] formatCells(Row row) {
        List<CqlType> types = ColumnTypes.convertTypes(row.getColumnDefinitions());
        return IntStream.range(0, row.size())
                .mapToObj(column -> String.valueOf(ValueText.formatCell(row, column, types.get(column), false)))
                .toArray();
    }
}
