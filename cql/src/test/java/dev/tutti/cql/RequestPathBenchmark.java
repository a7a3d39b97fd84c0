package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.sun.management.ThreadMXBean;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.WriteAcknowledgement;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time and allocation from request bytes to response bytes, with a data service that answers at once from
 * a stored result. The time with warm caches is that of the fastest round, which other programs have disturbed least. See journal/design/cql-execution.md for the command.
 */
final class RequestPathBenchmark implements DataService, ClientChannel {
    private static final int ROUND_COUNT = 100;
    private static final int REQUESTS_PER_ROUND = 5_000;
    private static final int COLD_REQUEST_COUNT = 4_000;
    private static final int CACHE_LINE_BYTES = 64;
    private static final String INSERT = "INSERT INTO ks.playlist (id, position, track, added_by, note) VALUES ";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();
    private final ByteWriter output = new ByteWriter();
    private final CqlConnection connection;

    /** Larger than the second-level cache. */
    private final byte[] evictionBuffer = new byte[4 << 20];

    private ReadResult result;

    private RequestPathBenchmark() {
        EventLoop loop = node.simulation.addMachine("10.0.0.2").startProcess().getLoop(0);
        connection = CqlService.create(
                        CqlSettings.DEFAULTS,
                        node.cluster,
                        List.of(loop),
                        List.of(this),
                        CompletableFuture::new,
                        node.traces,
                        node,
                        (_, _, _, _, _, _) -> {})
                .openConnection(0, this);
        send(client.encode(1, new Startup()));
    }

    public static void main(String[] arguments) {
        new RequestPathBenchmark().run();
    }

    private void run() {
        client.run("CREATE TABLE playlist (id bigint, position int, track bigint, added_by bigint, note text,"
                + " PRIMARY KEY (id, position))");
        IntStream.range(0, 50).forEach(position -> client.run(INSERT + "(1, " + position + ", 2, 3, 'a short note')"));
        ByteBuffer id = ByteBuffer.wrap(Values.ofLong(1));
        ByteBuffer position = TestClient.encodeInt(0);
        String select = "SELECT position, track, added_by, note FROM ks.playlist WHERE id = ?";
        byte[] insert = prepare(INSERT + "(?, ?, ?, ?, ?)", id, position, id, id, UTF_8.encode("a short note"));
        byte[] batch = client.encode(
                1,
                new Batch(
                        ProtocolConstants.BatchType.UNLOGGED,
                        Collections.nCopies(3, client.prepare(INSERT + "(?, ?, ?, ?, ?)").preparedQueryId),
                        IntStream.range(0, 3)
                                .mapToObj(row ->
                                        List.of(id, TestClient.encodeInt(row), id, id, UTF_8.encode("a short note")))
                                .toList(),
                        TestClient.QUORUM,
                        ProtocolConstants.ConsistencyLevel.SERIAL,
                        QueryOptions.NO_DEFAULT_TIMESTAMP,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS));
        byte[] pointRead = prepare(select + " AND position = ?", id, position);
        byte[] rangeRead =
                prepare(select + " AND position >= ? AND position < ?", id, position, TestClient.encodeInt(1));
        byte[] sliceRead = prepare(select + " LIMIT 50", id);
        // The first pass makes the compiler see every path, as it would in a server.
        for (int pass = 0; pass < 2; pass++) {
            measure("prepared INSERT", insert, 0);
            measure("prepared SELECT, 1 row", pointRead, 1);
            measure("prepared SELECT, a range", rangeRead, 1);
            measure("prepared SELECT, 50 rows", sliceRead, 50);
            measure("BATCH of 3 prepared INSERTs", batch, 0);
            measure("INSERT with constants", client.encode(1, new Query(INSERT + "(1, 0, 2, 3, 'a short note')")), 0);
        }
    }

    private byte[] prepare(String text, ByteBuffer... values) {
        send(client.encode(1, new Prepare(text)));
        QueryOptions options = TestClient.createOptions(TestClient.QUORUM, List.of(values), 5_000, null);
        return client.encode(1, new Execute(client.prepare(text).preparedQueryId, options));
    }

    private void measure(String name, byte[] frame, int rowCount) {
        List<byte[]> rows = node.data.getMutations().stream()
                .limit(rowCount)
                .map(Mutation::rows)
                .toList();
        result = new ReadResult(new RowMerger().mergeRowLists(rows), null);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        var nanosPerRequest = new long[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = System.nanoTime();
            for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
                send(frame);
            }
            nanosPerRequest[round] = (System.nanoTime() - startNanos) / REQUESTS_PER_ROUND;
        }
        long bytesPerRequest =
                (threads.getCurrentThreadAllocatedBytes() - startBytes) / ROUND_COUNT / REQUESTS_PER_ROUND;
        Arrays.sort(nanosPerRequest);
        System.out.printf(
                "%-28s %5d ns, %5d ns with cold caches, %4d bytes allocated%n",
                name, nanosPerRequest[0], measureColdNanos(frame), bytesPerRequest);
    }

    /** Returns the median time of a request that follows other work, as most do in a server. */
    private long measureColdNanos(byte[] frame) {
        var nanos = new long[COLD_REQUEST_COUNT];
        for (int index = 0; index < nanos.length; index++) {
            for (int offset = 0; offset < evictionBuffer.length; offset += CACHE_LINE_BYTES) {
                evictionBuffer[offset]++;
            }
            long startNanos = System.nanoTime();
            send(frame);
            nanos[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        return nanos[nanos.length / 2];
    }

    private void send(byte[] frame) {
        connection.receive(frame, 0, frame.length);
    }

    @Override
    public long generateTimestamp(RequestTime time) {
        return time.wallMicros();
    }

    @Override
    public void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback) {
        callback.onSuccess(true);
    }

    @Override
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        callback.onSuccess(WriteAcknowledgement.DURABLE);
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        callback.onSuccess(WriteAcknowledgement.DURABLE);
    }

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        callback.onSuccess(result);
    }

    @Override
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        callback.onSuccess(false);
    }

    @Override
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ByteWriter getOutput() {
        return output;
    }

    @Override
    public void requestFlush() {
        if (output.array()[Frame.OPCODE_OFFSET] == Frame.ERROR) {
            throw new IllegalStateException(new String(output.toByteArray(), UTF_8));
        }
        output.clear();
    }

    @Override
    public CompletableFuture<Void> waitUntilWritable() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void setReadingPaused(boolean isPaused) {}

    @Override
    public void closeAfterFlush() {
        throw new UnsupportedOperationException();
    }

    @Override
    public String getRemoteAddress() {
        return "benchmark";
    }
}
