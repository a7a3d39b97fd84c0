package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.data.Mutation;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** See journal/bugs/cql/exact-clustering-reports-change.md. */
class LargeResponseKnownIssuesTest {
    private final TestNode node = new TestNode(CqlSettings.DEFAULTS);

    @Test
    @ExpectedFailure("response that selects the decimal key")
    void selectsInexactKeysWhileOtherColumnsAreUpdated() {
        TestClient client = node.connect();
        client.run("CREATE TABLE t (k int, c decimal, v int, PRIMARY KEY (k, c))");
        for (int row = 0; row < 20; row++) {
            client.run("INSERT INTO t (k, c) VALUES (1, " + row + ".50)");
        }
        node.data.setWritesApplied(false);
        var updates = new ArrayDeque<Mutation>();
        for (int index = 0; index < 200; index++) {
            client.run("UPDATE t SET v = 1 WHERE k = 1 AND c IN (0.50, 10.50, 19.50)");
            updates.add(node.data.getMutations().getLast());
        }
        node.data.setMaxReadRowCount(8);
        node.data.setReadListener(() -> node.data.apply(updates.remove()));

        assertThat(client.select("SELECT count(*) FROM t WHERE k = 1")).containsExactly("20");
        assertThat(client.call(new Query("SELECT c FROM t WHERE k = 1")))
                .as("response that selects the decimal key")
                .isInstanceOf(Rows.class);
    }
}
