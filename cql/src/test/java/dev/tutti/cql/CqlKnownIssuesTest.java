package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.testing.ExpectedFailure;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The open bugs of the CQL front end that README.md lists. Each test asserts the correct behavior. */
class CqlKnownIssuesTest {
    private static final int MAX_PAGE_BYTES = 10_000;

    private final TestNode node =
            new TestNode(new CqlSettings(9042, 1 << 20, 1 << 10, 100, MAX_PAGE_BYTES, 1 << 20, false, false));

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
    @ExpectedFailure("response to ALTER KEYSPACE")
    void requiresPermissionForAlterKeyspaceWithoutEffect() {
        node.requireLogin();
        logIn(TestNode.ADMINISTRATOR, TestNode.ADMINISTRATOR_PASSWORD)
                .run("CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true");

        var response = logIn("app", "secret").call(new Query("ALTER KEYSPACE ks WITH durable_writes = true"));

        assertThat(response.opcode).as("response to ALTER KEYSPACE").isEqualTo(ProtocolConstants.Opcode.ERROR);
        assertThat(TestClient.formatError(response)).startsWith("UNAUTHORIZED");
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

    private TestClient logIn(String role, String password) {
        TestClient client = node.open();
        client.call(new Startup());
        assertThat(client.call(new AuthResponse(ByteBuffer.wrap(Values.ofText("\0" + role + "\0" + password)))))
                .isInstanceOf(AuthSuccess.class);
        return client;
    }
}
