package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ResultMemoryTest {
    private static final int VALUE_BYTES = 300 << 10;
    private static final int LARGE_KEY_COUNT = 20;
    private static final String SELECT_SMALL = "SELECT v FROM t WHERE k = -1 LIMIT 1";

    private final TestNode node = new TestNode(CqlSettings.DEFAULTS, 20 << 20);
    private final TestClient client = node.connect();
    private final long poolBytes = node.loop.getMemory().getSharedCapacityBytes(MemoryPool.RESULT);
    private final Reservation otherWork = node.loop.getMemory().createReservation(MemoryPool.RESULT);
    private Prepared select;

    @BeforeEach
    void writeValues() {
        client.run(
                "CREATE TABLE t (k int PRIMARY KEY, v blob)", "INSERT INTO t (k, v) VALUES (-1, 0x01)", SELECT_SMALL);
        Prepared insert = client.prepare("INSERT INTO t (k, v) VALUES (?, ?)");
        for (int key = 0; key < LARGE_KEY_COUNT; key++) {
            client.call(TestClient.createExecute(insert, TestClient.encodeInt(key), ByteBuffer.allocate(VALUE_BYTES)));
        }
        select = client.prepare("SELECT v FROM t WHERE k = ?");
        node.data.setMaxDelay(Duration.ofMillis(2));
    }

    @AfterEach
    void checkNothingIsReserved() {
        otherWork.release();
        node.simulation.runFor(Duration.ofSeconds(1));
        for (MemoryPool pool : MemoryPool.values()) {
            assertThat(node.loop.getMemory().getReservedBytes(pool))
                    .as(pool.name())
                    .isZero();
        }
        assertThat(node.service.getInFlightCount()).isZero();
    }

    @Test
    void servesBurstOfLargeReadsWithinThePool() {
        sendReads(client, 200);

        assertLargeRows(client.receiveAll(), 200);
        assertThat(node.data.getPeakReservedBytes()).isLessThanOrEqualTo(poolBytes);
    }

    @Test
    void servesSmallReadsWhileLargeOnesWait() {
        otherWork.forceResize(poolBytes);
        sendReads(client, 10);

        assertThat(client.select(SELECT_SMALL)).containsExactly("0x01");

        otherWork.release();
        assertLargeRows(client.receiveAll(), 10);
    }

    @Test
    void servesFirstSmallReadWhileLargeResultHoldsThePool() {
        otherWork.forceResize(poolBytes);

        assertThat(client.call(new Query("SELECT k FROM t WHERE k = -1"))).isInstanceOf(Rows.class);
    }

    @Test
    void servesBurstOfMediumReadsWhileLargeOnesWait() {
        Prepared insert = client.prepare("INSERT INTO t (k, v) VALUES (?, ?)");
        client.call(TestClient.createExecute(insert, TestClient.encodeInt(-2), ByteBuffer.allocate(12 << 10)));
        var selectMedium = new Query("SELECT k, v FROM t WHERE k = -2");
        client.call(selectMedium);
        otherWork.forceResize(poolBytes);
        sendReads(node.connect(), 10);

        var frames = new ByteWriter();
        for (int index = 0; index < 100; index++) {
            frames.writeBytes(client.encode(index, selectMedium));
        }
        client.send(frames.toByteArray());

        assertThat(client.receiveAll()).hasSize(100).hasOnlyElementsOfType(Rows.class);
    }

    @Test
    void servesMediumReadWhileLargeResultHoldsThePool() {
        var largerNode = new TestNode();
        TestClient reader = largerNode.connect();
        reader.run("CREATE TABLE t (k int PRIMARY KEY, v blob)");
        reader.call(TestClient.createExecute(
                reader.prepare("INSERT INTO t (k, v) VALUES (1, ?)"), ByteBuffer.allocate(300 << 10)));
        MemoryAccount memory = largerNode.loop.getMemory();
        memory.createReservation(MemoryPool.RESULT).forceResize(memory.getSharedCapacityBytes(MemoryPool.RESULT));

        assertThat(reader.call(new Query("SELECT v FROM t WHERE k = 1"))).isInstanceOf(Rows.class);
    }

    @Test
    void startsBacklogOfSmallReadsTogetherOnceMemoryIsFree() {
        // After its large writes, the gate would start fewer statements of the other connection.
        TestClient reader = node.connect();
        var selectSmall = new Query(SELECT_SMALL);
        var frames = new ByteWriter();
        for (int index = 0; index < 100; index++) {
            frames.writeBytes(reader.encode(index, selectSmall));
        }
        var holders = new ArrayList<Reservation>();
        do {
            holders.add(node.loop.getMemory().createReservation(MemoryPool.RESULT));
        } while (holders.getLast().tryResize(4 << 10));
        reader.send(frames.toByteArray());
        node.simulation.runFor(Duration.ofMillis(10));
        long heldBytes = node.loop.getMemory().getReservedBytes(MemoryPool.RESULT);
        assertThat(node.service.getInFlightCount()).isEqualTo(100);
        var reservedBytesAtRead = new ArrayList<Long>();
        node.data.setReadListener(
                () -> reservedBytesAtRead.add(node.loop.getMemory().getReservedBytes(MemoryPool.RESULT)));
        node.data.setFixedDelay(Duration.ofNanos(1));

        holders.forEach(Reservation::release);

        assertThat(reader.receiveAll()).hasSize(100).hasOnlyElementsOfType(Rows.class);
        assertThat(reservedBytesAtRead.getFirst()).isBetween(100L * (8 << 10), heldBytes);
    }

    @Test
    void refusesResultThatDoesNotFitTheHeap() {
        Message response = client.call(new Query("SELECT v" + ", v".repeat(120) + " FROM t WHERE k = 0"));

        assertThat(TestClient.formatError(response)).startsWith("INVALID").contains("heap");
    }

    @Test
    void connectionsTakeTurns() {
        TestClient other = node.connect();
        otherWork.forceResize(poolBytes);
        sendReads(client, 200);
        sendReads(other, 1);

        otherWork.release();

        assertThat(other.receiveFrame().message).isInstanceOf(Rows.class);
        assertThat(node.service.getInFlightCount()).isGreaterThan(150);
    }

    @Test
    void servesReadAheadOfMuchLargerWaiters() {
        client.call(TestClient.createExecute(
                client.prepare("INSERT INTO t (k, v) VALUES (-2, ?)"), ByteBuffer.allocate(100 << 10)));
        Message read = TestClient.createExecute(select, TestClient.encodeInt(-2));
        client.call(read);
        otherWork.forceResize(poolBytes);
        Reservation waitingWork = node.loop.getMemory().createReservation(MemoryPool.RESULT);
        CompletableFuture<Void> grant = waitingWork.acquire(poolBytes);
        client.send(client.encode(1, read));
        node.simulation.runFor(Duration.ofMillis(100));

        otherWork.release();

        assertThat(client.receiveFrame().message).isInstanceOf(Rows.class);
        assertThat(grant).isCompleted();
        waitingWork.release();
    }

    @Test
    void refusesReadThatWaitsTooLong() {
        recordLargeEstimate();
        otherWork.forceResize(poolBytes);
        int readCount = node.data.getReadCount();

        sendReads(client, 1);

        assertThat(TestClient.formatError(client.receiveFrame().message))
                .startsWith("OVERLOADED")
                .contains("memory");
        assertThat(node.data.getReadCount()).isEqualTo(readCount);
    }

    @Test
    void refusesAtOnceBeyondALongQueueThatMovesSlowly() {
        // The gate would start too few reads of larger values to fill the queue.
        int valueBytes = 70 << 10;
        Prepared insert = client.prepare("INSERT INTO t (k, v) VALUES (?, ?)");
        for (int key = 0; key < LARGE_KEY_COUNT; key++) {
            client.call(TestClient.createExecute(insert, TestClient.encodeInt(key), ByteBuffer.allocate(valueBytes)));
        }
        TestClient reader = node.connect();
        otherWork.forceResize(poolBytes);
        sendReads(reader, 1);
        node.simulation.runFor(Duration.ofSeconds(4));
        otherWork.release();
        assertLargeRows(reader.receiveAll(), 1, valueBytes);

        otherWork.forceResize(poolBytes);
        sendReads(reader, 300);
        assertThat(reader.receiveAll())
                .hasSize(300 - 257)
                .allSatisfy(
                        response -> assertThat(TestClient.formatError(response)).startsWith("OVERLOADED"));
        reader.getConnection().close();
    }

    @Test
    void dropsWaitingReadsOfClientThatHasLeft() {
        recordLargeEstimate();
        otherWork.forceResize(poolBytes);
        int readCount = node.data.getReadCount();
        sendReads(client, 50);

        client.getConnection().close();
        otherWork.release();
        node.simulation.runFor(Duration.ofSeconds(1));

        assertThat(node.data.getReadCount()).isEqualTo(readCount);
    }

    @Test
    void startsNoLargeReadWhileClientDoesNotReadItsResponses() {
        CompletableFuture<Void> writability = client.stall();
        sendReads(client, 5);
        assertThat(client.receiveAll()).isEmpty();

        writability.complete(null);

        assertLargeRows(client.receiveAll(), 5);
    }

    @Test
    void startsOverWhenResultOutgrowsFreeMemory() {
        otherWork.forceResize(poolBytes / 2);
        client.send(client.encode(1, new Query("SELECT v, v, v FROM t WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)")));
        assertThat(client.receiveAll()).isEmpty();
        assertThat(node.loop.getMemory().getReservedBytes(MemoryPool.RESULT)).isEqualTo(poolBytes / 2);

        otherWork.release();

        assertThat(((Rows) client.receiveFrame().message).getData()).hasSize(10);
    }

    private void recordLargeEstimate() {
        sendReads(client, 1);
        assertLargeRows(client.receiveAll(), 1);
    }

    private void sendReads(TestClient sender, int count) {
        var frames = new ByteWriter();
        for (int index = 0; index < count; index++) {
            frames.writeBytes(sender.encode(
                    index, TestClient.createExecute(select, TestClient.encodeInt(index % LARGE_KEY_COUNT))));
        }
        sender.send(frames.toByteArray());
    }

    private static void assertLargeRows(List<Message> responses, int expectedCount) {
        assertLargeRows(responses, expectedCount, VALUE_BYTES);
    }

    private static void assertLargeRows(List<Message> responses, int expectedCount, int valueBytes) {
        assertThat(responses)
                .hasSize(expectedCount)
                .allSatisfy(response -> assertThat(
                                ((Rows) response).getData().element().getFirst().remaining())
                        .isEqualTo(valueBytes));
    }
}
