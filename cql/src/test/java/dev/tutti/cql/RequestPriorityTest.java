package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Result;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPriorityTest {
    private static final int BACKLOG_COUNT = 200;

    /** Lets one statement run at a time. */
    private static final double SMALL_SHARE = 0.05;

    private final TestNode node = new TestNode();
    private TestClient administrator;
    private TestClient job;

    @BeforeEach
    void createRole() {
        node.requireLogin();
        administrator = logIn(TestNode.ADMINISTRATOR, TestNode.ADMINISTRATOR_PASSWORD);
        administrator.run(
                "CREATE TABLE ks.t (k int PRIMARY KEY, v int)",
                "CREATE ROLE job WITH PASSWORD = 'secret' AND LOGIN = true AND PRIORITY = 'background'",
                "GRANT ALL ON KEYSPACE ks TO job");
        job = logIn("job", "secret");
    }

    private TestClient logIn(String role, String password) {
        TestClient client = node.open();
        client.call(new Startup());
        assertThat(client.call(new AuthResponse(ByteBuffer.wrap(Values.ofText("\0" + role + "\0" + password)))))
                .isInstanceOf(AuthSuccess.class);
        return client;
    }

    private void sendBacklog() {
        node.data.setFixedDelay(Duration.ofMillis(20));
        for (int index = 0; index < BACKLOG_COUNT; index++) {
            job.send(job.encode(index, new Query("INSERT INTO ks.t (k) VALUES (" + index + ")")));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "default, SELECT * FROM ks.t LIMIT 10, 0, false",
        "default, SELECT * FROM ks.t, 5000, false",
        "default, SELECT * FROM ks.t WHERE token(k) > 0 LIMIT 200, 5000, false",
        "default, SELECT * FROM ks.t WHERE token(k) > 0, 5000, true",
        "default, SELECT * FROM ks.t, 0, true",
        "default, SELECT count(*) FROM ks.t, 100, true",
        "default, SELECT * FROM ks.t WHERE v = 1 LIMIT 1 ALLOW FILTERING, 100, true",
        "background, SELECT * FROM ks.t LIMIT 10, 0, true",
        "foreground, SELECT count(*) FROM ks.t, 0, false"
    })
    void classifiesFirstPageOfScan(String priority, String text, int pageSize, boolean expectedIsBackground) {
        administrator.run("ALTER ROLE job WITH PRIORITY = '" + priority + "'");

        job.selectPage(text, pageSize, null);

        assertThat(node.data.getRangeScanBackgroundFlags()).containsOnly(expectedIsBackground);
    }

    @Test
    void runsLaterPagesInBackground() {
        for (int key = 0; key < 10; key++) {
            job.run("INSERT INTO ks.t (k) VALUES (" + key + ")");
        }

        assertThat(administrator.selectPages("SELECT * FROM ks.t", 3))
                .flatMap(page -> page)
                .hasSize(10);

        assertThat(node.data.getRangeScanBackgroundFlags()).startsWith(false).endsWith(true);
        assertThat(node.data.getLiveRequestCount()).isEqualTo(1);
    }

    @Test
    void stopsYieldingDuringLongAggregate() {
        for (int key = 0; key < 3_000; key++) {
            administrator.run("INSERT INTO ks.t (k) VALUES (" + key + ")");
        }
        node.data.setFixedDelay(Duration.ofMillis(100));

        assertThat(administrator.select("SELECT count(*) FROM ks.t")).containsExactly("3000");

        assertThat(node.data.getRangeScanBackgroundFlags()).startsWith(true).endsWith(false);
    }

    @Test
    void delaysBackgroundStatementsButNeitherLiveOnesNorBeyondHalfASecond() {
        node.data.setBackgroundShare(SMALL_SHARE);
        sendBacklog();

        administrator.select("SELECT * FROM ks.t WHERE k = 0");
        assertThat(node.data.getMutations()).hasSizeLessThan(5);
        node.simulation.runFor(Duration.ofMillis(550));

        assertThat(node.data.getMutations()).hasSize(BACKLOG_COUNT);
        assertThat(job.receiveAll()).hasSize(BACKLOG_COUNT).hasOnlyElementsOfType(Result.class);
    }

    @Test
    void delaysNothingWithoutLiveTraffic() {
        sendBacklog();

        node.simulation.runFor(Duration.ofMillis(30));

        assertThat(node.data.getMutations()).hasSize(BACKLOG_COUNT);
        assertThat(job.receiveAll()).hasSize(BACKLOG_COUNT).hasOnlyElementsOfType(Result.class);
    }

    @Test
    void keepsPriorityUntilSuperuserChangesIt() {
        administrator.run("ALTER ROLE job WITH LOGIN = true", "REVOKE MODIFY ON KEYSPACE ks FROM job");

        assertThat(job.getError("ALTER ROLE job WITH PRIORITY = 'default'")).startsWith("UNAUTHORIZED");
        assertThat(administrator.getError("ALTER ROLE job WITH PRIORITY = 'low'"))
                .contains("PRIORITY must be");
        assertThat(job.select("LIST ROLES")).containsExactly("'job' false true 'background'");
    }
}
