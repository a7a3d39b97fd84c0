package dev.tutti.cli.shell;

import dev.tutti.cli.support.Errors;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;

/** Reads statements from a terminal, with line editing, history and completion. */
final class InteractiveShell {
    private static final Pattern SINGLE_LINE_STATEMENT =
            Pattern.compile("(?i)\\s*(EXIT|QUIT|HELP|\\?|(CONSISTENCY|TRACING)(\\s+\\w+)?)\\s*");
    private static final Pattern SECRET = Pattern.compile("(?i)\\bPASSWORD\\b");

    private final ShellSession session;
    private final Terminal terminal;
    private final LineReader reader;
    private final ShellExecutor runner;

    InteractiveShell(ShellSession session, Terminal terminal, Path historyFile) {
        this.session = session;
        this.terminal = terminal;
        reader = LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new StatementParser())
                .completer((lineReader, line, candidates) ->
                        new CqlCompleter(session.getLastSession()).complete(lineReader, line, candidates))
                .history(new SecretFreeHistory())
                .variable(LineReader.HISTORY_FILE, historyFile)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P . ")
                .option(LineReader.Option.CASE_INSENSITIVE, true)
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.INSERT_TAB, false)
                .build();
        runner = new ShellExecutor(session, terminal.writer(), terminal.writer(), this::confirmNextPage);
    }

    /** Returns at EXIT or the end of the input. Ctrl-C discards the line being edited. */
    void run() {
        terminal.writer()
                .println("Connected to cluster '"
                        + session.getLastSession()
                                .getMetadata()
                                .getClusterName()
                                .orElse("")
                        + "' at consistency level QUORUM. Type HELP for help.");
        while (true) {
            try {
                for (Script.Statement statement :
                        Script.parseDecoded(reader.readLine(createPrompt())).statements()) {
                    if (ShellExecutor.isExit(statement.text())) {
                        return;
                    }
                    runner.runStatement(statement.text());
                }
            } catch (UserInterruptException e) {
                terminal.flush();
            } catch (EndOfFileException e) {
                return;
            } catch (RuntimeException e) {
                terminal.writer().println("Error: " + Errors.describeError(e));
                if (terminal.writer().checkError()) {
                    throw e;
                }
            }
        }
    }

    private String createPrompt() {
        return "tutti"
                + session.getLastSession().getKeyspace().map(name -> ":" + name).orElse("") + "> ";
    }

    private boolean confirmNextPage() {
        return LineReaderBuilder.builder()
                .terminal(terminal)
                .build()
                .readLine("Enter shows the next page, q stops: ")
                .isBlank();
    }

    /** Continues on the next line until the statement is terminated. */
    private static final class StatementParser extends DefaultParser {
        StatementParser() {
            setEscapeChars(new char[0]);
        }

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            if (context == ParseContext.ACCEPT_LINE
                    && !SINGLE_LINE_STATEMENT.matcher(line).matches()
                    && !Script.parse(line).terminated()) {
                throw new EOFError(-1, cursor, "the statement has no final semicolon");
            }
            return super.parse(line, cursor, context);
        }

        @Override
        public boolean isDelimiterChar(CharSequence buffer, int position) {
            return super.isDelimiterChar(buffer, position) || "(),=;".indexOf(buffer.charAt(position)) >= 0;
        }
    }

    /** Keeps statements that contain a password out of the history file. */
    private static final class SecretFreeHistory extends DefaultHistory {
        @Override
        public void add(Instant time, String line) {
            if (!SECRET.matcher(line).find()) {
                super.add(time, line);
            }
        }
    }
}
