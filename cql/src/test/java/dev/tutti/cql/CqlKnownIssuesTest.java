package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The open bugs of the CQL front end that README.md lists. Each test asserts the correct behavior. */
class CqlKnownIssuesTest {
    private static final int MAX_PAGE_BYTES = 10_000;

    private final TestNode node = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 100, MAX_PAGE_BYTES, 1 << 20));

    @Test
    @ExpectedFailure("read of 300 KiB beside a large result")
    void servesMediumReadWhileLargeResultHoldsThePool() {
        TestClient client = node.connect();
        client.run("CREATE TABLE t (k int PRIMARY KEY, v blob)");
        client.call(TestClient.createExecute(
                client.prepare("INSERT INTO t (k, v) VALUES (1, ?)"), ByteBuffer.allocate(300 << 10)));
        MemoryAccount memory = node.loop.getMemory();
        memory.createReservation(MemoryPool.RESULT).forceResize(memory.getSharedCapacityBytes(MemoryPool.RESULT));

        assertThat(client.call(new Query("SELECT v FROM t WHERE k = 1")))
                .as("read of 300 KiB beside a large result")
                .isInstanceOf(Rows.class);
    }
}
