package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients may do to a table whose comment marks an incomplete restore. */
class RestoringTableTest {
    private static final String SUFFIX = " [restored; refuses timestamps up to 100; dropped column 0x77 at 200/200]";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE likes (k int PRIMARY KEY, v int, w int)");
        String comment = "incomplete restore of snapshot 1-a, table 3, 7 ranges written" + SUFFIX;
        node.cluster
                .propose(new SchemaChange.AlterTableOptions("ks", "likes", null, null, comment))
                .join();
    }

    @Test
    void keepsDeferredDeletionsUnderANewCommentButCopiesThemToNoOtherTable() {
        client.run(
                "ALTER TABLE likes WITH comment = 'abandoned restore'",
                "ALTER TABLE likes WITH comment = 'mine'",
                "INSERT INTO likes (k, v) VALUES (1, 1) USING TIMESTAMP 200",
                "CREATE TABLE copy (k int PRIMARY KEY) WITH comment = 'mine" + SUFFIX + "'",
                "INSERT INTO copy (k) VALUES (1) USING TIMESTAMP 100");

        assertThat(client.getError("INSERT INTO likes (k) VALUES (1) USING TIMESTAMP 100"))
                .contains("refuses timestamps up to 100");
        assertThat(client.getError("INSERT INTO likes (k, v, w) VALUES (1, 2, 2) USING TIMESTAMP 200"))
                .contains("an earlier column w was dropped");
        assertThat(client.select("SELECT v FROM likes")).containsExactly("1");
        assertThat(client.select("SELECT w FROM likes")).containsExactly("null");
    }

    @Test
    void refusesTimestampsThatTheOriginalTableRefused() {
        assertThat(client.getError("INSERT INTO likes (k, v) VALUES (1, 1) USING TIMESTAMP 100"))
                .contains("refuses timestamps up to 100");
        client.run("INSERT INTO likes (k, v) VALUES (2, 2) USING TIMESTAMP 101");

        assertThat(client.select("SELECT k FROM likes")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE copy (k int PRIMARY KEY)", "ALTER TABLE likes"})
    void refusesCopiedMarker(String statement) {
        client.run("ALTER TABLE likes WITH comment = 'abandoned restore'");

        assertThat(client.getError(statement + " WITH comment = 'incomplete restore of snapshot 1-a, table 3'"))
                .contains("only tutti restore");
    }

    @ParameterizedTest
    @ValueSource(strings = {"comment = 'mine'", "gc_grace_seconds = 60", "import_mode = true"})
    void refusesOptionsThatTheRestoreNeedsUntilItIsAbandoned(String option) {
        assertThat(client.getError("ALTER TABLE likes WITH " + option)).contains("is being restored");

        client.run(
                "ALTER TABLE likes WITH default_time_to_live = 5",
                "ALTER TABLE likes WITH comment = 'abandoned restore'",
                "ALTER TABLE likes WITH " + option);
    }
}
