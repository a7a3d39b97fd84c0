package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.detach.AttachmentPoint;
import com.datastax.oss.driver.api.core.session.ProgrammaticArguments;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.config.typesafe.DefaultDriverConfigLoader;
import com.datastax.oss.driver.internal.core.context.DefaultDriverContext;
import com.datastax.oss.driver.internal.core.protocol.ByteBufPrimitiveCodec;
import com.datastax.oss.driver.internal.core.protocol.Lz4Compressor;
import com.datastax.oss.driver.internal.core.type.DataTypeHelper;
import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.testkit.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A client without a socket, which speaks the protocol through the Java driver's codecs. */
final class TestClient implements ClientChannel {
    static final int QUORUM = ProtocolConstants.ConsistencyLevel.QUORUM;

    private static final int HEADER_LENGTH = 9;
    private static final Lz4Compressor LZ4 = new Lz4Compressor(new DefaultDriverContext(
            new DefaultDriverConfigLoader(), ProgrammaticArguments.builder().build()));

    private final Simulation simulation;
    private final EventLoop loop;
    private final CqlConnection connection;
    private final ByteWriter output = new ByteWriter();
    private final Queue<Frame> responses = new ArrayDeque<>();
    private FrameCodec<ByteBuf> codec = createCodec(Compressor.none());
    private long receivedByteCount;
    private boolean isClosed;
    private CompletableFuture<Void> writability = CompletableFuture.completedFuture(null);

    TestClient(Simulation simulation, EventLoop loop, CqlService service) {
        this.simulation = simulation;
        this.loop = loop;
        connection = service.openConnection(0, this);
    }

    private static FrameCodec<ByteBuf> createCodec(Compressor<ByteBuf> compressor) {
        return FrameCodec.defaultClient(new ByteBufPrimitiveCodec(new UnpooledByteBufAllocator(false)), compressor);
    }

    void enableCompression() {
        codec = createCodec(LZ4);
    }

    CqlConnection getConnection() {
        return connection;
    }

    boolean isClosed() {
        return isClosed;
    }

    long getReceivedByteCount() {
        return receivedByteCount;
    }

    byte[] encode(int streamId, Message request) {
        return encodeFrame(Frame.forRequest(4, streamId, false, Frame.NO_PAYLOAD, request));
    }

    private byte[] encodeFrame(Frame request) {
        ByteBuf frame = codec.encode(request);
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    void send(byte[] bytes) {
        simulation.await(CompletableFuture.runAsync(() -> connection.receive(bytes, 0, bytes.length), loop));
    }

    Frame receiveFrame() {
        simulation.runUntil(() -> !responses.isEmpty());
        return responses.remove();
    }

    /** Waits until nothing is in flight, and returns the messages not yet received. */
    List<Message> receiveAll() {
        simulation.runFor(Duration.ofSeconds(1));
        List<Message> messages = responses.stream().map(frame -> frame.message).toList();
        responses.clear();
        return messages;
    }

    Message call(Message request) {
        send(encode(1, request));
        return receiveFrame().message;
    }

    Frame callTraced(Message request) {
        send(encodeFrame(Frame.forRequest(4, 1, true, Frame.NO_PAYLOAD, request)));
        return receiveFrame();
    }

    static QueryOptions createOptions(int consistency, List<ByteBuffer> values, int pageSize, ByteBuffer pagingState) {
        return new QueryOptions(
                consistency,
                values,
                Map.of(),
                true,
                pageSize,
                pagingState,
                ProtocolConstants.ConsistencyLevel.SERIAL,
                QueryOptions.NO_DEFAULT_TIMESTAMP,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);
    }

    static Execute createExecute(Prepared prepared, ByteBuffer... values) {
        return new Execute(prepared.preparedQueryId, createOptions(QUORUM, Arrays.asList(values), 0, null));
    }

    static ByteBuffer encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(0, value);
    }

    Prepared prepare(String text) {
        return requireSuccess(call(new Prepare(text)), Prepared.class);
    }

    /** Runs statements that must succeed. */
    void run(String... statements) {
        for (String text : statements) {
            requireSuccess(call(new Query(text)), Message.class);
        }
    }

    /** Returns the rows of an unpaged query, each as its values' literals separated by spaces. */
    List<String> select(String text) {
        Rows rows = requireSuccess(call(new Query(text)), Rows.class);
        return formatRows(rows, rows.getMetadata().columnSpecs);
    }

    /** Returns the pages of a query. */
    List<List<String>> selectPages(String text, int pageSize) {
        List<ColumnSpec> columns = prepare(text).resultMetadata.columnSpecs;
        var pages = new ArrayList<List<String>>();
        ByteBuffer pagingState = null;
        do {
            Rows rows = selectPage(text, pageSize, pagingState);
            pages.add(formatRows(rows, columns));
            pagingState = rows.getMetadata().pagingState;
        } while (pagingState != null);
        return pages;
    }

    Rows selectPage(String text, int pageSize, ByteBuffer pagingState) {
        return requireSuccess(
                call(new Query(text, createOptions(QUORUM, List.of(), pageSize, pagingState))), Rows.class);
    }

    /** Returns the error that a statement must cause, as "CODE: message". */
    String getError(String text) {
        return formatError(call(new Query(text)));
    }

    static String formatError(Message response) {
        assertThat(response).isInstanceOf(Error.class);
        var error = (Error) response;
        ErrorCode code = Arrays.stream(ErrorCode.values())
                .filter(candidate -> candidate.getWireValue() == error.code)
                .findFirst()
                .orElseThrow();
        return code + ": " + error.message;
    }

    static List<String> formatRows(Rows rows, List<ColumnSpec> columns) {
        assertThat(rows.getMetadata().columnCount).isEqualTo(columns.size());
        return rows.getData().stream()
                .map(row -> columns.stream()
                        .map(column -> formatValue(column, row.get(column.index)))
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    static String formatValue(ColumnSpec column, ByteBuffer value) {
        TypeCodec<Object> typeCodec =
                CodecRegistry.DEFAULT.codecFor(DataTypeHelper.fromProtocolSpec(column.type, AttachmentPoint.NONE));
        return value == null ? "null" : typeCodec.format(typeCodec.decode(value, ProtocolVersion.V4));
    }

    private static <T> T requireSuccess(Message response, Class<T> expectedClass) {
        assertThat(response).isNotInstanceOf(Error.class).isInstanceOf(expectedClass);
        return expectedClass.cast(response);
    }

    @Override
    public ByteWriter getOutput() {
        return output;
    }

    @Override
    public void requestFlush() {
        assertThat(Bytes.getInt(output.array(), HEADER_LENGTH - Integer.BYTES))
                .isEqualTo(output.length() - HEADER_LENGTH);
        receivedByteCount += output.length();
        responses.add(codec.decode(Unpooled.wrappedBuffer(output.toByteArray())));
        output.clear();
    }

    @Override
    public CompletableFuture<Void> waitUntilWritable() {
        return writability;
    }

    /** Acts as a client that does not read its responses until the returned future is completed. */
    CompletableFuture<Void> stall() {
        writability = new CompletableFuture<>();
        return writability;
    }

    @Override
    public void setReadingPaused(boolean isPaused) {}

    @Override
    public void closeAfterFlush() {
        isClosed = true;
    }

    @Override
    public String getRemoteAddress() {
        return "10.0.1.1";
    }
}
