package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.error.WriteFailure;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.request.RequestFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An error must never promise that nothing was written when something may have been. */
class OutcomeTest {
    private static final String BATCH =
            "BEGIN UNLOGGED BATCH INSERT INTO t (k, c) VALUES (1, 1); INSERT INTO t (k, c) VALUES (2, 1); APPLY BATCH";
    private static final RequestFailure UNAVAILABLE = new RequestFailure.Unavailable(2, 1, "one replica is alive");

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (k int, c int, v int, PRIMARY KEY (k, c))");
    }

    private void failPartition(int failingKey, RequestFailure failure) {
        node.data.setFailures(
                key -> Optional.of(failure).filter(_ -> Arrays.equals(key.bytes(), Values.ofInt(failingKey))));
    }

    static List<RequestFailure> listRefusals() {
        return List.of(
                UNAVAILABLE,
                new RequestFailure.Overloaded("queue is full"),
                new RequestFailure.NotCoordinating("clock is wrong"),
                new RequestFailure.Invalid("timestamp is too old"));
    }

    @ParameterizedTest
    @MethodSource("listRefusals")
    void reportsUnknownOutcomeWhenOnePartitionIsRefusedAfterAnotherWasSent(RequestFailure refusal) {
        failPartition(2, refusal);

        assertThat(client.call(new Query(BATCH))).isInstanceOfSatisfying(WriteFailure.class, error -> {
            assertThat(error.message).contains("unknown", refusal.message());
            assertThat(error.writeType).isEqualTo("UNLOGGED_BATCH");
        });
    }

    @Test
    void reportsUnavailableOnlyWhenNothingWasWritten() {
        failPartition(1, UNAVAILABLE);

        for (int attempt = 0; attempt < 50; attempt++) {
            node.data.getMutations().clear();
            Message response = client.call(new Query(BATCH));

            assertThat(response)
                    .isInstanceOf(node.data.getMutations().isEmpty() ? Unavailable.class : WriteFailure.class);
        }
    }

    @Test
    void reportsTimeoutsWithTheirCounts() {
        failPartition(1, new RequestFailure.TimedOut(2, 1, "no answer"));

        assertThat(client.call(new Query("DELETE FROM t WHERE k = 1")))
                .isInstanceOfSatisfying(
                        WriteTimeout.class,
                        error -> assertThat(List.of(error.received, error.blockFor, error.writeType))
                                .isEqualTo(List.of(1, 2, "SIMPLE")));
        assertThat(client.call(new Query("SELECT * FROM t WHERE k IN (0, 1, 2)")))
                .isInstanceOf(ReadTimeout.class);
        assertThat(client.receiveAll()).isEmpty();
        assertThat(node.service.getInFlightCount()).isZero();
        assertThat(node.observations).endsWith("WRITE WRITE_TIMEOUT DELETE ks.t", "READ READ_TIMEOUT SELECT ks.t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN BATCH DELETE FROM t WHERE k = 1 AND c = 1; DELETE FROM t WHERE k = 1 AND c = 2 APPLY BATCH | SIMPLE
            BEGIN UNLOGGED BATCH DELETE FROM t WHERE k = 1 APPLY BATCH | SIMPLE
            DELETE FROM t WHERE k IN (1, 2) | UNLOGGED_BATCH
            BEGIN BATCH DELETE FROM t WHERE k = 1; DELETE FROM t WHERE k = 2 APPLY BATCH | BATCH
            """)
    void namesTheWriteTypeByThePartitionCount(String statement, String expectedType) {
        failPartition(1, new RequestFailure.TimedOut(2, 1, "no answer"));

        assertThat(client.call(new Query(statement)))
                .isInstanceOfSatisfying(
                        WriteTimeout.class, error -> assertThat(error.writeType).isEqualTo(expectedType));
    }

    @Test
    void namesNoWriteTypeThatDriversRetryIfTheBatchLogTimesOut() {
        node.data.failBatchLog(new RequestFailure.TimedOut(2, 1, "no answer"));

        assertThat(client.call(
                        new Query("BEGIN BATCH DELETE FROM t WHERE k = 1; DELETE FROM t WHERE k = 2 APPLY BATCH")))
                .isInstanceOfSatisfying(
                        WriteTimeout.class, error -> assertThat(error.writeType).isEqualTo("UNLOGGED_BATCH"));
    }

    @Test
    void sendsOneMutationPerPartitionWithOneTimestamp() {
        long timestamp = node.data.generateTimestamp() - 77;
        Prepared insert = client.prepare("INSERT INTO t (k, c, v) VALUES (1, ?, 0)");

        client.call(new Batch(
                ProtocolConstants.BatchType.LOGGED,
                List.of(insert.preparedQueryId, "INSERT INTO t (k, c, v) VALUES (1, 2, 0)", insert.preparedQueryId),
                List.of(List.of(TestClient.encodeInt(3)), List.of(), List.of(TestClient.encodeInt(1))),
                TestClient.QUORUM,
                ProtocolConstants.ConsistencyLevel.SERIAL,
                timestamp,
                null,
                Integer.MIN_VALUE));

        assertThat(node.data.getMutations()).hasSize(1);
        assertThat(client.select("SELECT c, writetime(v) FROM t"))
                .containsExactly("1 " + timestamp, "2 " + timestamp, "3 " + timestamp);
    }

    @Test
    void writesNothingIfAnyStatementOfABatchIsInvalid() {
        assertThat(client.getError(BATCH.replace("(2, 1)", "(2, null)"))).startsWith("INVALID");
        assertThat(node.data.getMutations()).isEmpty();
    }

    @Test
    void refusesReadsAndWritesButServesSystemTablesWhileDraining() {
        node.service.refuseRequests();

        assertThat(client.getError(BATCH)).startsWith("IS_BOOTSTRAPPING");
        assertThat(client.getError("SELECT * FROM t")).startsWith("IS_BOOTSTRAPPING");
        assertThat(client.select("SELECT key FROM system.local")).containsExactly("'local'");
        assertThat(node.data.getMutations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolConstants.ConsistencyLevel.ANY, ProtocolConstants.ConsistencyLevel.SERIAL})
    void refusesUnsupportedConsistencyLevels(int consistency) {
        Message response = client.call(new Query(BATCH, TestClient.createOptions(consistency, List.of(), 0, null)));

        assertThat(TestClient.formatError(response)).startsWith("INVALID").contains("consistency level");
    }
}
