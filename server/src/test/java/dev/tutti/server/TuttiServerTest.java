package dev.tutti.server;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.driver.api.core.CqlSession;
import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.RequestReport.SlowRequest;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials.Account;
import dev.tutti.server.stall.Stall;
import dev.tutti.server.warmup.WarmUp;
import dev.tutti.server.warmup.WarmUp.Demand;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TuttiServerTest {
    @TempDir
    private Path directory;

    private Configuration configuration;

    @BeforeEach
    void configureNode() {
        configuration = Configuration.load(
                null,
                Map.of(
                        "listen_address",
                        FIRST_ADDRESS,
                        "data_directory",
                        directory.resolve("data").toString(),
                        "shards",
                        "2",
                        "warm_up_timeout",
                        "0s",
                        "cql.client_port",
                        Integer.toString(TestNetwork.findFreePort()),
                        "internode.port",
                        Integer.toString(TestNetwork.findFreePort()),
                        "admin.port",
                        Integer.toString(TestNetwork.findFreePort()),
                        "cluster.auto_found",
                        "true",
                        "client.slow_request_threshold",
                        "0s"));
    }

    @Test
    void isNotReadyWhileAShardIsStuck() throws IOException {
        try (TuttiServer server = startServer();
                AdminClient admin = createAdminClient()) {
            waitUntil(admin::isReady);
            var gate = new CompletableFuture<Boolean>();
            server.getDataNode().getShard(1).loop().execute(gate::join);
            try {
                assertThat(admin.isReady()).isFalse();
            } finally {
                gate.complete(true);
            }
            waitUntil(admin::isReady);
        }
    }

    @Test
    void startsAgainIfShardCountOfEarlierStartIsDecidedLate() throws Exception {
        var servers = new LinkedBlockingQueue<TuttiServer>();
        try (var executor = Executors.newSingleThreadExecutor()) {
            Future<Boolean> run = executor.submit(() -> {
                TuttiServer.runUntilStopped(configuration, servers::add);
                return true;
            });
            try (TuttiServer first = servers.poll(1, TimeUnit.MINUTES)) {
                first.awaitReady();
                ClusterService cluster = first.getDataNode().getCluster();
                NodeInfo node = cluster.getMetadata().requireNode(cluster.getLocalNodeId());
                var earlierStart = new RingChange.Candidate(node.address(), node.rack(), 3, node.diskId());

                var _ = cluster.propose(new RingChange.Relocate(List.of(earlierStart)));

                try (TuttiServer second = servers.poll(1, TimeUnit.MINUTES)) {
                    assertThat(second).isNotNull();
                    second.awaitReady();
                    assertThat(second.getDataNode().getCluster().getMetadata().getNodes())
                            .containsExactly(node);
                }
            }
            assertThat(run.get()).isTrue();
        }
    }

    @Test
    void hidesItsFilesFromOtherUsers() throws IOException {
        Path dataDirectory = configuration.node().dataDirectory();
        startServer().close();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dataDirectory)))
                .isEqualTo("rwx------");

        Path metadataDirectory = dataDirectory.resolve("cluster");
        Files.setPosixFilePermissions(metadataDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
        startServer().close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(metadataDirectory)))
                .isEqualTo("rwxr-x---");
    }

    @Test
    void reloadsPasswordsWhileItWaitsForItsSeed() throws Exception {
        var credentials = new ClusterCredentials(directory.resolve("credentials"));
        Path nodeDirectory =
                credentials.generate(List.of(FIRST_ADDRESS)).getFirst().directory();
        Path passwordFile = credentials.getPasswordFile(Account.ADMIN);
        var options = new AdminClient.Options(
                FIRST_ADDRESS,
                configuration.admin().port(),
                credentials.getCaFile(),
                Account.ADMIN.getUserName(),
                Files.readString(passwordFile).strip());
        try (TuttiServer _ = TuttiServer.start(configuration.withOverrides(Map.of(
                        "security.credentials_directory",
                        nodeDirectory.toString(),
                        "seeds",
                        TestNetwork.SECOND_ADDRESS)));
                var admin = new AdminClient(options)) {
            waitUntil(() -> catchThrowable(admin::fetchMetrics).getMessage().contains("seed"));

            Files.delete(passwordFile);
            var _ = credentials.generate(List.of(FIRST_ADDRESS));

            waitUntil(() -> catchThrowable(admin::fetchMetrics).getMessage().contains("log in"));
        }
    }

    @Test
    void reportsItsRequests() throws IOException {
        try (TuttiServer _ = startServer();
                AdminClient admin = createAdminClient();
                CqlSession session = openSession()) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            session.execute("CREATE TABLE k.t (id text PRIMARY KEY)");

            waitUntil(() -> {
                IntStream.range(0, 20).forEach(_ -> session.execute("INSERT INTO k.t (id) VALUES ('private')"));
                return !admin.call(AdminEndpoint.STATUS).hotPartitions().isEmpty();
            });

            var report = admin.call(AdminEndpoint.REQUESTS);
            var status = admin.call(AdminEndpoint.STATUS);
            assertThat(status.hotPartitions().getFirst().table()).isEqualTo("k.t");
            assertThat(status.topUsage().clients())
                    .singleElement()
                    .matches(load -> load.requestsPerSecond() > 0 && load.bytesPerSecond() > load.requestsPerSecond());
            assertThat(report.slowRequests().getFirst().statement()).contains("k.t");
            assertThat(report.slowRequests().getFirst().cause()).isNotEmpty();
            assertThat(admin.call(AdminEndpoint.STALLS, new Stall.Request(0)).stalls())
                    .allMatch(stall -> stall.durationMicros() >= 1_000);
            Long expectedToken =
                    session.execute("SELECT token(id) FROM k.t").one().getLong(0);
            assertThat(report.slowRequests().getFirst().token()).isEqualTo(expectedToken);
            assertThat(status.nodes().getFirst().report().traffic().slowRequests())
                    .extracting(SlowRequest::token)
                    .contains(expectedToken);
            waitUntil(() -> {
                session.execute("SELECT * FROM k.t");
                return admin.call(AdminEndpoint.REQUESTS).slowRequests().stream()
                        .anyMatch(request -> request.statement().equals("SELECT k.t") && request.token() == null);
            });
            assertThat(report + " " + status).doesNotContain("private");
            assertThat(admin.call(AdminEndpoint.STATUS).total().servingCount()).isEqualTo(1);
            assertThat(fetchMetrics())
                    .containsPattern("tutti_request_duration_seconds_count\\{kind=\"write\"} [1-9]")
                    .containsPattern(
                            "table_request_duration_seconds_count\\{keyspace=\"k\",kind=\"write\",table=\"t\"} [1-9]");
            assertThat(admin.call(AdminEndpoint.VERIFY).rowCount()).isEqualTo(1);
        }
    }

    @Test
    void exportsEveryMetricThatTheDocumentationAndAlertRulesName() throws IOException {
        String text = Files.readString(Path.of("../docs/reference/metrics.md"))
                + Files.readString(Path.of("../docs/operate/monitor.md"))
                + Files.readString(Path.of("../packaging/prometheus-alerts.yaml"));
        // This node has no certificate, and the snapshot command writes its own metric.
        List<String> names = Pattern.compile("\\b(tutti|process|jvm)_(?!certificate|snapshot)[a-z_]+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();

        try (TuttiServer _ = startServer();
                CqlSession session = openSession()) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            session.execute("CREATE TABLE k.t (id text PRIMARY KEY)");
            session.execute("SELECT * FROM k.t");
            waitUntil(() -> fetchMetrics().contains("tutti_table_"));

            assertThat(fetchMetrics()).contains(names);
        }
    }

    @Test
    void staysLiveButNotReadyAfterDraining() throws IOException {
        try (TuttiServer _ = startServer();
                AdminClient admin = createAdminClient()) {
            assertThat(admin.isReady()).isTrue();

            admin.call(AdminEndpoint.DRAIN);

            assertThat(admin.isReady()).isFalse();
            assertThat(admin.call(AdminEndpoint.NODE).state()).isEqualTo(ProcessState.DRAINED);
            assertThat(fetch("/health/live")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void locksItsDirectoryAndKeepsItsLastShardCount() throws IOException {
        try (TuttiServer _ = startServer()) {
            assertThatThrownBy(this::startServer).hasMessageContaining("is in use by another node");
        }

        for (String shardCount : List.of("3", "0")) {
            configuration = configuration.withOverrides(Map.of("shards", shardCount));
            try (TuttiServer server = startServer()) {
                assertThat(server.getDataNode().getDataServices()).hasSize(3);
            }
        }
    }

    @Test
    void refusesADirectoryOfAnotherFormatVersion() throws IOException {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        Files.writeString(dataDirectory.resolve("layout"), "format_version=3\nshards=2\n");

        assertThatThrownBy(this::startServer)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("reads only format_version=1 to 2");
    }

    @Test
    void stopsAfterAnExceptionOnALoop() throws IOException {
        try (TuttiServer server = startServer()) {
            server.getDataNode().getShard(1).loop().execute(() -> {
                throw new IllegalStateException("corrupt state");
            });

            assertThatThrownBy(server::awaitTermination)
                    .isInstanceOf(NodeFailureException.class)
                    .hasMessageContaining("corrupt state");
        }
        startServer().close();
    }

    @Test
    void warmsUpWithTlsAndLeavesNoFiles() throws Exception {
        var credentials = new ClusterCredentials(directory.resolve("credentials"))
                .generate(List.of(FIRST_ADDRESS))
                .getFirst();
        var secure = Configuration.load(credentials.getConfigurationFile(), Map.of());
        Path scratchDirectory = directory.resolve("scratch");
        var checkCount = new AtomicInteger();
        // The fourth node starts during the load, and ends the checks of the first three nodes' start.
        Path joinerDirectory = scratchDirectory.resolve("127.255.255.4");

        long requestCount = WarmUp.run(
                secure,
                new Demand(Double.MAX_VALUE, false),
                computeDistantDeadline(),
                scratchDirectory,
                () -> Files.exists(joinerDirectory) && checkCount.incrementAndGet() > 10);

        assertThat(requestCount).isPositive();
        assertThat(scratchDirectory).doesNotExist();
    }

    @Test
    void endsWarmUpThatIsCancelledWhileTheScratchClusterStarts() {
        assertThat(WarmUp.run(
                        configuration,
                        new Demand(Double.MAX_VALUE, false),
                        computeDistantDeadline(),
                        directory.resolve("scratch"),
                        () -> true))
                .isZero();
    }

    @Test
    void warmsUpAnIdleNodeUntilTheLoadArrives() {
        Configuration longTimeout = configuration.withOverrides(Map.of("warm_up_timeout", "10m"));
        Path scratchDirectory = directory.resolve("scratch");
        var checkCount = new AtomicInteger();
        var hasLoadArrived = new AtomicBoolean();

        WarmUp.runWhileIdle(
                longTimeout,
                scratchDirectory,
                Long.MAX_VALUE,
                () -> hasLoadArrived.getAndSet(hasLoadArrived.get() || Files.exists(scratchDirectory)) ? 50_000 : 0,
                () -> {
                    assertThat(checkCount.incrementAndGet()).isLessThan(10);
                    return false;
                });

        assertThat(hasLoadArrived).isTrue();
        assertThat(scratchDirectory).doesNotExist();
    }

    @Test
    void writesNoScratchFilesBehindAnOpenPortOnANearlyFullDisk() {
        Path scratchDirectory = directory.resolve("warm-up");

        WarmUp.runWhileIdle(
                configuration.withOverrides(Map.of("warm_up_timeout", "100s")),
                scratchDirectory,
                300L << 20,
                () -> 0,
                () -> {
                    assertThat(scratchDirectory).doesNotExist();
                    return false;
                });

        assertThat(scratchDirectory).doesNotExist();
    }

    @Test
    void runsNoWarmUpOnANearlyFullDisk() {
        assertThat(WarmUp.isEnabled(configuration.withOverrides(Map.of("warm_up_timeout", "100s")), 300L << 20))
                .isFalse();
    }

    @Test
    void deletesScratchFilesOfAKilledWarmUp() throws IOException {
        startServer().close();
        Path scratchDirectory = configuration.node().dataDirectory().resolve("warm-up");
        Files.createDirectories(scratchDirectory.resolve("127.255.255.1"));

        startServer().close();

        assertThat(scratchDirectory).doesNotExist();
    }

    @Test
    void takesWholeTimeoutUnderALightLoadOnlyBeforeAJoin() {
        Configuration longTimeout = configuration.withOverrides(Map.of("warm_up_timeout", "100s"));

        assertThat(List.of(new Demand(1, false), new Demand(0, true), new Demand(1, true), new Demand(1e6, false)))
                .map(demand -> TimeUnit.NANOSECONDS.toSeconds(WarmUp.computeDeadlineNanos(longTimeout, demand, 0, 0)))
                .containsExactly(40L, 40L, 100L, 100L);
    }

    @Test
    void countsAShareOfTheTimeoutFromTheStartOfTheWarmUp() {
        Configuration longTimeout = configuration.withOverrides(Map.of("warm_up_timeout", "100s"));

        assertThat(List.of(10L, 70L))
                .map(nowSeconds -> TimeUnit.NANOSECONDS.toSeconds(WarmUp.computeDeadlineNanos(
                        longTimeout, new Demand(0, false), 0, TimeUnit.SECONDS.toNanos(nowSeconds))))
                .containsExactly(50L, 100L);
    }

    @Test
    void rehearsesAnOutageAReturnAndAJoinAndLeavesNoFiles() {
        Path scratchDirectory = directory.resolve("scratch");

        assertThat(WarmUp.run(
                        configuration, new Demand(0, false), computeDistantDeadline(), scratchDirectory, () -> false))
                .isPositive();
        assertThat(scratchDirectory).doesNotExist();
    }

    private static long computeDistantDeadline() {
        return System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
    }

    private TuttiServer startServer() throws IOException {
        TuttiServer server = TuttiServer.start(configuration);
        server.awaitReady();
        return server;
    }

    private AdminClient createAdminClient() {
        return new AdminClient(
                new AdminClient.Options(FIRST_ADDRESS, configuration.admin().port(), null, "", null));
    }

    private CqlSession openSession() {
        return CqlSession.builder()
                .addContactPoint(
                        Sockets.createAddress(FIRST_ADDRESS, configuration.cql().clientPort()))
                .withLocalDatacenter("dc1")
                .build();
    }

    private String fetchMetrics() throws IOException {
        return fetch("/metrics");
    }

    private String fetch(String path) throws IOException {
        try (Socket socket = TestNetwork.connect(configuration.admin().port())) {
            String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return TestNetwork.readUntilClosed(socket);
        }
    }
}
