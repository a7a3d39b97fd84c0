package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Follows the steps of docs/develop/migration.md, with a second keyspace in the role of Cassandra. */
class MigrationGuideTest {
    private static final long HOUR_MICROS = Duration.ofHours(1).toNanos() / 1_000;
    private static final String TABLE =
            "likes (id int PRIMARY KEY, liked_at int, note text) WITH default_time_to_live = 86400";
    private static final String EXPIRING = " AND TTL 6";
    private static final String PERMANENT = " AND TTL 0";

    private final long cutoffMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private CqlSession session;

    @Test
    void targetEqualsTheSourceAfterExpiryAndLateWrites() throws Exception {
        try (TestCluster cluster = TestCluster.start("migration", 1);
                CqlSession connection = cluster.connect(1)) {
            session = connection;
            for (String keyspace : List.of("source", "target")) {
                session.execute("CREATE KEYSPACE " + keyspace
                        + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            }
            session.execute("CREATE TABLE source." + TABLE);
            session.execute("CREATE TABLE target." + TABLE + " AND import_mode = true");

            // At the scan, this row has outlived its INSERT.
            insertLike(7, -3 * HOUR_MICROS, " AND TTL 1");
            TestCluster.awaitCondition("the INSERT has expired")
                    .until(() -> readRows("source").isEmpty());
            write("UPDATE %s.likes USING TIMESTAMP %d" + EXPIRING + " SET note = 'b' WHERE id = 7", -HOUR_MICROS);

            insertLike(1, -3 * HOUR_MICROS, EXPIRING);
            for (int id = 2; id <= 6; id++) {
                insertLike(id, -3 * HOUR_MICROS, PERMANENT);
            }
            deleteLike(3, -HOUR_MICROS);
            // Writes of devices that were offline, which step 4 waits for.
            deleteLike(2, -2 * HOUR_MICROS);
            insertLike(3, -2 * HOUR_MICROS, PERMANENT);

            Instant readTime = Instant.now();
            List<Row> rows = session.execute("SELECT id, liked_at, WRITETIME(liked_at), TTL(liked_at), note,"
                            + " WRITETIME(note), TTL(note) FROM source.likes")
                    .all();
            deleteLike(4, 0);
            insertLike(5, 1, EXPIRING);
            rows.forEach(row -> copyRow(row, readTime));
            session.execute("ALTER TABLE target.likes WITH import_mode = false");

            TestCluster.awaitCondition("the source has only the permanent row")
                    .until(() -> readRows("source").size() == 1);
            TestCluster.awaitCondition("the target equals the source")
                    .untilAsserted(() -> assertThat(readRows("target")).isEqualTo(readRows("source")));
            // Without its cells, the permanent row is kept only by its copied primary key.
            write("DELETE liked_at, note FROM %s.likes USING TIMESTAMP %d WHERE id = 6", 2);
            assertThat(readRows("target")).hasSize(1).isEqualTo(readRows("source"));
        }
    }

    private void insertLike(int id, long offsetMicros, String ttlClause) {
        write(
                "INSERT INTO %s.likes (id, liked_at, note) VALUES (" + id + ", 1, 'a') USING TIMESTAMP %d" + ttlClause,
                offsetMicros);
    }

    private void deleteLike(int id, long offsetMicros) {
        write("DELETE FROM %s.likes USING TIMESTAMP %d WHERE id = " + id, offsetMicros);
    }

    /** Step 3. The timestamp is {@code offsetMicros} after the cutoff. */
    private void write(String template, long offsetMicros) {
        for (String keyspace : offsetMicros >= 0 ? List.of("source", "target") : List.of("source")) {
            session.execute(template.formatted(keyspace, cutoffMicros + offsetMicros));
        }
    }

    /** Steps 5 and 6. Only INSERT sets liked_at, so it has the TTL of the row. */
    private void copyRow(Row row, Instant readTime) {
        for (String column : List.of("liked_at", "note")) {
            int index = row.firstIndexOf(column);
            long timestampMicros = row.getLong(index + 1);
            if (!row.isNull(index) && timestampMicros < cutoffMicros) {
                writeUnlessExpired(
                        "UPDATE target.likes USING TIMESTAMP " + timestampMicros + " AND TTL %d SET " + column
                                + " = ? WHERE id = ?",
                        row.get(index + 2, Integer.class),
                        readTime,
                        row.getObject(index),
                        row.getInt("id"));
            }
        }
        if (row.isNull("liked_at")) {
            return;
        }
        writeUnlessExpired(
                "INSERT INTO target.likes (id) VALUES (?) USING TIMESTAMP " + (cutoffMicros - 1) + " AND TTL %d",
                row.get(row.firstIndexOf("liked_at") + 2, Integer.class),
                readTime,
                row.getInt("id"));
    }

    private void writeUnlessExpired(String template, Integer scannedTtl, Instant readTime, Object... values) {
        long ttlSeconds = scannedTtl == null ? 0 : scannedTtl - ChronoUnit.SECONDS.between(readTime, Instant.now());
        if (scannedTtl == null || ttlSeconds >= 1) {
            session.execute(template.formatted(ttlSeconds), values);
        }
    }

    private List<String> readRows(String keyspace) {
        return session.execute("SELECT id, liked_at, note, WRITETIME(note), TTL(note) FROM " + keyspace + ".likes")
                .map(Row::getFormattedContents)
                .all();
    }
}
