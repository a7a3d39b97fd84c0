package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The delay of a TRUNCATE includes the attempt that got Unprepared. */
class UnpreparedChangeTest {
    private static final String CREATE_TABLE = "CREATE TABLE pairs (key int PRIMARY KEY)";
    private static final String TRUNCATE = "TRUNCATE pairs";

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void countsRetryAsSentWithFirstAttempt(boolean usesOtherConnection, boolean followsOtherSession) {
        TestClient otherNodeClient = new TestNode().connect();
        otherNodeClient.run(CREATE_TABLE);
        Execute execute = TestClient.createExecute(otherNodeClient.prepare(TRUNCATE));
        var node = new TestNode();
        TestClient client = node.connect();
        client.run(CREATE_TABLE);
        assertThat(client.call(execute)).isInstanceOf(Unprepared.class);
        // This takes 1 s.
        assertThat(client.receiveAll()).isEmpty();
        client.prepare(TRUNCATE);

        if (followsOtherSession) {
            assertThat(node.connect().call(execute)).isInstanceOf(Result.class);
        }
        TestClient retryClient = usesOtherConnection ? node.connect() : client;

        assertThat(retryClient.call(execute)).isInstanceOf(Result.class);
        long retrySendNanos = node.cluster.getLastChangeSendNanos();
        assertThat(retryClient.call(execute)).isInstanceOf(Result.class);

        assertThat(node.cluster.getLastChangeSendNanos() - retrySendNanos)
                .isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(1));
    }
}
