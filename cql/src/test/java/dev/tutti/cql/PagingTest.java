package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import dev.tutti.core.data.Mutation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PagingTest {
    private final TestNode node = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 100, 10_000, 1 << 20));
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (k int, c int, s int STATIC, v text, PRIMARY KEY (k, c))");
    }

    private void insertRows(int key, int rowCount, String value) {

        client.run("UPDATE t SET s = 1, v = '" + value + "' WHERE k = " + key + " AND c IN (" + joinRange(0, rowCount)
                + ")");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t",
                "SELECT * FROM t LIMIT 23",
                "SELECT * FROM t PER PARTITION LIMIT 3",
                "SELECT DISTINCT k, s FROM t",
                "SELECT k, count(*), max(c) FROM t GROUP BY k",
                "SELECT k, c, count(v) FROM t GROUP BY k, c PER PARTITION LIMIT 3 LIMIT 17",
                "SELECT JSON c, sum(c) FROM t WHERE k = 9 GROUP BY c ORDER BY c DESC",
                "SELECT * FROM t WHERE k IN (9, 0, 4, 77, 5) PER PARTITION LIMIT 4 LIMIT 11",
                "SELECT * FROM t WHERE k = 9 ORDER BY c DESC",
                "SELECT * FROM t WHERE k = 9 AND c IN (1, 2, 3, 7, 8) ORDER BY c DESC LIMIT 3"
            })
    void returnsTheUnpagedResultAtEveryPageSize(String query) {
        for (int key = 0; key < 10; key++) {
            insertRows(key, key + 1, "");
            client.run("DELETE FROM t WHERE k = " + key + " AND c IN (0, 2)");
        }
        List<String> expectedRows = client.select(query);
        assertThat(expectedRows).hasSizeGreaterThan(2);

        for (int pageSize = 1; pageSize <= expectedRows.size() + 1; pageSize++) {
            List<List<String>> pages = client.selectPages(query, pageSize);

            assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(expectedRows);
            assertThat(pages.subList(0, pages.size() - 1))
                    .extracting(List::size)
                    .allMatch(Predicate.isEqual(pageSize));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    SELECT k, v FROM t WHERE k = 1 LIMIT 3                 | 5000 | 0    | 0
                    SELECT k, v FROM t WHERE k = 1 ORDER BY c DESC         | 7    | 0    | 0
                    SELECT k, v FROM t WHERE k IN (0, 1)                   | 9    | 0    | 0
                    SELECT k, v FROM t PER PARTITION LIMIT 5               | 3    | 0    | 0
                    SELECT k, v FROM t WHERE k IN (0, 1) ORDER BY c        | 0    | 0    | 0
                    SELECT k, v FROM t WHERE k = 1 LIMIT 20                | 5000 | 5000 | 0
                    SELECT k, v FROM t WHERE k = 1 LIMIT 20                | 0    | 5000 | 0
                    SELECT k, v FROM t WHERE k = 1                         | 5000 | 0    | 100
                    SELECT k, v FROM t WHERE k = 1                         | 0    | 0    | 100
                    """)
    void showsWholeBatchesInEachPage(String query, int pageSize, int deletedRowCount, int paddingColumnCount) {
        String padding = "x".repeat(400);
        for (int index = 0; index < paddingColumnCount; index++) {
            client.run("ALTER TABLE t ADD p" + index + " text");
            client.run("UPDATE t SET p%d = '%s' WHERE k = 1 AND c IN (%s)"
                    .formatted(index, padding, joinRange(0, 10) + "," + joinRange(9_000, 9_010)));
        }
        if (deletedRowCount > 0) {
            client.run("DELETE FROM t WHERE k = 1 AND c IN (" + joinRange(10, 10 + deletedRowCount) + ")");
        }
        var batches = new ArrayList<Mutation>();
        for (int version = 0; version < 400; version++) {
            client.run("UPDATE t SET v = '%d' WHERE k = 1 AND c IN (%s, %s)"
                    .formatted(version, joinRange(0, 10), joinRange(9_000, 9_010)));
            batches.add(node.data.getMutations().getLast());
            node.data.setWritesApplied(false);
        }
        Iterator<Mutation> nextBatch = batches.iterator();
        node.data.setReadListener(() -> node.data.apply(nextBatch.next()));

        for (int repetition = 0; repetition < 8; repetition++) {
            List<List<String>> pages = client.selectPages(query, pageSize);
            assertThat(pages.stream().flatMap(List::stream)).hasSizeGreaterThan(2);
            assertThat(pages).allSatisfy(page -> assertThat(Set.copyOf(page)).hasSizeLessThan(2));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT count(*) FROM t WHERE k = 1", "SELECT count(*) FROM t"})
    void countsWholeBatches(String query) {
        insertRows(1, 10_000, "");
        node.data.setWritesApplied(false);
        var batches = new ArrayList<Mutation>();
        for (int row = 0; row < 50; row++) {
            client.run("DELETE FROM t WHERE k = 1 AND c IN (%d, %d)".formatted(row, 9_000 + row));
            batches.add(node.data.getMutations().getLast());
        }
        Iterator<Mutation> nextBatch = batches.iterator();
        node.data.setReadListener(() -> node.data.apply(nextBatch.next()));
        int countDuringBatches = Integer.parseInt(client.select(query).getFirst());
        node.data.setReadListener(() -> {});

        assertThat(client.select(query)).containsExactly(String.valueOf(countDuringBatches));
        assertThat(countDuringBatches).isLessThan(10_000);
    }

    private static String joinRange(int start, int end) {
        return IntStream.range(start, end).mapToObj(String::valueOf).collect(Collectors.joining(","));
    }

    @Test
    void passesDeletedPartitionsInFewRangeScans() {
        client.run("DELETE FROM t WHERE k IN (" + joinRange(0, 8_000) + ")");

        assertThat(client.select("SELECT k FROM t LIMIT 1")).isEmpty();

        assertThat(node.data.getRangeScanCount()).isLessThan(80);
    }

    @Test
    void fillsLimitBeyondMoreTombstonesThanOneReadExamines() {
        insertRows(1, 10_000, "");
        client.run("DELETE FROM t WHERE k = 1 AND c < 9998");

        assertThat(client.select("SELECT c FROM t WHERE k = 1 LIMIT 1")).containsExactly("9998");
    }

    @Test
    void endsSlowPagesEarlyButNeverWithoutRows() {
        for (int key = 0; key < 40; key++) {
            insertRows(key, key % 10 == 0 ? 2 : 1, "");
        }
        node.data.setMaxDelay(Duration.ofSeconds(1));

        List<List<String>> pages =
                client.selectPages("SELECT k FROM t WHERE k IN (%s) AND c = 1".formatted(joinRange(0, 40)), 100);

        assertThat(pages.stream().flatMap(List::stream)).containsExactly("0", "10", "20", "30");
        assertThat(pages.subList(0, pages.size() - 1)).isNotEmpty().noneMatch(List::isEmpty);
    }

    @Test
    void boundsPagesAndUnpagedResultsBySize() {
        insertRows(1, 200, "x".repeat(1_000));

        assertThat(client.selectPages("SELECT v FROM t", 5_000)).hasSizeGreaterThanOrEqualTo(20);
        assertThat(client.getError("SELECT v FROM t")).startsWith("INVALID").contains("160000");
        assertThat(client.select("SELECT count(*) FROM t")).containsExactly("200");
    }

    @Test
    void refusesDamagedAndForeignPagingStates() {
        insertRows(1, 5, "");
        client.run("CREATE TABLE other (k int PRIMARY KEY)");
        ByteBuffer state =
                client.selectPage("SELECT * FROM t WHERE k = 1", 2, null).getMetadata().pagingState;
        var bytes = new byte[state.remaining()];
        state.duplicate().get(bytes);

        assertThat(getError("SELECT * FROM t WHERE k = 2", bytes)).startsWith("INVALID");
        assertThat(getError("SELECT * FROM other", bytes)).startsWith("INVALID").contains("another table");
        for (int index = 0; index < bytes.length; index++) {
            byte[] damaged = bytes.clone();
            damaged[index] ^= 0x40;
            assertThat(getError("SELECT * FROM t WHERE k = 1", damaged)).startsWith("INVALID");
        }
    }

    private String getError(String query, byte[] pagingState) {
        return TestClient.formatError(client.call(new Query(
                query, TestClient.createOptions(TestClient.QUORUM, List.of(), 2, ByteBuffer.wrap(pagingState)))));
    }

    /** Fills partition 1 with the rows 0 to 9 and 9,000 to 9,009, of which one read returns at most half. */
    private void createPartitionBeyondOneRead() {
        client.run("UPDATE t SET s = 0, v = '0' WHERE k = 1 AND c IN (%s, %s)"
                .formatted(joinRange(0, 10), joinRange(9_000, 9_010)));
        node.data.setMaxReadRowCount(8);
    }

    /** Applies the next of statements before each read that follows the first skippedReadCount. */
    private void applyBeforeReads(int skippedReadCount, List<String> statements) {
        node.data.setWritesApplied(false);
        var mutations = new ArrayDeque<Mutation>();
        for (String statement : statements) {
            client.run(statement);
            mutations.add(node.data.getMutations().getLast());
        }
        int lastSkippedRead = node.data.getReadCount() + skippedReadCount;
        node.data.setReadListener(() -> {
            if (node.data.getReadCount() > lastSkippedRead && !mutations.isEmpty()) {
                node.data.apply(mutations.remove());
            }
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT v FROM t WHERE k = 1                                     | 0    | UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)
            SELECT v FROM t WHERE k = 1 ORDER BY c DESC                     | 0    | UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)
            SELECT v FROM t WHERE k IN (0, 1) ORDER BY c                    | 0    | UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)
            SELECT s FROM t WHERE k = 1                                     | 0    | UPDATE t SET s = 1 WHERE k = 1
            SELECT count(*) FROM t                                          | 5000 | DELETE FROM t WHERE k = 1 AND c IN (0, 9009)
            SELECT c, count(*) FROM t WHERE k = 1                           | 5000 | DELETE FROM t WHERE k = 1
            SELECT min(c), max(c), sum(c), avg(c) FROM t                    | 5000 | DELETE FROM t WHERE k = 1 AND c IN (0, 9009)
            SELECT min(v), max(v), count(v) FROM t WHERE k = 1              | 5000 | UPDATE t SET v = '1' WHERE k = 1 AND c IN (-1, 9999)
            SELECT c, sum(c) FROM t GROUP BY k                              | 5000 | DELETE FROM t WHERE k = 1 AND c IN (0, 9009)
            SELECT v FROM t WHERE k IN (0, 1) GROUP BY k, c ORDER BY c      | 0    | UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)
            SELECT count(*) FROM t WHERE k = 1                              | 5000 | UPDATE t SET v = '1' WHERE k = 1 AND c IN (-1, 9999)
            SELECT c FROM t WHERE k = 1 AND v = '1' LIMIT 1 ALLOW FILTERING | 5000 | UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)
            """)
    void showsAWriteWholeInAResponseThatJoinsSeveralReads(String query, int pageSize, String write) {
        int resultAfterCount = 0;
        for (int skippedReadCount = 0; skippedReadCount < 25; skippedReadCount++) {
            client.run("DELETE FROM t WHERE k = 1");
            createPartitionBeyondOneRead();
            List<String> resultBefore = client.select(query);
            applyBeforeReads(skippedReadCount, List.of(write));

            List<String> result = client.selectPages(query, pageSize).getFirst();

            node.data.setReadListener(() -> {});
            node.data.setWritesApplied(true);
            node.data.apply(node.data.getMutations().getLast());
            List<String> resultAfter = client.select(query);
            assertThat(result)
                    .as("with a write after %d reads", skippedReadCount)
                    .isIn(resultBefore, resultAfter);
            resultAfterCount += result.equals(resultAfter) ? 1 : 0;
        }
        assertThat(resultAfterCount).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsAPartitionThatGrowsAtOneEndDuringEveryRead(boolean isAtStart) {
        client.run("UPDATE t SET v = '0' WHERE k = 1 AND c IN (" + joinRange(0, 3_000) + ")");
        node.data.setMaxReadRowCount(700);
        applyBeforeReads(
                0,
                IntStream.range(0, 200)
                        .mapToObj(index -> isAtStart ? -2 - 2 * index : 10_000 + 2 * index)
                        .map(row -> "UPDATE t SET v = '1' WHERE k = 1 AND c IN (%d, %d)".formatted(row, row + 1))
                        .toList());

        int count = Integer.parseInt(
                client.select("SELECT count(*) FROM t WHERE k = 1").getFirst());

        assertThat(count).isEven().isBetween(3_002, 3_398);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ASC", "DESC"})
    void countsAPartitionWhoseFirstRowsAreTrimmedDuringEveryRead(String direction) {
        client.run("UPDATE t SET v = '0' WHERE k = 1 AND c IN (" + joinRange(0, 3_000) + ")");
        node.data.setMaxReadRowCount(700);
        applyBeforeReads(
                0,
                IntStream.range(1, 200)
                        .mapToObj(index -> "DELETE FROM t WHERE k = 1 AND c "
                                + (direction.equals("ASC") ? "< " + 2 * index : ">= " + (3_000 - 2 * index)))
                        .toList());

        int count = Integer.parseInt(client.select("SELECT count(*) FROM t WHERE k = 1 ORDER BY c " + direction)
                .getFirst());

        assertThat(count).isEven().isBetween(2_604, 2_998);
    }

    @ParameterizedTest
    @CsvSource({"ASC, 2", "ASC, -2", "DESC, 2", "DESC, -2"})
    void endsWithinAPartitionWhoseFirstRowMovesDuringEveryRead(String direction, int step) {
        int sign = direction.equals("ASC") ? 1 : -1;
        client.run("UPDATE t SET v = '0' WHERE k = 1 AND c IN (" + joinRange(-2_000, 2_001) + ")");
        node.data.setMaxReadRowCount(700);
        String write = (step < 0 ? "UPDATE t SET v = '0'" : "DELETE FROM t") + " WHERE k = 1 AND c IN (%d, %d)";
        applyBeforeReads(
                0,
                IntStream.range(0, 200)
                        .map(index -> -2_000 + Math.min(step, 0) + step * index)
                        .mapToObj(row -> write.formatted(sign * row, sign * (row + 1)))
                        .toList());

        List<String> rows = client.select("SELECT c FROM t WHERE k = 1 ORDER BY c " + direction + " LIMIT 1800");

        int firstRow = Integer.parseInt(rows.getFirst());
        assertThat(firstRow).isEven();
        assertThat(rows)
                .isEqualTo(IntStream.range(0, 1_800)
                        .mapToObj(index -> Integer.toString(firstRow + sign * index))
                        .toList());
    }

    @Test
    void showsWholeWriteInLargeResponseFromDifferingReplicas() {
        client.run("UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 1, 2, 3)");
        Runnable selectLaggingReplica = node.data.captureRows();
        client.run("UPDATE t SET v = '2' WHERE k = 1 AND c IN (0, 1, 2, 3)");
        Runnable selectCurrentReplica = node.data.captureRows();
        node.data.setMaxReadRowCount(2);

        for (int readIndex = 1; readIndex <= 10; readIndex++) {
            int hedgedRead = node.data.getReadCount() + readIndex;
            node.data.setReadListener(
                    () -> (node.data.getReadCount() == hedgedRead ? selectCurrentReplica : selectLaggingReplica).run());

            // The client's default level is ONE.
            assertThat(Set.copyOf(client.select("SELECT v FROM t WHERE k = 1")))
                    .as("values of one response")
                    .hasSize(1);
        }
    }

    @Test
    void countsWholeWriteWhoseDeletionIsRepairedDuringTheCount() {
        client.run("UPDATE t SET v = '1' WHERE k = 1 AND c IN (1, 2, 3, 4)");
        // Once its tombstones are purged, the partition looks as it did before the write.
        Runnable deleteAndRepairPair = node.data.captureRows();
        client.run("UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 5)");
        Runnable writePair = node.data.captureRows();
        node.data.setMaxReadRowCount(3);

        for (int readIndex = 1; readIndex <= 10; readIndex++) {
            int overlappingRead = node.data.getReadCount() + readIndex;
            node.data.setReadListener(
                    () -> (node.data.getReadCount() == overlappingRead ? writePair : deleteAndRepairPair).run());

            assertThat(client.select("SELECT count(*) FROM t WHERE k = 1").getFirst())
                    .as("count beside a short-lived pair of rows")
                    .isIn("4", "6");
        }
    }

    @Test
    void countsAPartitionWhoseMiddleRowIsUpdatedDuringEveryRead() {
        createPartitionBeyondOneRead();
        applyBeforeReads(0, Collections.nCopies(200, "UPDATE t SET v = '1' WHERE k = 1 AND c = 9"));

        assertThat(client.select("SELECT count(*) FROM t WHERE k = 1")).containsExactly("20");
    }

    @Test
    void showsWholeWriteThatMakesRowsOutgrowTheirRead() {
        for (int skippedReadCount = 0; skippedReadCount < 25; skippedReadCount++) {
            client.run("DELETE FROM t WHERE k = 1");
            createPartitionBeyondOneRead();
            applyBeforeReads(
                    skippedReadCount, List.of("UPDATE t SET v = '0' WHERE k = 1 AND c IN (" + joinRange(10, 40) + ")"));

            assertThat(client.select("SELECT count(*) FROM t WHERE k = 1").getFirst())
                    .isIn("20", "50");

            node.data.setReadListener(() -> {});
            node.data.setWritesApplied(true);
        }
    }

    /** The guarantees state this limit. */
    @Test
    void readsEachPageAtItsOwnMoment() {
        insertRows(1, 4, "old");
        node.data.setMaxReadRowCount(8);
        applyBeforeReads(1, List.of("UPDATE t SET v = 'new' WHERE k = 1 AND c IN (0, 1, 2, 3)"));

        assertThat(client.selectPages("SELECT v FROM t WHERE k = 1", 2))
                .containsExactly(List.of("'old'", "'old'"), List.of("'new'", "'new'"));
    }

    @Test
    void refusesALimitedResponseWhoseFirstAndLastRowsChangeDuringEveryRead() {
        client.run("UPDATE t SET v = '0' WHERE k = 1 AND c IN (" + joinRange(0, 3_000) + ")");
        node.data.setMaxReadRowCount(700);
        applyBeforeReads(
                0,
                IntStream.range(1, 200)
                        .mapToObj(index -> "UPDATE t SET v = '1' WHERE k = 1 AND c IN (%d, 1550)".formatted(-index))
                        .toList());

        assertThat(client.getError("SELECT v FROM t WHERE k = 1 LIMIT 1800")).contains("changed during each");
    }

    @Test
    void countsInsertedRowsWhileTheirOtherColumnsAreUpdated() {
        IntStream.range(0, 20).forEach(row -> client.run("INSERT INTO t (k, c) VALUES (1, " + row + ")"));
        node.data.setMaxReadRowCount(8);
        applyBeforeReads(0, Collections.nCopies(200, "UPDATE t SET s = 1, v = '1' WHERE k = 1 AND c IN (0, 10, 19)"));

        assertThat(client.select("SELECT count(*) FROM t WHERE k = 1")).containsExactly("20");
    }

    /** The early row is absent whenever it is read, although it exists while the late one is absent. */
    @Test
    void noticesARowThatWasWrittenAndDeletedBetweenTwoReads() {
        createPartitionBeyondOneRead();
        String move =
                "BEGIN BATCH DELETE FROM t WHERE k = 1 AND c = %d; INSERT INTO t (k, c) VALUES (1, %d); APPLY BATCH";
        for (int skippedReadCount = 0; skippedReadCount < 25; skippedReadCount++) {
            applyBeforeReads(skippedReadCount, List.of(move.formatted(9_009, -1), move.formatted(-1, 9_009)));

            assertThat(client.select("SELECT count(*) FROM t WHERE k = 1")).containsExactly("20");

            node.data.setReadListener(() -> {});
            node.data.apply(node.data.getMutations().getLast());
        }
    }

    @Test
    void refusesAResponseWhosePartitionChangesAtBothEndsDuringEveryRead() {
        createPartitionBeyondOneRead();
        applyBeforeReads(0, Collections.nCopies(200, "UPDATE t SET v = '1' WHERE k = 1 AND c IN (0, 9009)"));

        assertThat(client.getError("SELECT v FROM t WHERE k = 1"))
                .startsWith("INVALID")
                .contains("changed during each", "cql.allow_partial_writes_in_large_results");
    }
}
