package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketRepository;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots in a real S3 server. */
class BucketSnapshotTest {
    private static final String MANUAL_URL = "s3://" + SeaweedServer.BUCKET + "/manual";
    private static final String SCHEDULED_URL = "s3://" + SeaweedServer.BUCKET + "/scheduled/main";

    /** Its file needs a multipart upload. */
    private static final int LARGE_VALUE_BYTES = 9_000_000;

    private static final Duration LARGE_ROW_TIMEOUT = Duration.ofSeconds(30);
    private static final String QUERY = "SELECT key, value, writetime(value) FROM test.pairs";

    @TempDir
    Path directory;

    @Test
    void savesThroughFaultsAndOnScheduleAndRestoresIntoAnotherCluster() throws Exception {
        try (var server = new SeaweedServer(directory);
                var proxy = new FaultyHttpProxy(server.getAddress(), SeaweedServer.PORT)) {
            server.createBucket();
            var manual = new BucketRepository(BucketLocation.parse(MANUAL_URL, server.getEndpoint()));
            var scheduled = new BucketRepository(BucketLocation.parse(SCHEDULED_URL, server.getEndpoint()));
            String endpoint = "--endpoint=" + proxy.getEndpoint();
            String location = "--directory=" + MANUAL_URL;
            Map<String, String> settings = Map.of(
                    "shards", "1",
                    "backup.location", SCHEDULED_URL,
                    "backup.endpoint", server.getEndpoint(),
                    "backup.interval", "2s",
                    "backup.keep", "1",
                    "backup.keep_daily", "0");
            CommandResult expected;
            try (var source = TestCluster.start("bucket-source", 3, settings, true)) {
                var table = new KeyValueTable(source);
                table.writeRows(0, 500, "first");
                writeLargeValue(source);
                table.deleteRows(0, 100);
                expected = source.runCql(QUERY);

                proxy.setFaulty(true);
                source.runCommand(1, "snapshot", location, endpoint).assertSuccess("on 3 nodes", "snapshot 1");
                proxy.setFaulty(false);
                assertThat(proxy.getInjectedFaults())
                        .contains("PUT THROTTLE", "PUT CUT_REQUEST", "PUT LOSE_RESPONSE", "PUT CUT_RESPONSE");

                flipBitsOfFiles(manual.store());
                source.runCommand(1, "restore", location, endpoint, "--rename=test=damaged")
                        .assertFailure("manual/files/");
                source.runCql("DROP KEYSPACE damaged").assertSuccess();
                source.runCommand(2, "snapshot", location, endpoint, "--keep=1").assertSuccess("snapshot 2");
                source.runCommand(2, "snapshot", location, endpoint, "--keyspace=test")
                        .assertFailure("without --keyspace");

                long nowMillis = System.currentTimeMillis();
                Listing first = waitForSnapshotAfter(scheduled, nowMillis);
                Listing second = waitForSnapshotAfter(scheduled, first.startMillis());
                assertThat(second.sizeBytes()).isGreaterThan(LARGE_VALUE_BYTES);
                assertThat(second.uploadedBytes()).isLessThan(LARGE_VALUE_BYTES);
                try (AdminClient client = source.getNode(1).createAdminClient()) {
                    assertThat(client.fetchMetrics()).contains("tutti_backup_timestamp_seconds");
                }
                for (int number = 1; number <= 3; number++) {
                    assertThat(Files.readString(source.getNode(number).getLogFile()))
                            .doesNotContain(System.getenv("AWS_SECRET_ACCESS_KEY"));
                }
            }
            assertThat(scheduled.readIndex().snapshots()).hasSize(1);
            CommandResult.runTutti(List.of("snapshots", location, endpoint, "--pin=2"))
                    .assertSuccess("yes");

            try (var target = TestCluster.start("bucket-target", 1)) {
                target.runCommand(1, "snapshot", location, endpoint).assertFailure("another cluster");
                target.runCommand(1, "restore", location, endpoint, "--snapshot=1")
                        .assertFailure("has no snapshot 1");
                proxy.setFaulty(true);
                target.runCommand(1, "restore", location, endpoint, "--rename=test=manual", "--concurrency=1")
                        .assertSuccess("401 rows");
                proxy.setFaulty(false);
                target.runCommand(1, "restore", "--directory=" + SCHEDULED_URL, endpoint)
                        .assertSuccess("401 rows");
                for (String keyspace : List.of("test", "manual")) {
                    target.runCql("ALTER KEYSPACE " + keyspace
                                    + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}")
                            .assertSuccess();
                    assertThat(target.runCql(QUERY.replace("test", keyspace))).isEqualTo(expected);
                    assertThat(readLargeValue(target, keyspace).equals(createLargeValue()))
                            .as("the large value of %s is intact", keyspace)
                            .isTrue();
                }
            }
        }
    }

    private static Listing waitForSnapshotAfter(BucketRepository repository, long startMillis) {
        return TestCluster.awaitCondition("a scheduled snapshot")
                .ignoreExceptions()
                .until(
                        () -> repository.readIndex().findLatest().orElseThrow(),
                        latest -> latest.startMillis() > startMillis);
    }

    private static void flipBitsOfFiles(ObjectStore store) throws IOException {
        for (String key : store.listKeys(BucketKeys.FILES, BucketKeys.FILES, BucketKeys.FILES + "~")) {
            byte[] content = store.findContent(key).orElseThrow().bytes();
            content[content.length / 2] ^= 1;
            store.write(key, content);
        }
    }

    private static void writeLargeValue(TestCluster cluster) {
        cluster.runCql("CREATE TABLE test.covers (id int PRIMARY KEY, cover blob)")
                .assertSuccess();
        try (CqlSession session = cluster.connect(1)) {
            session.execute(
                    SimpleStatement.newInstance("UPDATE test.covers SET cover = ? WHERE id = 1", createLargeValue())
                            .setTimeout(LARGE_ROW_TIMEOUT));
        }
    }

    private static ByteBuffer readLargeValue(TestCluster cluster, String keyspace) {
        try (CqlSession session = cluster.connect(1)) {
            return session.execute(SimpleStatement.newInstance("SELECT cover FROM " + keyspace + ".covers WHERE id = 1")
                            .setTimeout(LARGE_ROW_TIMEOUT))
                    .one()
                    .getByteBuffer(0);
        }
    }

    private static ByteBuffer createLargeValue() {
        var content = new byte[LARGE_VALUE_BYTES];
        new SplittableRandom(1).nextBytes(content);
        return ByteBuffer.wrap(content);
    }
}
