package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.DefaultRows;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
    private static final String SELECT = "SELECT key FROM system.local";

    private final TestNode node = new TestNode(TestNode.createSettings(10_000, 1_000, 4, 1 << 20, 1 << 20), 80_000);

    private static byte[] encodePadded(TestClient client, int streamId, int paddingLength) {
        return client.encode(streamId, new Query(SELECT + " ".repeat(paddingLength)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 9, 10, 50, 1_000})
    void decodesFramesSplitAnywhere(int chunkLength) {
        TestClient client = node.connect();
        byte[] stream = new ByteWriter()
                .writeBytes(encodePadded(client, 1, 0))
                .writeBytes(client.encode(2, Options.INSTANCE))
                .writeBytes(encodePadded(client, 3, 0))
                .toByteArray();

        for (int offset = 0; offset < stream.length; offset += chunkLength) {
            client.send(Arrays.copyOfRange(stream, offset, Math.min(stream.length, offset + chunkLength)));
        }

        assertThat(client.receiveAll())
                .hasExactlyElementsOfTypes(DefaultRows.class, Supported.class, DefaultRows.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0x42, 5, 3})
    void refusesOtherVersionsWithTheTextThatDriversMatch(int version) {
        TestClient client = node.open();
        byte[] frame = client.encode(7, Options.INSTANCE);
        frame[0] = (byte) version;

        client.send(frame);

        var response = client.receiveFrame();
        assertThat(response.streamId).isEqualTo(7);
        assertThat(TestClient.formatError(response.message))
                .isEqualTo("PROTOCOL_ERROR: Invalid or unsupported protocol version (" + version
                        + "); the lowest supported version is 4 and the greatest is 4");
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void refusesANegativeStreamId() {
        TestClient client = node.connect();

        client.send(client.encode(-1, new Query(SELECT)));

        var response = client.receiveFrame();
        assertThat(response.streamId).isZero();
        assertThat(TestClient.formatError(response.message)).isEqualTo("PROTOCOL_ERROR: Negative stream id -1");
        assertThat(client.isClosed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0x01, 0x02, 0x04, 0x08, 0x40})
    void refusesABatchWithTheFlagsOfAQuery(int flags) {
        TestClient client = node.connect();

        // A header, an empty logged batch at ONE, the flags, and zeros for the parameter that a flag announces.
        client.send(
                HexFormat.of().parseHex("040000010d0000000a" + "0000000001" + "%02x".formatted(flags) + "00000000"));

        assertThat(TestClient.formatError(client.receiveFrame().message))
                .startsWith("PROTOCOL_ERROR: Invalid BATCH flags");
    }

    @Test
    void refusesAnOversizedFrameFromItsHeaderAndKeepsTheConnection() {
        TestClient client = node.connect();
        byte[] frame = encodePadded(client, 1, 20_000);

        client.send(Arrays.copyOf(frame, 9));
        assertThat(TestClient.formatError(client.receiveFrame().message))
                .startsWith("INVALID")
                .contains("10000");

        client.send(Arrays.copyOfRange(frame, 9, frame.length));
        assertThat(client.select(SELECT)).hasSize(1);
    }

    @Test
    void sharesOneBudgetAmongPartialFramesAndReleasesItOnClose() {
        TestClient first = node.connect();
        TestClient second = node.connect();
        byte[] frame = encodePadded(first, 1, 9_000);
        first.send(Arrays.copyOf(frame, 9_000));

        second.send(frame);
        assertThat(TestClient.formatError(second.receiveFrame().message)).startsWith("OVERLOADED");

        first.getConnection().close();
        second.send(frame);
        assertThat(second.receiveFrame().message).isInstanceOf(Rows.class);
    }

    @Test
    void chargesConnectionsThatAreNotReadyToABudgetOfTheirOwn() {
        TestClient ready = node.connect();
        byte[] frame = encodePadded(ready, 1, 9_000);
        List<TestClient> anonymous = Stream.generate(node::open).limit(200).toList();

        anonymous.forEach(client -> client.send(Arrays.copyOf(frame, 900)));

        assertThat(TestClient.formatError(anonymous.getLast().receiveFrame().message))
                .startsWith("OVERLOADED");
        ready.send(Arrays.copyOf(frame, 9_000));
        ready.send(Arrays.copyOfRange(frame, 9_000, frame.length));
        assertThat(ready.receiveFrame().message).isInstanceOf(Rows.class);
    }

    @Test
    void shedsRequestsBeyondTheInFlightLimit() {
        TestClient client = node.connect();
        client.run("CREATE TABLE t (k int PRIMARY KEY)");
        var burst = new ByteWriter();
        for (int key = 0; key < 100; key++) {
            burst.writeBytes(client.encode(key, new Query("INSERT INTO t (k) VALUES (" + key + ")")));
        }

        client.send(burst.toByteArray());

        List<Message> responses = client.receiveAll();
        long overloadedCount = node.observations.stream()
                .filter(line -> line.contains("OVERLOADED"))
                .count();
        assertThat(responses).hasSize(100);
        assertThat(overloadedCount)
                .isPositive()
                .isEqualTo(100 - node.data.getMutations().size());
        assertThat(node.service.getInFlightCount()).isZero();
    }

    @Test
    void compressesInBothDirectionsAndBoundsDecompressedSize() {
        TestClient client = node.open();
        client.call(new Startup("lz4"));
        client.enableCompression();

        client.run(
                "CREATE TABLE ks.t (k int PRIMARY KEY, v text)",
                "INSERT INTO ks.t (k, v) VALUES (1, '" + "x".repeat(9_000) + "')");

        assertThat(client.select("SELECT v FROM ks.t"))
                .singleElement()
                .asString()
                .hasSize(9_002);
        assertThat(client.getReceivedByteCount()).isLessThan(1_000);
        assertThat(client.getError(SELECT + " ".repeat(20_000)))
                .startsWith("INVALID")
                .contains("10000");
    }

    @Test
    void acceptsASplitStartupWhileOthersExhaustTheLoginBudget() {
        byte[] frame = encodePadded(node.open(), 1, 9_000);
        for (int length = 900; length > 9; length /= 2) {
            int partialLength = length;
            Stream.generate(node::open).limit(200).forEach(other -> other.send(Arrays.copyOf(frame, partialLength)));
        }
        TestClient client = node.open();
        byte[] startup =
                client.encode(1, new Startup(Map.of("CQL_VERSION", "3.0.0", "APPLICATION_NAME", "a".repeat(300))));

        client.send(Arrays.copyOf(startup, 200));
        client.send(Arrays.copyOfRange(startup, 200, startup.length));

        assertThat(client.receiveFrame().message).isInstanceOf(Ready.class);
    }
}
