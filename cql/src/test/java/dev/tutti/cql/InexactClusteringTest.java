package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.data.Mutation;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/cql/exact-clustering-reports-change.md. */
class InexactClusteringTest {
    private static final String SELECT = "SELECT c FROM t WHERE k = 1";

    private final TestNode node = new TestNode(CqlSettings.DEFAULTS);
    private final TestClient client = node.connect();

    @BeforeEach
    void createRows() {
        client.run("CREATE TABLE t (k int, c decimal, v int, PRIMARY KEY (k, c))");
        for (int row = 0; row < 20; row++) {
            client.run("INSERT INTO t (k, c) VALUES (1, " + row + ".50)");
        }
    }

    @Test
    void selectsInexactKeysWhileOtherColumnsAreUpdated() {
        requireRowsDuringUpdates("");
    }

    @Test
    @ExpectedFailure("response that selects the decimal key")
    void selectsInexactKeysWhileOtherColumnsAreUpdatedWithTtl() {
        requireRowsDuringUpdates("USING TTL 1000");
    }

    /** One write changes the spelling at both ends before a read, and another changes it back before the next. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void showsWholeWriteOfSpellingThatIsChangedBack(int changeIndex) {
        List<Mutation> updates = List.of(
                createMutation("UPDATE t SET v = 1 WHERE k = 1 AND c IN (0.500, 19.500)"),
                createMutation("UPDATE t SET v = 1 WHERE k = 1 AND c IN (0.50, 19.50)"));
        var updateIndex = new AtomicInteger(-changeIndex);
        node.data.setMaxReadRowCount(8);
        node.data.setReadListener(() -> {
            int index = updateIndex.getAndIncrement();
            if (index >= 0 && index < updates.size()) {
                node.data.apply(updates.get(index));
            }
        });

        List<String> keys = client.select(SELECT);

        assertThat(keys.getFirst() + " " + keys.getLast()).isIn("0.50 19.50", "0.500 19.500");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " USING TTL 1000"})
    void showsSpellingOfNewestWrite(String options) {
        for (String spelling : List.of("0.500", "0.5000", "0.50", "0.500")) {
            client.run("UPDATE t" + options + " SET v = 1 WHERE k = 1 AND c = " + spelling);

            assertThat(client.select(SELECT + " LIMIT 1")).containsExactly(spelling);
        }
    }

    @Test
    void keepsSpellingOfFrozenListInConditionalWrite() {
        client.run(
                "CREATE TABLE lists (k int, c frozen<list<decimal>>, v int, PRIMARY KEY (k, c))",
                "INSERT INTO lists (k, c) VALUES (1, [1.50]) IF NOT EXISTS");

        assertThat(client.select("SELECT toJson(c) FROM lists")).containsExactly("'[1.50]'");
    }

    private void requireRowsDuringUpdates(String options) {
        var updates = new ArrayDeque<Mutation>();
        for (int index = 0; index < 200; index++) {
            updates.add(createMutation("UPDATE t " + options + " SET v = 1 WHERE k = 1 AND c IN (0.50, 10.50, 19.50)"));
        }
        node.data.setMaxReadRowCount(8);
        node.data.setReadListener(() -> node.data.apply(updates.remove()));

        assertThat(client.select("SELECT count(*) FROM t WHERE k = 1")).containsExactly("20");
        assertThat(client.call(new Query(SELECT)))
                .as("response that selects the decimal key")
                .isInstanceOf(Rows.class);
    }

    /** Returns the mutation of update without applying it. */
    private Mutation createMutation(String update) {
        node.data.setWritesApplied(false);
        client.run(update);
        return node.data.getMutations().getLast();
    }
}
