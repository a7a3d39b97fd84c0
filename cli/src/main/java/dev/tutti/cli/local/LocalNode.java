package dev.tutti.cli.local;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Login;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.config.Configuration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.input.ReversedLinesFileReader;

/**
 * One node of a {@link LocalCluster}, whose directory holds {@code pid}, {@code log} and {@code data/}. Thread-safe.
 */
public final class LocalNode {
    private static final int REPORTED_LOG_LINE_COUNT = 15;

    private final int number;
    private final Path directory;
    private final NodeLauncher launcher;
    private final Map<String, String> settings;
    private final Configuration configuration;
    private final Login login;
    private final PidFile pidFile;

    /** @throws dev.tutti.server.config.ConfigurationException if {@code settings} are invalid */
    LocalNode(int number, Path directory, NodeLauncher launcher, Map<String, String> settings, Login login) {
        this.number = number;
        this.directory = directory;
        this.launcher = launcher;
        this.settings = settings;
        this.login = login;
        configuration = Configuration.load(null, settings);
        pidFile = new PidFile(directory.resolve("pid"));
    }

    public String getAddress() {
        return launcher.layout().getAddress(number);
    }

    public String getRack() {
        return launcher.layout().getRack(number);
    }

    public InetSocketAddress getClientAddress() {
        return new InetSocketAddress(getAddress(), configuration.cql().clientPort());
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    /** Returns whether the node's data directory belongs to a cluster. */
    boolean hasMetadata() {
        return Files.exists(getDataDirectory().resolve("cluster").resolve("metadata"));
    }

    public Path getLogFile() {
        return directory.resolve("log");
    }

    public Optional<ProcessHandle> findProcess() {
        return pidFile.findProcess();
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    public AdminClient createAdminClient() {
        return login.createAdminClient(getAddress(), configuration.admin().port());
    }

    /** Starts the process with further options of {@code tutti node}, and returns without waiting for it. */
    public void launch(String... options) throws IOException {
        requireFreePort();
        Files.createDirectories(directory);
        var arguments = new ArrayList<>(List.of(
                "--listen-address=" + getAddress(),
                "--seeds=" + launcher.layout().getSeeds(),
                "--rack=" + getRack(),
                "--data-directory=" + getDataDirectory()));
        if (!launcher.layout().hasDedicatedProcessors()) {
            arguments.add("--set=dedicated_processors=false");
        }
        settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
        arguments.addAll(List.of(options));
        pidFile.writeProcess(
                launcher.launchNode(number, arguments, getLogFile()).toHandle());
    }

    /** Deletes the control group, if any. The process must have exited. */
    void releaseResources() throws IOException {
        launcher.releaseResources(number);
    }

    /** Returns the end of the log under a heading, for error messages. */
    public String describeLog() {
        try (var reader = ReversedLinesFileReader.builder()
                .setPath(getLogFile())
                .setCharset(StandardCharsets.UTF_8)
                .get()) {
            return getLogFile() + " ends with:\n"
                    + reader.toString(REPORTED_LOG_LINE_COUNT).stripTrailing();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Otherwise another cluster's node at this address would answer the readiness checks. */
    private void requireFreePort() throws IOException {
        int port = configuration.admin().port();
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(getAddress(), port));
        } catch (BindException e) {
            throw new CommandException(
                    "cannot listen on " + getAddress() + ":" + port + " (" + e.getMessage()
                            + "). Stop the node that uses it, or choose another --subnet",
                    e);
        }
    }

    @Override
    public String toString() {
        return "node" + number + " (" + getAddress() + ")";
    }
}
