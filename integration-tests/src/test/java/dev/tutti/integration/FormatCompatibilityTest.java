package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.cli.support.Login;
import dev.tutti.cli.support.Sessions;
import dev.tutti.server.TuttiServer;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.runtime.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Holds this release to the data directories and snapshots that earlier commits wrote. Never regenerate one: a new
 * format gets a new fixture. See docs/internals/formats.md.
 */
class FormatCompatibilityTest {
    private static final Path FIXTURES = Path.of("src/test/fixtures");
    private static final String QUERY_PREFIX = "> ";

    /** Only add entries. A fixture that no longer opens means that users' data no longer opens. */
    private static final Map<String, String> SHA256_BY_FILE_NAME = Map.ofEntries(
            Map.entry("e44a114f.zip", "a014fc1782b4f9bff7ca29886455d48cd4a4529d7bb5739299c7e3ae693aa33c"),
            Map.entry("player.txt", "c0bf0fd7a882e133e34427650d33b4d45dd403e37f06a07502095cdb32bd57f7"),
            Map.entry("052ba24f.zip", "b14dc1b689d4ce1474e7468dfaf443eb9cb66015069170b6a1299cdaf01ec36a"),
            Map.entry("5949deb8.zip", "55eef3a0cdc7254c059a5b674358e05cf5619d4997f59156e772e9ea57ad5ea4"),
            Map.entry("shop.txt", "fb5fe900c6f31c7283b0e71f828b9ac783f3cdb5a467c7bb1b22ddaa31c308af"),
            Map.entry("1441405.zip", "3438a7dcbab82a87c88b1d54ee61e591934bfe53a55c117f877583711aba76dc"),
            Map.entry("5243a26.zip", "92b2f249d89ef0773e26f3484dbf79c83a631419996d00e1dec9f99413de8574"),
            Map.entry("9b8fa2c.zip", "041d44cc8039a03b70506c30ac7cf558378e9b3dbf5a7076faa3ab2a16a22b16"),
            Map.entry("eca781f.zip", "3a801e5edd384c58c7777661ddf66077c072e3e68705f6928ad8ba54ee030049"),
            Map.entry("b18cc03.zip", "38b7551f0e47cb3ea1905de797edb77295a6f6ee5b2d2f3014e2a2dec227de59"),
            Map.entry("venues.txt", "9318b6e6101ddc6a7a873ad4d4f964838ec1c3b2a537f25eb1cf205a21777397"),
            Map.entry("large-rows.txt", "50e073dc4a12c289cd00d6101f5b192030c2fd0a8858ead72f5e03ddd7d8d4b0"),
            Map.entry("all-types.txt", "d14adf91873101a61d1a01086fef8d8b20bdb9c354360c92fc46d211b5799484"),
            Map.entry("b1ea11f.zip", "78a01d11b636fda64ca6f450c1846a9382c69975435b359dda7329601fa5445c"),
            Map.entry("playlists-scan.txt", "bdb355905bc7a370f1f2b5d9d740be65335f410394cf0a74dfe23fabc236b138"),
            Map.entry("playlists.txt", "27939abff3fcbaa6bd8f9c9e0ce40062946651e82d2de97fa7488205c81d6fd1"));

    @TempDir
    private Path directory;

    @Test
    void fixturesAreNeverRewritten() throws Exception {
        var checksums = new TreeMap<String, String>();
        try (Stream<Path> files = Files.list(FIXTURES)) {
            for (Path file : files.toList()) {
                byte[] digest = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file));
                checksums.put(file.getFileName().toString(), HexFormat.of().formatHex(digest));
            }
        }
        assertThat(checksums).isEqualTo(SHA256_BY_FILE_NAME);
    }

    /** A data directory records its node's address. */
    @ParameterizedTest
    @CsvSource({
        "5243a26.zip, 127.0.20.1, playlists.txt",
        "b1ea11f.zip, 127.0.20.1, playlists.txt playlists-scan.txt",
        "1441405.zip, 127.0.20.2, all-types.txt",
        "9b8fa2c.zip, 127.0.20.3, all-types.txt large-rows.txt",
        "eca781f.zip, 127.0.20.4, venues.txt",
        "b18cc03.zip, 127.0.20.5, all-types.txt large-rows.txt venues.txt",
        "052ba24f.zip, 127.14.20.1, all-types.txt large-rows.txt venues.txt shop.txt",
        "5949deb8.zip, 127.16.20.1, all-types.txt large-rows.txt venues.txt shop.txt"
    })
    void readsDataDirectoryBeforeAndAfterReshardingAndRewritingIt(String fixture, String address, String transcripts)
            throws IOException {
        extractFixture(fixture, "data");
        Configuration configuration = configureNode(address)
                .withOverrides(Map.of(
                        "cql.client_port", findFreePort(address),
                        "internode.port", findFreePort(address),
                        "admin.port", findFreePort(address)));

        try (TuttiServer server = TuttiServer.start(configuration)) {
            server.awaitReady();
            assertContent(configuration, transcripts);
        }
        for (String shardCount : List.of("4", "1")) {
            try (TuttiServer server = TuttiServer.start(configuration.withOverrides(Map.of("shards", shardCount)))) {
                server.awaitReady();
                assertContent(configuration, transcripts);
                server.getDataNode().compact().join();
            }
        }
    }

    /** The three nodes are the acceptors, and the third lacks the last writes. */
    @Test
    void readsClusterAndChangesItsMetadata() throws IOException {
        runCluster(
                "052ba24f.zip", List.of("127.14.20.11", "127.14.20.12", "127.14.20.13"), (configuration, session) -> {
                    assertContent(configuration, "shop.txt");
                    session.execute("ALTER TABLE shop.carts ADD quantity int");
                    session.execute("UPDATE shop.carts SET quantity = 2 WHERE id = 7");
                    assertThat(session.execute("SELECT * FROM shop.carts").map(Row::getFormattedContents))
                            .containsExactly("[id:7, item:'after TRUNCATE', quantity:2]");
                });
    }

    /** The nodes were killed with five logged batches unfinished, and with a conditional write in flight for each of 40 keys. */
    @Test
    void finishesOpenBatchesAndBallots() throws IOException {
        runCluster("e44a114f.zip", List.of("127.17.20.1", "127.17.20.2", "127.17.20.3"), (configuration, session) -> {
            assertContent(configuration, "player.txt");
            for (String line : Files.readAllLines(directory.resolve("cluster/acknowledged-versions.txt"))) {
                String[] fields = line.split(" ", -1);
                assertVersionHistory(session, Integer.parseInt(fields[0]), Integer.parseInt(fields[1]));
            }
            List<Integer> loggedKeys = List.of(0, 1, 2, 4, 5, 7, 8, 10, 11, 13, 15, 16, 18, 19, 20, 22, 23, 27, 28);
            TestCluster.awaitCondition("the batches are finished").untilAsserted(() -> {
                assertThat(session.execute("SELECT k FROM single.first").map(row -> row.getInt(0)))
                        .containsExactlyInAnyOrderElementsOf(loggedKeys);
                assertThat(session.execute("SELECT k FROM single.second").map(row -> row.getInt(0) - 100))
                        .containsExactlyInAnyOrderElementsOf(loggedKeys);
            });

            session.execute("UPDATE player.counts SET plays = plays + 1 WHERE k = 5 AND c = 1");
            session.execute("DELETE plays FROM player.counts WHERE k = 5 AND c = 0");
            session.execute("UPDATE player.queues SET tracks = ['first'] + tracks WHERE k = 2");
            session.execute("UPDATE player.queues SET tracks = tracks + ['last'] WHERE k = 2");
            assertThat(session.execute("SELECT plays FROM player.counts WHERE k = 5")
                            .map(Row::getFormattedContents))
                    .containsExactly("[plays:19]");
            assertThat(session.execute("SELECT tracks FROM player.queues WHERE k = 2")
                            .one()
                            .getList(0, String.class))
                    .containsExactly("first", "x2", "x2", "y", "last");
        });
    }

    /** Each conditional write raised the version by one, and appended it to the history. */
    private static void assertVersionHistory(CqlSession session, int key, int acknowledgedVersion) {
        Row row = session.execute(SimpleStatement.newInstance("SELECT * FROM player.versions WHERE k = " + key)
                        .setConsistencyLevel(ConsistencyLevel.SERIAL))
                .one();
        int version = row.getInt("version");
        assertThat(version).isBetween(acknowledgedVersion, acknowledgedVersion + 1);
        assertThat(row.getList("history", Integer.class))
                .isEqualTo(IntStream.rangeClosed(1, version).boxed().toList());
        assertThat(session.execute("UPDATE player.versions SET version = 0 WHERE k = ? IF version = ?", key, version)
                        .wasApplied())
                .isTrue();
    }

    private interface ClusterCheck {
        /** Both parameters are those of the last node. */
        void run(Configuration configuration, CqlSession session) throws IOException;
    }

    private void runCluster(String fixture, List<String> addresses, ClusterCheck check) throws IOException {
        Path cluster = extractFixture(fixture, "cluster");
        var overrides = new TreeMap<String, String>(Map.of("seeds", String.join(",", addresses)));
        for (String key : List.of("cql.client_port", "internode.port", "admin.port")) {
            overrides.put(key, findFreePort(addresses.getFirst()));
        }
        var configurations = new ArrayList<Configuration>();
        var servers = new ArrayList<TuttiServer>();
        try {
            for (int number = 1; number <= addresses.size(); number++) {
                overrides.put("data_directory", cluster.resolve("node" + number).toString());
                overrides.put("rack", "rack" + number);
                configurations.add(configureNode(addresses.get(number - 1)).withOverrides(overrides));
                servers.add(TuttiServer.start(configurations.getLast()));
            }
            servers.forEach(TuttiServer::awaitReady);
            try (CqlSession session = connectToNode(configurations.getLast())) {
                check.run(configurations.getLast(), session);
            }
        } finally {
            servers.parallelStream().forEach(TuttiServer::close);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1441405.zip, all-types.txt",
        "9b8fa2c.zip, all-types.txt large-rows.txt",
        "eca781f.zip, venues.txt",
        "b18cc03.zip, all-types.txt large-rows.txt venues.txt",
        "052ba24f.zip, all-types.txt large-rows.txt venues.txt shop.txt",
        "5949deb8.zip, all-types.txt large-rows.txt venues.txt shop.txt",
        "e44a114f.zip, player.txt"
    })
    void restoresSnapshot(String fixture, String transcripts) throws Exception {
        Path snapshot = extractFixture(fixture, "snapshot");
        String address = Subnets.reserveSubnet() + ".1";
        Configuration configuration = configureNode(address);
        try (TuttiServer server = TuttiServer.start(configuration)) {
            server.awaitReady();
            CommandResult.runTutti(List.of("restore", "--host=" + address, "--directory=" + snapshot, "--roles"))
                    .assertSuccess();

            // The only node is no quorum of a keyspace with three replicas.
            assertContent(configuration, transcripts, ConsistencyLevel.ONE);
        }
    }

    @ParameterizedTest
    @CsvSource({"1441405.zip, ., 1", "1441405.zip, ., -1", "9b8fa2c.zip, parts, 1", "b18cc03.zip, parts, 1"})
    void refusesSnapshotWithOverwrittenFile(String fixture, String directoryName, int sourceIndex) throws Exception {
        Path snapshot = extractFixture(fixture, "snapshot");
        List<Path> filesByDescendingSize;
        try (Stream<Path> files = Files.list(snapshot.resolve(directoryName))) {
            filesByDescendingSize = files.filter(file -> !file.endsWith("manifest.json"))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
        Path target = filesByDescendingSize.getFirst();
        Path source = filesByDescendingSize.get(Math.floorMod(sourceIndex, filesByDescendingSize.size()));
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
        String address = Subnets.reserveSubnet() + ".1";
        try (TuttiServer server = TuttiServer.start(configureNode(address))) {
            server.awaitReady();

            CommandResult.runTutti(List.of("restore", "--host=" + address, "--directory=" + snapshot))
                    .assertFailure(target.getFileName().toString());
        }
    }

    private static void assertContent(Configuration configuration, String transcripts) throws IOException {
        assertContent(configuration, transcripts, ConsistencyLevel.QUORUM);
    }

    /** transcripts names files that list queries, each followed by its expected rows. */
    private static void assertContent(Configuration configuration, String transcripts, ConsistencyLevel level)
            throws IOException {
        var expected = new ArrayList<String>();
        for (String name : transcripts.split(" ", -1)) {
            expected.addAll(Files.readAllLines(FIXTURES.resolve(name)));
        }
        var actual = new ArrayList<String>();
        try (CqlSession session = connectToNode(configuration)) {
            for (String line : expected) {
                if (line.startsWith(QUERY_PREFIX)) {
                    actual.add(line);
                    session.execute(SimpleStatement.newInstance(line.substring(QUERY_PREFIX.length()))
                                    .setConsistencyLevel(level))
                            .map(Row::getFormattedContents)
                            .forEach(actual::add);
                }
            }
        }
        assertThat(actual).containsExactlyElementsOf(expected);
    }

    private static CqlSession connectToNode(Configuration configuration) {
        InetSocketAddress address = Sockets.createAddress(
                configuration.node().listenAddress(), configuration.cql().clientPort());
        return Sessions.connect(address, List.of(), Login.NONE);
    }

    private Path extractFixture(String fixture, String entryName) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(FIXTURES.resolve(fixture));
                Stream<Path> entries = Files.walk(archive.getPath(entryName))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, directory.resolve(entry.toString()));
            }
        }
        return directory.resolve(entryName);
    }

    private Configuration configureNode(String address) {
        String dataDirectory = directory.resolve("data").toString();
        return Configuration.load(
                null,
                Map.of(
                        "listen_address",
                        address,
                        "data_directory",
                        dataDirectory,
                        "warm_up_timeout",
                        "0s",
                        "cluster.auto_found",
                        "true"));
    }

    private static String findFreePort(String address) throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(address))) {
            return Integer.toString(socket.getLocalPort());
        }
    }
}
