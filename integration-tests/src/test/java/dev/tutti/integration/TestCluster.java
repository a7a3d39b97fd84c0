package dev.tutti.integration;

import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.local.LocalCluster;
import dev.tutti.cli.local.LocalClusterLayout;
import dev.tutti.cli.local.LocalNode;
import dev.tutti.cli.support.Sessions;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.commons.io.file.PathUtils;
import org.awaitility.core.ConditionFactory;

/** Node processes on a loopback subnet of their own. Their logs stay under {@code target/clusters}. */
final class TestCluster implements AutoCloseable {
    /** It only ends a test that would otherwise hang. */
    private static final Duration CONDITION_TIMEOUT = Duration.ofMinutes(3);

    /** The default of 2 s would test the speed of cold nodes: the driver spends half of it on refreshing its schema. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    private final Path directory;
    private volatile LocalCluster local;

    private TestCluster(Path directory, LocalClusterLayout layout) throws IOException, GeneralSecurityException {
        this.directory = directory;
        local = LocalCluster.create(directory, layout, false);
    }

    static TestCluster start(String name, int nodeCount) throws Exception {
        return start(name, nodeCount, Map.of(), false);
    }

    static TestCluster start(String name, int nodeCount, Map<String, String> settings, boolean isSecure)
            throws Exception {
        TestCluster cluster = create(name, nodeCount, settings, isSecure);
        try {
            cluster.local.start();
            return cluster;
        } catch (Exception e) {
            cluster.close();
            throw e;
        }
    }

    /** Starts no node. */
    static TestCluster create(String name, int nodeCount, Map<String, String> settings, boolean isSecure)
            throws IOException, GeneralSecurityException {
        var allSettings = new HashMap<>(settings);
        allSettings.putIfAbsent("warm_up_timeout", "0s");
        Path parent = Files.createDirectories(Path.of("target", "clusters").toAbsolutePath());
        return new TestCluster(
                Files.createTempDirectory(parent, name + "-"),
                new LocalClusterLayout(
                        nodeCount, 3, Subnets.reserveSubnet(), allSettings, List.of(), "", null, isSecure));
    }

    static ConditionFactory awaitCondition(String description) {
        return await(description)
                .atMost(CONDITION_TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(200))
                .pollInSameThread();
    }

    Path getDirectory() {
        return directory;
    }

    LocalCluster getLocal() {
        return local;
    }

    LocalNode getNode(int number) {
        return local.getNode(number);
    }

    /** Makes more nodes available for launching. */
    void extendLayout(int nodeCount) throws IOException, GeneralSecurityException {
        changeLayout(nodeCount, local.getLayout().subnet());
    }

    /** Gives every node a new address for its next start. */
    void changeSubnet() throws IOException, GeneralSecurityException {
        changeLayout(local.getLayout().nodeCount(), Subnets.reserveSubnet());
    }

    private void changeLayout(int nodeCount, String subnet) throws IOException, GeneralSecurityException {
        LocalClusterLayout old = local.getLayout();
        var layout = new LocalClusterLayout(
                nodeCount,
                old.rackCount(),
                subnet,
                old.settings(),
                old.cpuLists(),
                old.heapSize(),
                old.memoryLimit(),
                old.isSecure());
        local = LocalCluster.create(directory, layout, false);
    }

    void killNodes(int... numbers) throws InterruptedException {
        LocalCluster.kill(selectNodes(numbers));
    }

    void stopNodes(int... numbers) throws InterruptedException {
        LocalCluster.stop(selectNodes(numbers));
    }

    void startNodes(int... numbers) throws IOException, InterruptedException {
        LocalCluster.start(selectNodes(numbers));
    }

    /** Sends a signal such as STOP or CONT. */
    void signalNode(int number, String signal) throws IOException, InterruptedException {
        long pid = getNode(number).findProcess().orElseThrow().pid();
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid))
                .assertSuccess();
    }

    void eraseDisk(int number) throws IOException {
        PathUtils.deleteDirectory(getNode(number).getDataDirectory());
    }

    /** Connects as the administrator, at QUORUM by default. The node is only the contact point. */
    CqlSession connect(int number) {
        return Sessions.connect(getNode(number).getClientAddress(), List.of(), local.getLogin());
    }

    /** Connects to node 1 with the driver's default settings, LOCAL_ONE among them, but for the request timeout. */
    CqlSession connectWithDefaults() {
        return createSessionBuilder()
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
                        .build())
                .build();
    }

    CqlSessionBuilder createSessionBuilder() {
        return CqlSession.builder()
                .addContactPoint(getNode(1).getClientAddress())
                .withLocalDatacenter("dc1");
    }

    /** Runs a {@code tutti} command as the administrator, with a node as its {@code --host}. */
    CommandResult runCommand(int number, String... arguments) {
        var allArguments = new ArrayList<>(List.of(arguments));
        allArguments.add("--host=" + getNode(number).getAddress());
        if (local.getLayout().isSecure()) {
            allArguments.add("--credentials=" + local.getCredentials().directory());
        }
        return CommandResult.runTutti(allArguments);
    }

    CommandResult runCql(String statements) {
        return runCommand(1, "shell", "-e", statements);
    }

    ClusterStatus getStatus() {
        try (AdminClient client = getNode(1).createAdminClient()) {
            return client.call(AdminEndpoint.STATUS);
        }
    }

    void waitForStatus(String description, Predicate<ClusterStatus> condition) {
        awaitCondition(description).ignoreException(AdminException.class).until(this::getStatus, condition);
    }

    void waitUntilHealthy(int nodeCount) {
        waitForStatus(
                nodeCount + " healthy nodes and no moves",
                status -> status.nodes().size() == nodeCount
                        && status.nodes().stream().allMatch(Statuses::isHealthy)
                        && status.movingRangeCount() == 0
                        && status.moves().isEmpty());
    }

    void waitUntilDown(int number) {
        String address = getNode(number).getAddress();
        waitForStatus(
                address + " is down",
                status ->
                        status.nodes().stream().anyMatch(node -> node.address().equals(address) && !node.isUp()));
    }

    /** Waits, without giving any repair command, and then compares the copies. */
    void assertConvergence() {
        Instant now = Instant.now();
        waitForStatus("all watermarks pass " + now, status -> Statuses.isConverged(status, now));
        runCommand(1, "verify").assertSuccess("identical");
    }

    void waitForExit(int number) {
        awaitCondition(getNode(number) + " exits").until(() -> !getNode(number).isRunning());
    }

    String readLog(int number) throws IOException {
        return Files.readString(getNode(number).getLogFile());
    }

    private List<LocalNode> selectNodes(int... numbers) {
        return Arrays.stream(numbers).mapToObj(this::getNode).toList();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        LocalCluster.kill(local.getNodes());
        for (LocalNode node : local.getNodes()) {
            if (Files.exists(node.getDataDirectory())) {
                PathUtils.deleteDirectory(node.getDataDirectory());
            }
        }
    }
}
