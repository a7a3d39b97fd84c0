package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code DriverTest} covers the events of replicas, and the traces of other nodes. */
class TracingTest {
    private static final String SELECT = "SELECT * FROM ks.t WHERE k = 1";
    private static final String LIST_TRACES = "SELECT session_id FROM system_traces.sessions";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    TracingTest() {
        client.run("CREATE TABLE t (k int PRIMARY KEY)");
    }

    @Test
    void recordsOnlyTheTracedRequest() {
        client.run(SELECT);
        UUID id = client.callTraced(TestClient.createExecute(client.prepare(SELECT))).tracingId;

        assertThat(client.select(LIST_TRACES)).containsExactly(id.toString());
        assertThat(selectSession(client, "client, coordinator, request, parameters", id))
                .containsExactly("'10.0.1.1' '10.0.0.1' 'Execute CQL3 prepared query' {'consistency_level':'QUORUM',"
                        + "'query':'" + SELECT + "','serial_consistency_level':'SERIAL'}");
        assertThat(selectActivities(client, id))
                .containsExactly(
                        "'Admitted the request'",
                        "'Executing SELECT ks.t'",
                        "'Reading token -4069959284402364209 at QUORUM'",
                        "'Read 0 bytes of token -4069959284402364209'",
                        "'Sending the result'");
    }

    @Test
    void tracesErrorsAndResponsesWithWarnings() {
        Frame error = client.callTraced(new Query("SELECT * FROM missing"));
        Frame warning = client.callTraced(new Query("ALTER TABLE t WITH min_index_interval = 1"));

        assertThat(TestClient.formatError(error.message)).startsWith("INVALID");
        assertThat(selectActivities(client, error.tracingId)).last().isEqualTo("'Sending the error INVALID'");
        assertThat(warning.warnings).singleElement().asString().contains("min_index_interval");
        assertThat(selectActivities(client, warning.tracingId)).last().isEqualTo("'Sending the result'");
    }

    @Test
    void boundsEachTraceAndDiscardsTheOldest() {
        String select = IntStream.range(0, 600)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", ", "SELECT * FROM t WHERE k IN (", ")"));

        List<UUID> ids =
                IntStream.range(0, 300).mapToObj(_ -> runTraced(client, select)).toList();

        assertThat(selectActivities(client, ids.getFirst())).isEmpty();
        assertThat(selectActivities(client, ids.getLast()))
                .hasSize(102)
                .endsWith("'1102 further events are omitted'", "'Sending the result'");
        assertThat(selectSession(client, "parameters['query']", ids.getLast()))
                .containsExactly("'" + select.substring(0, 2_000) + "...'");
        assertThat(client.selectPages(LIST_TRACES, 50).stream().flatMap(List::stream))
                .hasSizeBetween(200, 299)
                .doesNotHaveDuplicates();
    }

    @Test
    void showsATraceOnlyToItsRoleAndToSuperusers() {
        client.run(
                "CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true",
                "CREATE ROLE other WITH PASSWORD = 'secret' AND LOGIN = true",
                "CREATE ROLE root WITH PASSWORD = 'secret' AND LOGIN = true AND SUPERUSER = true",
                "GRANT SELECT ON KEYSPACE ks TO app");
        node.requireLogin();
        TestClient app = logIn("app");
        TestClient root = logIn("root");

        UUID id = runTraced(app, SELECT);
        UUID administratorId = runTraced(client, SELECT);

        assertThat(app.select(LIST_TRACES)).containsExactly(id.toString());
        assertThat(selectActivities(app, administratorId)).isEmpty();
        assertThat(selectActivities(root, id)).isNotEmpty();
        assertThat(selectActivities(logIn("other"), id)).isEmpty();

        client.run("DROP ROLE app", "CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true");
        assertThat(logIn("app").select(LIST_TRACES)).isEmpty();

        node.cluster.setInMinority(true);
        assertThat(selectActivities(root, id)).isEmpty();
    }

    @Test
    void keepsNoPassword() {
        UUID id = runTraced(client, "CREATE ROLE app WITH PASSWORD = 'secret'");

        assertThat(selectSession(client, "*", id)).singleElement().asString().doesNotContain("secret");
        assertThat(selectActivities(client, id)).isNotEmpty().noneMatch(activity -> activity.contains("secret"));
    }

    @Test
    void keepsAUserKeyspaceThatHasTheNameOfTheTraces() {
        node.applyChange(
                new SchemaChange.CreateKeyspace("system_traces", new Replication(Replication.Strategy.SIMPLE, 1)));

        client.run(
                "CREATE TABLE system_traces.sessions (k int PRIMARY KEY)",
                "INSERT INTO system_traces.sessions (k) VALUES (1)");

        assertThat(client.select("SELECT * FROM system_traces.sessions")).containsExactly("1");
    }

    private TestClient logIn(String role) {
        TestClient connection = node.open();
        connection.call(new Startup());
        assertThat(connection.call(new AuthResponse(ByteBuffer.wrap(Values.ofText("\0" + role + "\0secret")))))
                .isInstanceOf(AuthSuccess.class);
        return connection;
    }

    private static UUID runTraced(TestClient connection, String text) {
        return connection.callTraced(new Query(text)).tracingId;
    }

    private static List<String> selectSession(TestClient connection, String selectors, UUID id) {
        return connection.select("SELECT " + selectors + " FROM system_traces.sessions WHERE session_id = " + id);
    }

    private static List<String> selectActivities(TestClient connection, UUID id) {
        return connection.select("SELECT activity FROM system_traces.events WHERE session_id = " + id);
    }
}
