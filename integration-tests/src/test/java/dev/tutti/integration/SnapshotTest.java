package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
    /** With these, one partition spans several reads and several pages. */
    private static final int WIDE_ROW_COUNT = 300;

    private static final String WIDE_VALUE = "x".repeat(5000);
    private static final int LARGE_VALUE_BYTES = 15_100_000;

    /** With these, one row is stored as several fragments. */
    private static final int IMAGE_COUNT = 20;

    private static final int IMAGE_BYTES = 50_000;
    private static final Duration LARGE_ROW_TIMEOUT = Duration.ofSeconds(30);

    private static final String QUERY = """
            SELECT key, value, writetime(value) FROM test.pairs;
            SELECT id, position, owner, first, tags, note, writetime(note) FROM test.lists;
            DESCRIBE KEYSPACE test""";

    @TempDir
    Path directory;

    @Test
    void restoresIntoFreshNodesOfAnotherCountAndNeverUndoesDeletes() throws Exception {
        Path snapshot = directory.resolve("second");
        String location = "--directory=" + snapshot;
        CommandResult expected;
        try (var source = TestCluster.start("snapshot-source", 3)) {
            var table = new KeyValueTable(source);
            createLists(source);
            table.writeRows(0, 1500, "first");
            writeLargeCells(source);
            source.runCommand(1, "snapshot", "--directory=" + directory.resolve("first"))
                    .assertSuccess("on 3 nodes");
            source.killNodes(3);
            table.deleteRows(0, 100);
            expected = source.runCql(QUERY);
            expected.assertSuccess();

            source.runCommand(2, "snapshot", location).assertSuccess("Saved 3 tables", "on 2 nodes", "the base was");
            assertThat(countSharedFiles(snapshot, directory.resolve("first"))).isPositive();
            PathUtils.deleteDirectory(directory.resolve("first"));
            source.runCommand(2, "snapshot", location).assertFailure("must be new or empty");

            table.deleteRows(100, 200);
            source.runCommand(1, "restore", location).assertFailure("already exists");
            source.runCommand(1, "restore", location, "--rename=test=earlier").assertSuccess("1,703 rows");
            source.runCql("SELECT count(*) FROM earlier.pairs").assertSuccess("1400");
            source.runCql("SELECT count(*) FROM test.pairs").assertSuccess("1300");
        }
        try (var target = TestCluster.start("snapshot-target", 4)) {
            flipMiddleBytes(snapshot);
            target.runCommand(1, "restore", location)
                    .assertFailure(snapshot.resolve("files").toString());
            flipMiddleBytes(snapshot);

            target.runCommand(4, "restore", location).assertSuccess("1,703 rows of 3 tables");
            target.runCql("SELECT count(*) FROM test.pairs").assertSuccess("1400");

            assertThat(target.runCql(QUERY)).isEqualTo(expected);
            try (CqlSession session = target.connect(1)) {
                Row row = session.execute(
                                createQuorumStatement("SELECT ttl(note) FROM test.lists WHERE id = 2 AND position = 1"))
                        .one();
                assertThat(row.getInt(0)).isBetween(1, 99_999);
                Row large = session.execute(createQuorumStatement("SELECT cover, images FROM test.covers WHERE id = 1")
                                .setTimeout(LARGE_ROW_TIMEOUT))
                        .one();
                assertThat(large.getByteBuffer(0)).isEqualTo(createBlob(0, LARGE_VALUE_BYTES));
                assertThat(large.getMap(1, Integer.class, ByteBuffer.class))
                        .hasSize(IMAGE_COUNT)
                        .allSatisfy((index, image) -> assertThat(image).isEqualTo(createBlob(index, IMAGE_BYTES)));
            }
            target.assertConvergence();
            target.runCommand(1, "restore", location).assertFailure("already exists");
        }
    }

    @Test
    void savesOnlyTheRequestedKeyspaceAlsoWhenContinued() throws Exception {
        Path snapshot = directory.resolve("selected");
        String location = "--directory=" + snapshot;
        String secret = "q7Zp2Lk9Xw4Rb8Nv";
        try (var cluster = TestCluster.start("snapshot-keyspace", 1)) {
            cluster.runCql("""
                    CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE KEYSPACE billing WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE ROLE accountant WITH PASSWORD = 'correct horse' AND LOGIN = true;
                    CREATE ROLE player;
                    CREATE ROLE analyst;
                    GRANT SELECT ON ALL KEYSPACES TO analyst;
                    GRANT SELECT ON KEYSPACE test TO player;
                    GRANT SELECT ON KEYSPACE billing TO accountant;
                    CREATE TABLE test.pairs (key int PRIMARY KEY, value text);
                    CREATE TABLE billing.cards (id int PRIMARY KEY, number text);
                    INSERT INTO test.pairs (key, value) VALUES (1, 'first');
                    INSERT INTO billing.cards (id, number) VALUES (1, '%s')""".formatted(secret)).assertSuccess();
            createLists(cluster);
            CommandResult expected = cluster.runCql(QUERY);
            cluster.runCommand(1, "snapshot", location, "--keyspace=test").assertSuccess("Saved 2 tables");

            // This is the state before the last step, but for a file that was deleted to make room.
            Files.move(snapshot.resolve("manifest.json"), snapshot.resolve("incomplete.json"));
            Files.delete(listFiles(snapshot).getFirst());
            cluster.runCommand(1, "snapshot", location).assertFailure("with --keyspace=test");
            cluster.runCommand(1, "snapshot", location, "--keyspace=billing").assertFailure("with --keyspace=test");
            cluster.runCql("GRANT MODIFY ON KEYSPACE test TO player").assertSuccess();
            cluster.runCommand(1, "snapshot", location, "--keyspace=test", "--roles")
                    .assertFailure("without --roles");
            cluster.runCommand(1, "snapshot", location, "--keyspace=test").assertSuccess("is unusable", "Saved");

            // The same state, with files that were damaged after their copy.
            Files.move(snapshot.resolve("manifest.json"), snapshot.resolve("incomplete.json"));
            flipMiddleBytes(snapshot);
            cluster.runCommand(1, "snapshot", location, "--keyspace=test").assertSuccess("is unusable", "Saved");

            for (Path file : listFiles(snapshot)) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain(secret);
            }
            assertThat(snapshot.resolve("manifest.json"))
                    .content()
                    .contains("player", "analyst")
                    .doesNotContain("accountant");
            Path withRoles = directory.resolve("roles");
            cluster.runCommand(1, "snapshot", "--directory=" + withRoles, "--keyspace=test", "--roles")
                    .assertSuccess();
            assertThat(withRoles.resolve("manifest.json")).content().contains("accountant");

            cluster.runCql("DROP KEYSPACE test").assertSuccess();
            Path damagedFile = listFiles(snapshot).stream()
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            flipMiddleByte(damagedFile);
            cluster.runCommand(1, "restore", location).assertFailure(damagedFile.toString());
            flipMiddleByte(damagedFile);
            CommandResult restore = cluster.runCommand(1, "restore", location, "--roles");
            restore.assertSuccess("303 rows");
            assertThat(restore.output()).contains("has only the roles [analyst, player]");
            assertThat(cluster.runCql(QUERY)).isEqualTo(expected);
        }
    }

    @Test
    void restoresDroppedTableBesideTheLiveTablesOfItsKeyspace() throws Exception {
        String location = "--directory=" + directory;
        String query = "SELECT id, value, writetime(value) FROM test.dropped";
        try (var cluster = TestCluster.start("restore-table", 1)) {
            cluster.runCql("""
                    CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TYPE test.artist (name text);
                    CREATE TABLE test.dropped (id int PRIMARY KEY, value frozen<artist>);
                    CREATE TABLE test.live (id int PRIMARY KEY);
                    INSERT INTO test.dropped (id, value) VALUES (1, {name: 'Evans'});
                    INSERT INTO test.live (id) VALUES (1)""").assertSuccess();
            CommandResult expected = cluster.runCql(query);
            expected.assertSuccess("Evans");
            cluster.runCommand(1, "snapshot", location).assertSuccess();
            cluster.runCql("DROP TABLE test.dropped; DELETE FROM test.live WHERE id = 1")
                    .assertSuccess();

            cluster.runCommand(1, "restore", location).assertFailure("--table");
            cluster.runCommand(1, "restore", location, "--table=test.live").assertFailure("already exists");
            cluster.runCommand(1, "restore", location, "--table=dropped").assertFailure("must be among");
            cluster.runCommand(1, "restore", location, "--table=test.dropped").assertSuccess("1 row of 1 table");

            assertThat(cluster.runCql(query)).isEqualTo(expected);
            cluster.runCql("SELECT * FROM test.live").assertSuccess("(0 rows)");
            cluster.runCommand(1, "restore", location, "--table=test.live", "--rename=test=earlier")
                    .assertSuccess("1 row of 1 table");
            cluster.runCql("SELECT * FROM earlier.live").assertSuccess("(1 row)");
        }
    }

    /** The open of a named pipe without a writer blocks, as any access to a hung mount does. */
    @Test
    void nodeServesWhileRestoreIsBlockedOnTheSnapshotsFiles() throws Exception {
        String location = "--directory=" + directory;
        try (var cluster = TestCluster.start("restore-blocked", 1, Map.of("shards", "1"), false)) {
            cluster.runCql("""
                    CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE test.t (id int PRIMARY KEY);
                    INSERT INTO test.t (id) VALUES (1)""").assertSuccess();
            cluster.runCommand(1, "snapshot", location).assertSuccess();
            Path file = listFiles(directory).getFirst();
            Files.delete(file);
            CommandResult.runProcess(new ProcessBuilder("mkfifo", file.toString()))
                    .assertSuccess();

            Thread restore = Thread.startVirtualThread(
                    () -> cluster.runCommand(1, "restore", location, "--rename=test=restored", "--concurrency=100"));
            try {
                TestCluster.awaitCondition("the restore has begun")
                        .untilAsserted(() ->
                                cluster.runCql("DESCRIBE TABLE restored.t").assertSuccess());
                // A schema change needs a thread of the pool for disk reads, which the restore's requests would fill.
                for (int index = 0; index < 3; index++) {
                    Thread.sleep(Duration.ofSeconds(1));
                    cluster.runCql("CREATE TABLE test.t" + index + " (id int PRIMARY KEY)")
                            .assertSuccess();
                }
                assertThat(restore.isAlive()).isTrue();
            } finally {
                restore.interrupt();
                restore.join();
            }
        }
    }

    private static void writeLargeCells(TestCluster cluster) {
        cluster.runCql("CREATE TABLE test.covers (id int PRIMARY KEY, cover blob, images map<int, blob>)")
                .assertSuccess();
        try (CqlSession session = cluster.connect(1)) {
            session.execute(createQuorumStatement(
                            "UPDATE test.covers SET cover = ? WHERE id = 1", createBlob(0, LARGE_VALUE_BYTES))
                    .setTimeout(LARGE_ROW_TIMEOUT));
            for (int index = 0; index < IMAGE_COUNT; index++) {
                session.execute(createQuorumStatement(
                        "UPDATE test.covers SET images[?] = ? WHERE id = 1", index, createBlob(index, IMAGE_BYTES)));
            }
        }
    }

    /** Snapshots and restores guarantee QUORUM. At the driver's default, LOCAL_ONE, a lagging replica may answer. */
    private static SimpleStatement createQuorumStatement(String query, Object... values) {
        return SimpleStatement.newInstance(query, values).setConsistencyLevel(ConsistencyLevel.QUORUM);
    }

    private static ByteBuffer createBlob(int firstWord, int length) {
        return ByteBuffer.allocate(length).putInt(0, firstWord);
    }

    private static void createLists(TestCluster cluster) {
        String wideRows = IntStream.range(0, WIDE_ROW_COUNT)
                .mapToObj(position ->
                        "INSERT INTO lists (id, position, note) VALUES (1, %d, '%s');".formatted(position, WIDE_VALUE))
                .collect(Collectors.joining("\n"));
        cluster.runCql("""
                USE test;
                CREATE TYPE track (title text);
                CREATE TYPE zone (name text);
                ALTER TYPE track ADD zone frozen<zone>;
                CREATE TABLE lists (id int, position int, obsolete int, owner text STATIC, first frozen<track>,
                    tags set<text>,
                    PRIMARY KEY (id, position)) WITH CLUSTERING ORDER BY (position DESC) AND comment = 'original';
                INSERT INTO lists (id, position, obsolete, owner, tags) VALUES (2, 0, 5, 'ada', {'a', 'b'});
                UPDATE lists SET first = {title: 'Naima', zone: {name: 'EU'}} WHERE id = 2 AND position = 0;
                ALTER TABLE lists DROP obsolete;
                ALTER TABLE lists ADD note text;
                INSERT INTO lists (id, position, note) VALUES (2, 1, 'expiring') USING TIMESTAMP 42 AND TTL 100000;
                INSERT INTO lists (id, position) VALUES (2, 7);
                DELETE FROM lists WHERE id = 2 AND position > 5;
                ALTER TABLE lists WITH gc_grace_seconds = 3600;
                """ + wideRows).assertSuccess();
    }

    /** Damages every file, since the restore skips the ranges that another replica saved. A second call undoes it. */
    private static void flipMiddleBytes(Path snapshot) throws IOException {
        for (Path file : listFiles(snapshot)) {
            flipMiddleByte(file);
        }
    }

    static void flipMiddleByte(Path file) {
        try {
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long countSharedFiles(Path snapshot, Path base) throws IOException {
        long sharedCount = 0;
        for (Path file : listFiles(snapshot)) {
            Path baseFile = base.resolve(snapshot.relativize(file));
            sharedCount += Files.exists(baseFile) && Files.isSameFile(file, baseFile) ? 1 : 0;
        }
        return sharedCount;
    }

    private static List<Path> listFiles(Path snapshot) throws IOException {
        try (Stream<Path> files = Files.list(snapshot.resolve("files"))) {
            return files.toList();
        }
    }
}
