package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Void;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard runs 10 writes at once, each for 10 ms, so it serves one per millisecond. */
class AdmissionTest {
    private static final int LIMIT = 10;
    private static final Duration WRITE_DELAY = Duration.ofMillis(10);
    private static final Query INSERT = new Query("INSERT INTO t (k) VALUES (1)");

    private final TestNode node =
            new TestNode(TestNode.createSettings(1 << 20, 1 << 10, LIMIT, 1 << 20, 1 << 20), 20 << 20);
    private final TestClient client = node.connect();
    private final TestClient other = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (k int PRIMARY KEY)", INSERT.query);
        other.run(INSERT.query);
        node.data.getMutations().clear();
        node.data.setFixedDelay(WRITE_DELAY);
    }

    @AfterEach
    void checkNothingIsHeld() {
        node.simulation.runFor(Duration.ofSeconds(1));
        assertThat(node.service.getInFlightCount()).isZero();
        assertThat(node.loop.getMemory().getReservedBytes(MemoryPool.REQUEST)).isZero();
    }

    @Test
    void servesBurstBeyondTheLimitWithoutExceedingIt() {
        sendWrites(client, 300);

        node.simulation.runFor(WRITE_DELAY.multipliedBy(3).dividedBy(2));

        assertThat(client.getConnection().getInFlightCount()).isEqualTo(300 - LIMIT);
        assertThat(client.receiveAll()).hasSize(300).hasOnlyElementsOfType(Void.class);
    }

    @Test
    void refusesWhatHasWaitedForHalfASecondWithoutExecutingIt() {
        sendWrites(client, 1_500);

        node.simulation.runFor(Duration.ofMillis(550));

        assertThat(client.getConnection().getInFlightCount()).isZero();
        List<Message> responses = client.receiveAll();
        assertThat(responses).hasSize(1_500);
        assertThat(node.data.getMutations()).hasSizeBetween(480, 520);
        assertThat(responses)
                .filteredOn(Error.class::isInstance)
                .hasSize(1_500 - node.data.getMutations().size())
                .allSatisfy(error -> assertThat(TestClient.formatError(error)).startsWith("OVERLOADED"));
    }

    @Test
    void startsRequestOfLightClientAtOnce() {
        sendWrites(client, 1_500);
        long startNanos = node.loop.getClock().getMonotonicNanos();

        assertThat(other.call(INSERT)).isInstanceOf(Void.class);

        assertThat(node.loop.getClock().getMonotonicNanos() - startNanos).isLessThan(WRITE_DELAY.toNanos() * 3 / 2);
    }

    @Test
    void sharesEquallyBetweenConnectionsWithUnequalBacklogs() {
        sendWrites(client, 3_000);
        sendWrites(other, 600);

        assertThat(other.receiveAll()).filteredOn(Void.class::isInstance).hasSizeBetween(230, 270);
        assertThat(client.receiveAll()).filteredOn(Void.class::isInstance).hasSizeBetween(230, 270);
    }

    @Test
    void answersHeartbeatAheadOfWaitingRequests() {
        sendWrites(client, 100);

        assertThat(client.call(Options.INSTANCE)).isInstanceOf(Supported.class);
    }

    @Test
    void keepsQueueMemoryForOtherConnectionsWhenOneFillsIt() {
        sendWrites(client, 20_000);
        assertThat(client.getConnection().getInFlightCount()).isLessThan(10_000);

        sendWrites(other, 100);

        assertThat(other.receiveAll()).hasSize(100).hasOnlyElementsOfType(Void.class);
        assertThat(client.receiveAll()).hasSize(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 20_000})
    void servesPrepareBehindRefusedRequests(int writeCount) {
        sendWrites(client, writeCount);

        client.send(client.encode(writeCount, new Prepare(INSERT.query)));
        sendWrites(client, 100);

        assertThat(client.receiveAll())
                .hasAtLeastOneElementOfType(Error.class)
                .hasAtLeastOneElementOfType(Prepared.class);
    }

    /** The results of other statements' PREPAREs alternate with requests that were sent before their own PREPARE. */
    @Test
    void reportsNoChangedTypesWhilePrepareWaits() {
        var busyNode = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 400, 1 << 20, 1 << 20), 20 << 20);
        TestClient sender = busyNode.connect();
        sender.run("CREATE TABLE t (k int PRIMARY KEY)");
        var wideDelete = new Query(IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",", "DELETE FROM t WHERE k IN (", ")")));
        Execute unknown = TestClient.createExecute(client.prepare("SELECT k FROM t WHERE k = 2"));
        busyNode.data.setFixedDelay(Duration.ofMillis(150));
        for (int index = 0; index < 100; index++) {
            sender.send(sender.encode(3 * index, wideDelete));
            sender.send(sender.encode(3 * index + 1, unknown));
            sender.send(sender.encode(3 * index + 2, new Prepare("SELECT k FROM t WHERE k = " + (index + 3))));
        }

        busyNode.simulation.runFor(Duration.ofSeconds(5));
        assertThat(sender.receiveAll())
                .filteredOn(Error.class::isInstance)
                .hasSize(100)
                .hasOnlyElementsOfType(Unprepared.class);
    }

    /** The requests fit the request pool while they wait, but not together with their mutations. */
    @Test
    void startsOnlyAsManyLargeWritesAsHaveMemory() {
        var smallNode = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 1_000, 1 << 20, 1 << 20), 20 << 20);
        TestClient sender = smallNode.connect();
        sender.run("CREATE TABLE t (k int PRIMARY KEY, v blob)");
        Execute write = TestClient.createExecute(
                sender.prepare("UPDATE t SET v = ? WHERE k = 1"), ByteBuffer.allocate(100_000));
        smallNode.data.setFixedDelay(WRITE_DELAY);

        for (int streamId = 0; streamId < 22; streamId++) {
            sender.send(sender.encode(streamId, write));
        }

        assertThat(sender.receiveAll()).hasSize(22).hasOnlyElementsOfType(Void.class);
    }

    @Test
    void dropsWaitingRequestsOfClientThatHasLeft() {
        sendWrites(client, 100);

        client.getConnection().close();
        node.simulation.runFor(Duration.ofSeconds(1));

        assertThat(node.data.getMutations()).hasSize(LIMIT);
    }

    @Test
    void startsNoWaitingRequestWhileClientDoesNotReadItsResponses() {
        sendWrites(client, 100);
        CompletableFuture<java.lang.Void> writability = client.stall();
        node.simulation.runFor(Duration.ofMillis(100));
        assertThat(node.data.getMutations()).hasSize(LIMIT);

        writability.complete(null);

        assertThat(client.receiveAll()).hasSize(100).hasOnlyElementsOfType(Void.class);
    }

    @Test
    void startsWaitingRequestsOfControlConnectionThatDoesNotRead() {
        TestClient control = node.connect();
        for (int index = 0; index < 2 * LIMIT; index++) {
            sendWrites(node.connect(), 2);
        }
        control.send(control.encode(0, new Query("SELECT * FROM system.local")));
        var _ = control.stall();
        assertThat(control.getConnection().getInFlightCount()).isOne();

        node.simulation.runFor(Duration.ofMillis(200));

        assertThat(control.getConnection().getInFlightCount()).isZero();
    }

    @Test
    void refusesNoRequestOfOneSlowSessionWhileTheLimitIsLow() {
        var defaultNode = new TestNode();
        TestClient slowClient = defaultNode.connect();
        slowClient.run("CREATE TABLE t (k int PRIMARY KEY)");
        defaultNode.data.setFixedDelay(Duration.ofMillis(300));
        for (int period = 0; period < 20; period++) {
            slowClient.run(INSERT.query);
        }

        sendWrites(slowClient, 1_024);
        defaultNode.simulation.runFor(Duration.ofSeconds(1));
        assertThat(slowClient.getConnection().getInFlightCount()).isGreaterThan(500);
        defaultNode.simulation.runFor(Duration.ofSeconds(2));

        assertThat(slowClient.receiveAll()).hasSize(1_024).hasOnlyElementsOfType(Void.class);
    }

    @Test
    void countsTheWaitTowardTheDeadlineOfAConditionalWrite() {
        sendWrites(client, 20 * LIMIT);

        client.send(client.encode(20 * LIMIT, new Query("INSERT INTO t (k) VALUES (2) IF NOT EXISTS")));

        assertThat(client.receiveAll()).hasSize(20 * LIMIT + 1);
        assertThat(node.data.getLastForwardedAge())
                .isBetween(WRITE_DELAY.multipliedBy(19), WRITE_DELAY.multipliedBy(21));
    }

    private static void sendWrites(TestClient sender, int count) {
        var frames = new ByteWriter();
        for (int streamId = 0; streamId < count; streamId++) {
            frames.writeBytes(sender.encode(streamId, INSERT));
        }
        sender.send(frames.toByteArray());
    }
}
