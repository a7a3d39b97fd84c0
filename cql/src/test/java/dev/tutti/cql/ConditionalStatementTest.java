package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.RequestFailure;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ConditionalStatementTest {
    private static final String CREATE_TABLE = "CREATE TABLE t (k int, c int, v int, b blob, PRIMARY KEY (k, c))";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    /** Returns an error's code, or else the rows as name=value pairs. */
    private static String formatResponse(Message response) {
        if (response instanceof Error) {
            return TestClient.formatError(response).replaceFirst("(?s):.*", "");
        }
        if (!(response instanceof Rows rows)) {
            return "";
        }
        return rows.getData().stream()
                .map(row -> rows.getMetadata().columnSpecs.stream()
                        .map(column -> column.name + "=" + TestClient.formatValue(column, row.get(column.index)))
                        .collect(Collectors.joining(" ")))
                .collect(Collectors.joining(" | "));
    }

    private Message query(String consistencyName, String text) {
        return client.call(new Query(
                text,
                new com.datastax.oss.protocol.internal.request.query.QueryOptions(
                        QueryOptions.CONSISTENCY_NAMES.indexOf(consistencyName),
                        List.of(),
                        Map.of(),
                        false,
                        0,
                        null,
                        ProtocolConstants.ConsistencyLevel.LOCAL_SERIAL,
                        Long.MIN_VALUE,
                        null,
                        Integer.MIN_VALUE)));
    }

    @Test
    void respondsLikeCassandra() throws IOException {
        var linePattern = Pattern.compile("(?:@(\\w+) )?(.*) => ?(.*)");
        try (InputStream input = getClass().getResourceAsStream("conditional-statements.txt")) {
            List<String> lines =
                    new String(input.readAllBytes(), UTF_8).lines().skip(1).toList();
            assertThat(lines).hasSizeGreaterThan(200);
            for (String line : lines) {
                MatchResult parts =
                        linePattern.matcher(line).results().findFirst().orElseThrow();
                assertThat(formatResponse(query(Objects.requireNonNullElse(parts.group(1), "ONE"), parts.group(2))))
                        .as(parts.group(2))
                        .isEqualTo(parts.group(3));
            }
        }
    }

    @Test
    void sendsTheColumnsOfEachOutcomeOfAPreparedStatement() {
        client.run(CREATE_TABLE);
        Prepared insert = client.prepare("INSERT INTO t (k, c, v) VALUES (1, 1, ?) IF NOT EXISTS");

        assertThat(insert.resultMetadata.columnCount).isZero();
        assertThat(formatResponse(client.call(TestClient.createExecute(insert, TestClient.encodeInt(5)))))
                .isEqualTo("[applied]=true");
        assertThat(formatResponse(client.call(TestClient.createExecute(insert, TestClient.encodeInt(6)))))
                .isEqualTo("[applied]=false k=1 c=1 b=null v=5");
    }

    @Test
    void bindsTheConditionsOfEachEntryOfABatchRequest() {
        client.run(
                CREATE_TABLE, "INSERT INTO t (k, c, v) VALUES (1, 1, 10)", "INSERT INTO t (k, c, v) VALUES (1, 2, 20)");
        Prepared update = client.prepare("UPDATE t SET v = 0 WHERE k = 1 AND c = ? IF v = ?");
        var batch = new Batch(
                ProtocolConstants.BatchType.LOGGED,
                List.of("INSERT INTO t (k, c, v) VALUES (1, 3, 30)", update.preparedQueryId, update.preparedQueryId),
                List.of(
                        List.of(),
                        List.of(TestClient.encodeInt(1), TestClient.encodeInt(10)),
                        List.of(TestClient.encodeInt(2), TestClient.encodeInt(20))),
                TestClient.QUORUM,
                ProtocolConstants.ConsistencyLevel.SERIAL,
                Long.MIN_VALUE,
                null,
                Integer.MIN_VALUE);

        assertThat(formatResponse(client.call(batch))).isEqualTo("[applied]=true");
        assertThat(client.select("SELECT v FROM t")).containsExactly("0", "0", "30");
        assertThat(formatResponse(client.call(batch)))
                .isEqualTo("[applied]=false k=1 c=1 v=0 | [applied]=false k=1 c=2 v=0");
    }

    @Test
    void raisesItsReservationForALargeRow() {
        client.run(CREATE_TABLE, "INSERT INTO t (k, c, v, b) VALUES (1, 1, 1, 0x" + "00".repeat(400_000) + ")");

        assertThat(client.select("UPDATE t SET v = 2 WHERE k = 1 AND c = 1 IF v = 1"))
                .containsExactly("true");
    }

    @Test
    void decodesEachColumnOnceForAllItsConditions() {
        client.run(
                "CREATE TABLE t (k int PRIMARY KEY, v int, b blob, l list<int>)",
                "INSERT INTO t (k, b, l) VALUES (1, 0x" + "01".repeat(400_000) + ", " + Collections.nCopies(20_000, 1)
                        + ")");

        // Decoding for each condition would exceed the limit on the work of a statement.
        assertThat(client.select("UPDATE t SET v = 2 WHERE k = 1 IF v = null"
                        + " AND b != 0x AND l[7] = 1 AND l CONTAINS 1".repeat(2_000)))
                .containsExactly("true");
    }

    @Test
    void reportsATimeoutWithTheSerialLevelAndTheWriteTypeCas() {
        client.run(CREATE_TABLE);
        node.data.setFailures(_ -> Optional.of(new RequestFailure.TimedOut(2, 1, "late")));

        var timeout = (WriteTimeout) query("QUORUM", "DELETE FROM t WHERE k = 1 AND c = 1 IF EXISTS");

        assertThat(timeout.writeType).isEqualTo("CAS");
        assertThat(timeout.consistencyLevel).isEqualTo(ProtocolConstants.ConsistencyLevel.LOCAL_SERIAL);
    }
}
