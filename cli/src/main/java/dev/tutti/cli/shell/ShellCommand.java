package dev.tutti.cli.shell;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.ConnectionOptions;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cli.support.Sessions;
import dev.tutti.cli.support.Subcommand;
import dev.tutti.cql.CqlSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The CQL shell. */
@Command(
        name = "shell",
        description = {
            "Run CQL statements, and import or export CSV.",
            "It reads -e, -f, a pipe or the terminal. Outside a terminal it stops at the first error."
        })
public final class ShellCommand extends Subcommand {
    @Option(
            names = {"-e", "--execute"},
            paramLabel = "CQL",
            description = "Run these statements and exit.")
    @Nullable
    String statements;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Run the statements in this UTF-8 file and exit.")
    @Nullable
    Path file;

    @Option(
            names = {"-k", "--keyspace"},
            paramLabel = "NAME",
            description = "The keyspace to use.")
    @Nullable
    String keyspace;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--port", paramLabel = "PORT", description = "The CQL port (default: ${DEFAULT-VALUE}).")
    int port = CqlSettings.DEFAULTS.clientPort();

    @Override
    protected void run(PrintWriter output) throws IOException {
        Script script = readScript();
        try (var session = new ShellSession(
                connection.readLogin(),
                (login, knownNodes) ->
                        Sessions.connect(new InetSocketAddress(connection.getHost(), port), knownNodes, login))) {
            if (keyspace != null) {
                session.getSession().execute("USE " + keyspace);
            }
            if (script != null) {
                runScript(script, new ShellExecutor(session, output, getErrorOutput(), () -> true));
                return;
            }
            try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
                new InteractiveShell(session, terminal, Path.of(System.getProperty("user.home"), ".tutti_history"))
                        .run();
            }
        }
    }

    /** Returns null if the statements come from a terminal. */
    private @Nullable Script readScript() throws IOException {
        if (statements != null && file != null) {
            throw new ParameterException(getCommandLine(), "-e and -f exclude each other");
        } else if (statements != null) {
            return Script.parseDecoded(statements);
        } else if (file == null && ProgressBars.isTerminal()) {
            return null;
        }
        var bytes = ByteBuffer.wrap(file == null ? System.in.readAllBytes() : Files.readAllBytes(file));
        try {
            return Script.parse(
                    StandardCharsets.UTF_8.newDecoder().decode(bytes).toString().replaceFirst("^\uFEFF", ""));
        } catch (CharacterCodingException e) {
            throw new CommandException((file == null ? "standard input" : file) + " is not UTF-8 text", e);
        }
    }

    private void runScript(Script script, ShellExecutor runner) {
        for (Script.Statement statement : script.statements()) {
            if (ShellExecutor.isExit(statement.text())) {
                return;
            }
            try {
                runner.runStatement(statement.text());
            } catch (CommandException e) {
                if (file == null && script.statements().size() == 1) {
                    throw e;
                }
                throw new CommandException(
                        "the statement at line " + statement.lineNumber() + " failed: " + e.getMessage(), e);
            }
        }
    }
}
