package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import dev.tutti.replication.request.RequestFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListTest {
    private static final String ROW = " WHERE k = 1 AND c = 1";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run(
                "CREATE TABLE t (k int, c int, l list<int>, s list<int> STATIC, PRIMARY KEY (k, c))",
                "INSERT INTO t (k, c, l, s) VALUES (1, 1, [1, 2, 1], [9])");
    }

    private String selectList() {
        return client.select("SELECT l FROM t" + ROW).getFirst();
    }

    private TestClient connectWithId(String clientId) {
        TestClient identified = node.open();
        identified.call(new Startup(Map.of("CQL_VERSION", "3.0.0", "CLIENT_ID", clientId)));
        return identified;
    }

    private static void runAt(TestClient sender, long timestamp, String text) {
        var options = new QueryOptions(
                TestClient.QUORUM,
                List.of(),
                Map.of(),
                false,
                0,
                null,
                ProtocolConstants.ConsistencyLevel.SERIAL,
                timestamp,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);
        assertThat(sender.call(new Query(text, options))).isInstanceOf(Result.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET l = l + [4, 3] | [1,2,1,4,3]
            UPDATE t SET l = [4, 3] + l | [4,3,1,2,1]
            UPDATE t SET l += [5], l += [4], l = [7] + l, l = [8] + l | [8,7,1,2,1,5,4]
            UPDATE t SET l = l - [1, 7] | [2]
            UPDATE t SET l[2] = 5, l[0] = null | [2,5]
            UPDATE t SET l = [3] | [3]
            UPDATE t SET l = [] | null
            UPDATE t SET l = l + null, l = l - null | [1,2,1]
            DELETE l[0], l[1] FROM t | [2]
            UPDATE t SET l = [0] + l, l[0] = 5, l += [2], l -= [2] | [5,1,1]
            DELETE l FROM t | null
            """)
    void appliesOperation(String statement, String expectedList) {
        client.run(statement + ROW);
        assertThat(selectList()).isEqualTo(expectedList);

        client.run("UPDATE t SET l = [1, 2, 1]" + ROW, statement + ROW + " IF EXISTS");
        assertThat(selectList()).as("with a condition").isEqualTo(expectedList);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET l[3] = 1, s = [] WHERE k = 1 AND c = 1 | INVALID: List index 3 is out of bounds: l has size 3
            DELETE l[-1] FROM t WHERE k = 1 AND c = 1 | INVALID: List index -1 is out of bounds
            UPDATE t SET l[0] = 1 WHERE k = 1 AND c IN (1, 2) | INVALID: List index 0 is out of bounds: l is null
            UPDATE t SET l[null] = 1 WHERE k = 1 AND c = 1 | INVALID: Invalid null value for a list index
            UPDATE t SET l[0] += 1 WHERE k = 1 AND c = 1 | SYNTAX_ERROR
            UPDATE t SET l = [1] - l WHERE k = 1 AND c = 1 | SYNTAX_ERROR
            """)
    void refusesOperationWithoutWriting(String statement, String expectedError) {
        assertThat(client.getError(statement)).startsWith(expectedError);
        assertThat(node.data.getMutations()).hasSize(1);
    }

    @Test
    void resolvesIndexesOfBatchAgainstListBeforeIt() {
        client.run("BEGIN BATCH UPDATE t SET l = [0] + l" + ROW + "; UPDATE t SET l[0] = 7, s[0] = 8" + ROW
                + " APPLY BATCH");

        assertThat(client.select("SELECT l, s FROM t")).containsExactly("[0,7,2,1] [8]");
    }

    @Test
    void keepsEqualAppendsOfOneMicrosecondFromOneClient() {
        long timestamp = node.data.generateTimestamp();
        for (int index = 0; index < 2; index++) {
            runAt(connectWithId("first"), timestamp, "UPDATE ks.t SET l = l + [3, 4], l = [0] + l" + ROW);
        }

        assertThat(selectList()).isEqualTo("[0,0,1,2,1,3,4,3,4]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET l = [7] WHERE k = 2 AND c = 1",
                "UPDATE t SET l = l + [7] WHERE k = 2 AND c = 1",
                "UPDATE t SET l = l + [7] WHERE k = 1 AND c = 2",
                "UPDATE t SET s = s + [] WHERE k = 1",
                "UPDATE t SET l = [5, 6]" + ROW
            })
    void addsNoDuplicateWhenReplacementIsRepeatedInAnotherRequest(String precedingStatement) {
        String using = " USING TIMESTAMP " + node.data.generateTimestamp();
        client.run("BEGIN UNLOGGED BATCH" + using + " " + precedingStatement + "; UPDATE t SET l = [5, 6]" + ROW
                + " APPLY BATCH");
        client.run("UPDATE t" + using + " SET s = s + [8], l = [5, 6]" + ROW);
        client.run("UPDATE t" + using + " SET l = [5, 6] WHERE k IN (0, 1) AND c IN (0, 1)");

        assertThat(selectList()).isEqualTo("[5,6]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " IF EXISTS"})
    void keepsOrderOfAppendsAroundReplacementInBatch(String condition) {
        client.run(Stream.of("l = [2] + l", "l += [3]", "l += [4]", "l = [5, 6]", "l += [7]")
                .map(assignment -> "UPDATE t SET " + assignment + ROW)
                .collect(Collectors.joining("; ", "BEGIN BATCH ", condition + " APPLY BATCH")));
        String timestamp =
                client.select("SELECT writetime(l) FROM t" + ROW).getFirst().split("[\\[,]", -1)[1];
        client.run("UPDATE t USING TIMESTAMP " + timestamp + " SET l = [5, 6]" + ROW);

        assertThat(selectList()).isEqualTo("[2,3,4,5,6,7]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            l = [1, 2, 1, 4] | l[3] = 7 | [7,1,2,1,4]
            l[3] = 7 | l = [5] | [7,5]
            l = [1, 2, 1] | l -= [2] | [1,2,1]
            l += [3], l += [9], l -= [9] | l = [5] | [3,5]
            """)
    void editsStoredElementsInBatchThatAlsoReplacesList(String first, String second, String expectedList) {
        client.run("UPDATE t SET l += [4]" + ROW);
        client.run("BEGIN BATCH UPDATE t SET " + first + ROW + "; UPDATE t SET " + second + ROW + " APPLY BATCH");

        assertThat(selectList()).isEqualTo(expectedList);
    }

    @Test
    void keepsEqualAppendsOfOneMicrosecondFromClientsWithoutId() {
        long timestamp = node.data.generateTimestamp();
        for (TestClient sender : List.of(client, client, node.connect())) {
            runAt(sender, timestamp, "UPDATE t SET l = l + [3], l = [0] + l" + ROW);
        }

        assertThat(selectList()).isEqualTo("[0,0,0,1,2,1,3,3,3]");
    }

    @Test
    void addsNoDuplicateWhenReplacementIsRepeatedWithUsingTimestamp() {
        String text = "UPDATE t USING TIMESTAMP " + node.data.generateTimestamp() + " SET l = [1, 2]" + ROW;
        client.run(text, text);

        assertThat(selectList()).isEqualTo("[1,2]");
    }

    @Test
    void keepsAppendsOfOneMicrosecondThatDifferInElementsOrClient() {
        long timestamp = node.data.generateTimestamp();
        client.run("DELETE l FROM t USING TIMESTAMP " + (timestamp - 1) + ROW);
        runAt(connectWithId("first"), timestamp, "UPDATE ks.t SET l = l + [5, 6]" + ROW);
        for (String clientId : List.of("first", "second")) {
            runAt(connectWithId(clientId), timestamp, "UPDATE ks.t SET l = l + [7]" + ROW);
        }

        assertThat(selectList()).isIn("[5,6,7,7]", "[7,5,6,7]", "[7,7,5,6]");
    }

    @Test
    void keepsOrderOfLongListAndEditsIt() {
        List<String> elements =
                IntStream.range(0, 20_000).mapToObj(String::valueOf).collect(Collectors.toCollection(ArrayList::new));
        client.run("UPDATE t SET l = " + elements + ROW, "DELETE l[19000] FROM t" + ROW);

        elements.remove(19_000);
        assertThat(selectList()).isEqualTo("[" + String.join(",", elements) + "]");
    }

    @Test
    void countsOnlyUnexpiredElementsForIndex() {
        client.run("UPDATE t USING TTL 5 SET l = [0] + l" + ROW);
        assertThat(client.select("SELECT k FROM t WHERE l CONTAINS 0 ALLOW FILTERING"))
                .containsExactly("1");
        node.simulation.runFor(Duration.ofSeconds(6));
        client.run("UPDATE t SET l[0] = 7" + ROW);

        assertThat(selectList()).isEqualTo("[7,2,1]");
    }

    @Test
    void reportsFailedReadAsReadError() {
        node.data.setFailures(_ -> Optional.of(new RequestFailure.TimedOut(2, 1, "no answer")));

        assertThat(client.getError("UPDATE t SET l[0] = 7" + ROW)).startsWith("READ_TIMEOUT");
    }
}
