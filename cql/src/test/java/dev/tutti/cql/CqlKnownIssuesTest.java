package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The open bugs of the CQL front end that README.md lists. Each test asserts the correct behavior. */
class CqlKnownIssuesTest {
    private static final int MAX_PAGE_BYTES = 10_000;

    private final TestNode node = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 100, MAX_PAGE_BYTES, 1 << 20));

    @Test
    @ExpectedFailure("values of all pages")
    void showsWholeWriteAcrossPages() {
        TestClient client = node.connect();
        client.run(
                "CREATE TABLE t (k int, c int, v int, PRIMARY KEY (k, c))",
                "UPDATE t SET v = 1 WHERE k = 1 AND c IN (0, 1, 2, 3)");
        applyBeforeSecondRead(client, "UPDATE t SET v = 2 WHERE k = 1 AND c IN (0, 1, 2, 3)");

        List<String> values = client.selectPages("SELECT v FROM t WHERE k = 1", 2).stream()
                .flatMap(List::stream)
                .toList();

        assertThat(values).hasSize(4);
        assertThat(Set.copyOf(values)).as("values of all pages").hasSize(1);
    }

    @Test
    @ExpectedFailure("values of one response")
    void showsWholeWriteInLargeResponseFromDifferingReplicas() {
        TestClient client = node.connect();
        client.run(
                "CREATE TABLE t (k int, c int, v int, PRIMARY KEY (k, c))",
                "UPDATE t SET v = 1 WHERE k = 1 AND c IN (0, 1, 2, 3)");
        Runnable selectLaggingReplica = node.data.captureRows();
        client.run("UPDATE t SET v = 2 WHERE k = 1 AND c IN (0, 1, 2, 3)");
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
    @ExpectedFailure("count beside a short-lived pair of rows")
    void countsWholeWriteWhoseDeletionIsRepairedDuringTheCount() {
        TestClient client = node.connect();
        client.run(
                "CREATE TABLE t (k int, c int, v int, PRIMARY KEY (k, c))",
                "UPDATE t SET v = 1 WHERE k = 1 AND c IN (1, 2, 3, 4)");
        // Reads omit repaired tombstones, so the partition then looks as it did before the write.
        Runnable deleteAndRepairPair = node.data.captureRows();
        client.run("UPDATE t SET v = 1 WHERE k = 1 AND c IN (0, 5)");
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
    @ExpectedFailure("read of 300 KiB beside a large result")
    void servesMediumReadWhileLargeResultHoldsThePool() {
        TestClient client = node.connect();
        client.run("CREATE TABLE t (k int PRIMARY KEY, v blob)");
        client.call(TestClient.createExecute(
                client.prepare("INSERT INTO t (k, v) VALUES (1, ?)"), ByteBuffer.allocate(300 << 10)));
        MemoryAccount memory = node.loop.getMemory();
        memory.createReservation(MemoryPool.RESULT).forceResize(memory.getSharedCapacityBytes(MemoryPool.RESULT));

        assertThat(client.call(new Query("SELECT v FROM t WHERE k = 1")))
                .as("read of 300 KiB beside a large result")
                .isInstanceOf(Rows.class);
    }

    @Test
    @ExpectedFailure("response to an unrelated PREPARE")
    void preparesForNodeJsConcurrentlyWithOldIdOfDroppedTable() {
        TestClient operator = node.connect();
        operator.run("CREATE TABLE t (k int PRIMARY KEY)", "CREATE TABLE u (k int PRIMARY KEY)");
        // Like those of b18cc03, the id of another driver has no text checksum.
        Prepared outdated = operator.prepare("SELECT k FROM ks.t");
        operator.run("DROP TABLE t");
        var client = new TestClient(node.simulation, node.loop, node.createService(CqlSettings.DEFAULTS));
        client.call(new Startup(Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", "Apache Cassandra Node.js Driver")));
        client.call(TestClient.createExecute(outdated));
        // The next request has another stream id, so the client may have sent it before it read this response.
        client.send(client.encode(2, new Prepare("SELECT k FROM ks.t")));
        client.receiveFrame();

        assertThat(client.call(new Prepare("SELECT k FROM ks.u")))
                .as("response to an unrelated PREPARE")
                .isInstanceOf(Prepared.class);
    }

    private void applyBeforeSecondRead(TestClient client, String statement) {
        node.data.setWritesApplied(false);
        client.run(statement);
        Mutation mutation = node.data.getMutations().getLast();
        int initialReadCount = node.data.getReadCount();
        node.data.setReadListener(() -> {
            if (node.data.getReadCount() == initialReadCount + 2) {
                node.data.apply(mutation);
            }
        });
    }
}
