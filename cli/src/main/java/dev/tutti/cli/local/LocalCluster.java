package dev.tutti.cli.local;

import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Login;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on this machine. All of its state is in its directory, so one command can start it and
 * another can stop it. Thread-safe.
 */
public final class LocalCluster {
    private static final String LAYOUT_FILE = "cluster.json";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

    private final LocalClusterLayout layout;
    private final ClusterCredentials credentials;
    private final Login login;
    private final Path directory;
    private final NodeLauncher launcher;
    private final List<LocalNode> nodes;

    private LocalCluster(Path directory, LocalClusterLayout layout, boolean isDetached) throws IOException {
        this.layout = layout;
        credentials = getCredentials(directory);
        login = layout.isSecure() ? Login.readAdministrator(credentials.directory()) : Login.NONE;
        this.directory = directory.toAbsolutePath();
        launcher = new NodeLauncher(layout, isDetached);
        nodes = new CopyOnWriteArrayList<>(IntStream.rangeClosed(1, layout.nodeCount())
                .mapToObj(this::createNode)
                .toList());
    }

    /**
     * Validates {@code layout} and records it in {@code directory}, replacing any earlier one. Starts no process.
     *
     * @param isDetached whether nodes survive the signals that the terminal sends to this process
     */
    public static LocalCluster create(Path directory, LocalClusterLayout layout, boolean isDetached)
            throws IOException, GeneralSecurityException {
        if (layout.isSecure()) {
            getCredentials(directory)
                    .generate(IntStream.rangeClosed(1, layout.nodeCount())
                            .mapToObj(layout::getAddress)
                            .toList());
        }
        var cluster = new LocalCluster(directory, layout, isDetached);
        Files.writeString(Files.createDirectories(directory).resolve(LAYOUT_FILE), AdminJson.format(layout));
        return cluster;
    }

    /** Opens an existing cluster. Nodes that it launches are detached. */
    public static LocalCluster open(Path directory) throws IOException {
        LocalClusterLayout layout = readLayout(directory)
                .orElseThrow(() -> new CommandException(directory + " holds no cluster: " + LAYOUT_FILE
                        + " is missing. 'tutti cluster start' creates it"));
        return new LocalCluster(directory, layout, true);
    }

    static Optional<LocalClusterLayout> readLayout(Path directory) throws IOException {
        Path file = directory.resolve(LAYOUT_FILE);
        return Files.exists(file)
                ? Optional.of(AdminJson.decode(Files.readAllBytes(file), LocalClusterLayout.class))
                : Optional.empty();
    }

    public LocalClusterLayout getLayout() {
        return layout;
    }

    public List<LocalNode> getNodes() {
        return List.copyOf(nodes);
    }

    public LocalNode getNode(int number) {
        if (number < 1 || number > nodes.size()) {
            throw new CommandException("node number " + number + " must be from 1 to " + nodes.size());
        }
        return nodes.get(number - 1);
    }

    public List<LocalNode> getRack(String rack) {
        List<LocalNode> members =
                nodes.stream().filter(node -> node.getRack().equals(rack)).toList();
        if (members.isEmpty()) {
            throw new CommandException("no node is in a rack named " + rack + "; the racks are named like rack1");
        }
        return members;
    }

    /** Returns the directory of generated credentials, which exists only if the layout is secure. */
    public ClusterCredentials getCredentials() {
        return credentials;
    }

    public Login getLogin() {
        return login;
    }

    /** Starts one node beyond the layout, which is not recorded, and returns it once every node sees it as healthy. */
    synchronized LocalNode addNode() throws IOException, InterruptedException {
        if (layout.isSecure()) {
            throw new CommandException("a secure cluster has no credentials for another node");
        }
        nodes.add(createNode(nodes.size() + 1));
        start();
        return nodes.getLast();
    }

    /** Starts the nodes that are not running, founds a new cluster, and returns once every node sees all of them as healthy. */
    public void start() throws IOException, InterruptedException {
        // Seeds that have lost their data must not found a second cluster beside the other nodes.
        if (nodes.stream().noneMatch(LocalNode::hasMetadata)) {
            launch(nodes);
            waitForNodes(List.of(nodes.getFirst()), nodes, "found the cluster", LocalCluster::tryFoundCluster);
        }
        start(nodes);
        List<String> addresses = nodes.stream().map(LocalNode::getAddress).toList();
        waitForNodes(
                nodes,
                nodes,
                "see that all nodes are healthy and serve requests",
                client -> client.call(AdminEndpoint.STATUS).nodes().stream()
                                .filter(node -> addresses.contains(node.address()) && Statuses.isHealthy(node))
                                .filter(node ->
                                        Objects.requireNonNull(node.report()).isCoordinating())
                                .count()
                        == addresses.size());
    }

    /** Starts those of {@code selectedNodes} that are not running, and returns once their client ports are open. */
    public static void start(List<LocalNode> selectedNodes) throws IOException, InterruptedException {
        launch(selectedNodes);
        waitForNodes(selectedNodes, selectedNodes, "open its client port", AdminClient::isReady);
    }

    private static void launch(List<LocalNode> selectedNodes) throws IOException {
        for (LocalNode node : selectedNodes) {
            if (!node.isRunning()) {
                node.launch();
            }
        }
    }

    /** Returns whether the node is a member. Its log explains a refusal. */
    private static boolean tryFoundCluster(AdminClient client) {
        try {
            return client.isReady() || client.call(AdminEndpoint.FOUND).isMember();
        } catch (AdminException _) {
            return false;
        }
    }

    /** Sends SIGTERM, then SIGKILL to any node that outlasts the stop timeout, and returns once all have exited. */
    public static void stop(List<LocalNode> selectedNodes) throws InterruptedException {
        selectedNodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        if (!waitForExit(selectedNodes)) {
            kill(selectedNodes);
        }
    }

    /** Sends SIGKILL to all of {@code selectedNodes} at once, and returns once they have exited. */
    public static void kill(List<LocalNode> selectedNodes) throws InterruptedException {
        selectedNodes.stream()
                .flatMap(node -> node.findProcess().stream())
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        if (!waitForExit(selectedNodes)) {
            throw new CommandException("still running " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL: "
                    + selectedNodes.stream().filter(LocalNode::isRunning).toList());
        }
    }

    private static ClusterCredentials getCredentials(Path directory) {
        return new ClusterCredentials(directory.toAbsolutePath().resolve("credentials"));
    }

    private LocalNode createNode(int number) {
        var settings = new TreeMap<>(layout.settings());
        if (layout.isSecure()) {
            settings.put(
                    "security.credentials_directory",
                    credentials.getNode(layout.getAddress(number)).directory().toString());
        }
        return new LocalNode(number, directory.resolve("node" + number), launcher, settings, login);
    }

    /** Fails as soon as one of requiredNodes exits. */
    private static void waitForNodes(
            List<LocalNode> selectedNodes, List<LocalNode> requiredNodes, String goal, Predicate<AdminClient> condition)
            throws InterruptedException {
        for (LocalNode node : selectedNodes) {
            try (AdminClient client = node.createAdminClient()) {
                boolean reached = waitUntil(START_TIMEOUT, () -> {
                    requiredNodes.forEach(LocalCluster::requireRunning);
                    return condition.test(client);
                });
                if (!reached) {
                    throw new CommandException("%s did not %s within %d s. %s"
                            .formatted(node, goal, START_TIMEOUT.toSeconds(), node.describeLog()));
                }
            }
        }
    }

    private static void requireRunning(LocalNode node) {
        if (!node.isRunning()) {
            throw new CommandException(node + " exited. " + node.describeLog());
        }
    }

    private static boolean waitForExit(List<LocalNode> selectedNodes) throws InterruptedException {
        return waitUntil(STOP_TIMEOUT, () -> selectedNodes.stream().noneMatch(LocalNode::isRunning));
    }

    private static boolean waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            // A status request makes every node work, so a long wait polls less often.
            Thread.sleep(Duration.ofNanos(Math.clamp(
                    (System.nanoTime() - startNanos) / 10, MIN_POLL_INTERVAL.toNanos(), MAX_POLL_INTERVAL.toNanos())));
        }
        return true;
    }
}
