package dev.tutti.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.ProtocolVersion;
import dev.tutti.cql.protocol.Wire;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A blocking CQL client that sends requests in batches, shaped as drivers shape them. It is this small because the JIT
 * compiler's time must go to the server's code. Not thread-safe.
 */
final class PipelinedClient implements Closeable {
    /** Above the server's own timeouts, so that only a stopped scratch node reaches it. */
    private static final int RESPONSE_TIMEOUT_MILLIS = 20_000;

    private static final int CONSISTENCY_QUORUM = 4;
    private static final int CONSISTENCY_ALL = 5;
    private static final int VALUES_FLAG = 0x01;
    private static final int SKIP_METADATA_FLAG = 0x02;
    private static final int PAGE_SIZE_FLAG = 0x04;
    private static final int PAGING_STATE_FLAG = 0x08;
    private static final int TIMESTAMP_FLAG = 0x20;
    private static final int NAMES_FLAG = 0x40;
    private static final int PAGE_SIZE = 5_000;
    private static final int SMALL_PAGE_SIZE = 5;
    private static final int HAS_MORE_PAGES_FLAG = 0x02;
    private static final int LOGGED_BATCH_TYPE = 0;
    private static final int UNLOGGED_BATCH_TYPE = 1;
    private static final int PREPARED_STATEMENT_KIND = 1;

    /** A prepared statement with its values. */
    record Execution(byte[] statementId, List<byte[]> values) {}

    private final Socket socket;
    private final DataInputStream input;
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter response = new ByteWriter();
    private int pendingCount;

    /** @param password the administrator's, or null if the server needs no login */
    PipelinedClient(Socket socket, String userName, @Nullable String password) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
        var _ = exchange(beginFrame(Frame.OPTIONS));
        int lengthOffset = beginFrame(Frame.STARTUP);
        output.writeShort(1);
        Wire.writeString(output, "CQL_VERSION");
        Wire.writeString(output, "3.0.0");
        var _ = exchange(lengthOffset);
        if (password != null) {
            lengthOffset = beginFrame(Frame.AUTH_RESPONSE);
            Wire.writeBytes(output, ("\0" + userName + "\0" + password).getBytes(UTF_8));
            var _ = exchange(lengthOffset);
        }
        lengthOffset = beginFrame(Frame.REGISTER);
        Wire.writeStringList(output, List.of("TOPOLOGY_CHANGE", "STATUS_CHANGE", "SCHEMA_CHANGE"));
        var _ = exchange(lengthOffset);
    }

    void execute(String statement) throws IOException {
        int lengthOffset = beginFrame(Frame.QUERY);
        Wire.writeBytes(output, statement.getBytes(UTF_8));
        output.writeShort(CONSISTENCY_QUORUM).writeByte(0);
        var _ = exchange(lengthOffset);
    }

    /** Executes a statement with one named marker. */
    void execute(String statement, String markerName, byte[] value) throws IOException {
        int lengthOffset = beginFrame(Frame.QUERY);
        Wire.writeBytes(output, statement.getBytes(UTF_8));
        output.writeShort(CONSISTENCY_QUORUM)
                .writeByte(VALUES_FLAG | NAMES_FLAG)
                .writeShort(1);
        Wire.writeString(output, markerName);
        Wire.writeBytes(output, value);
        var _ = exchange(lengthOffset);
    }

    /** Returns the statement's id. */
    byte[] prepare(String statement) throws IOException {
        int lengthOffset = beginFrame(Frame.PREPARE);
        Wire.writeBytes(output, statement.getBytes(UTF_8));
        ByteReader result = exchange(lengthOffset);
        var _ = result.readInt();
        return Wire.readShortBytes(result);
    }

    /** Reads the pages of a SELECT, up to the first error. */
    void readPages(Execution execution) throws IOException {
        byte[] pagingState = null;
        do {
            int lengthOffset = beginFrame(Frame.EXECUTE);
            Wire.writeShortBytes(output, execution.statementId());
            output.writeShort(CONSISTENCY_QUORUM)
                    .writeByte(VALUES_FLAG | PAGE_SIZE_FLAG | (pagingState == null ? 0 : PAGING_STATE_FLAG));
            writeValues(execution.values());
            output.writeInt(SMALL_PAGE_SIZE);
            if (pagingState != null) {
                Wire.writeBytes(output, pagingState);
            }
            pagingState = tryExchange(lengthOffset) ? readPagingState(getResponseBody()) : null;
        } while (pagingState != null);
    }

    private static byte @Nullable [] readPagingState(ByteReader rowsResult) {
        var _ = rowsResult.readInt();
        int flags = rowsResult.readInt();
        var _ = rowsResult.readInt();
        return (flags & HAS_MORE_PAGES_FLAG) == 0 ? null : Wire.readBytes(rowsResult);
    }

    /** Adds an execution to the next batch. */
    void addExecution(Execution execution, boolean isAtAll, boolean skipsMetadata, long timestampMicros) {
        int lengthOffset = beginFrame(Frame.EXECUTE);
        Wire.writeShortBytes(output, execution.statementId());
        writeOptions(execution.values(), isAtAll, skipsMetadata, timestampMicros);
        Wire.endBytes(output, lengthOffset);
    }

    /** Adds a statement that is not prepared to the next batch. */
    void addSimpleStatement(String statement, List<byte[]> values, long timestampMicros) {
        int lengthOffset = beginFrame(Frame.QUERY);
        Wire.writeBytes(output, statement.getBytes(UTF_8));
        writeOptions(values, false, false, timestampMicros);
        Wire.endBytes(output, lengthOffset);
    }

    /** Adds one BATCH request to the next batch. */
    void addBatchStatement(List<Execution> writes, boolean isLogged, long timestampMicros) {
        int lengthOffset = beginFrame(Frame.BATCH);
        output.writeByte(isLogged ? LOGGED_BATCH_TYPE : UNLOGGED_BATCH_TYPE).writeShort(writes.size());
        for (Execution write : writes) {
            Wire.writeShortBytes(output.writeByte(PREPARED_STATEMENT_KIND), write.statementId());
            writeValues(write.values());
        }
        output.writeShort(CONSISTENCY_QUORUM).writeByte(TIMESTAMP_FLAG).writeLong(timestampMicros);
        Wire.endBytes(output, lengthOffset);
    }

    private void writeOptions(List<byte[]> values, boolean isAtAll, boolean skipsMetadata, long timestampMicros) {
        output.writeShort(isAtAll ? CONSISTENCY_ALL : CONSISTENCY_QUORUM)
                .writeByte(VALUES_FLAG | PAGE_SIZE_FLAG | TIMESTAMP_FLAG | (skipsMetadata ? SKIP_METADATA_FLAG : 0));
        writeValues(values);
        output.writeInt(PAGE_SIZE).writeLong(timestampMicros);
    }

    private void writeValues(List<byte[]> values) {
        output.writeShort(values.size());
        values.forEach(value -> Wire.writeBytes(output, value));
    }

    void sendBatch() throws IOException {
        socket.getOutputStream().write(output.array(), 0, output.length());
        output.clear();
    }

    /** Reads the responses to the batch, skips events, and returns how many responses are not errors. */
    int receiveBatch() throws IOException {
        int successCount = 0;
        while (pendingCount > 0) {
            response.clear().reserve(Frame.HEADER_LENGTH);
            input.readFully(response.array(), 0, Frame.HEADER_LENGTH);
            int length = Bytes.getInt(response.array(), Frame.LENGTH_OFFSET);
            int offset = response.reserve(length);
            input.readFully(response.array(), offset, length);
            int opcode = response.array()[Frame.OPCODE_OFFSET];
            if (opcode != Frame.EVENT) {
                pendingCount--;
                successCount += opcode == Frame.ERROR ? 0 : 1;
            }
        }
        return successCount;
    }

    /** Returns the offset of the frame's length. */
    private int beginFrame(int opcode) {
        output.writeByte(ProtocolVersion.V4.getNumber())
                .writeByte(0)
                .writeShort(pendingCount++)
                .writeByte(opcode);
        return Wire.beginBytes(output);
    }

    /** Ends the batch's only frame, and returns the body of its response. */
    private ByteReader exchange(int lengthOffset) throws IOException {
        boolean isSuccess = tryExchange(lengthOffset);
        ByteReader body = getResponseBody();
        if (!isSuccess) {
            throw new IOException("CQL error " + body.readInt() + ": " + Wire.readString(body));
        }
        return body;
    }

    /** Ends the batch's only frame, and returns whether its response is no error. */
    private boolean tryExchange(int lengthOffset) throws IOException {
        Wire.endBytes(output, lengthOffset);
        sendBatch();
        return receiveBatch() == 1;
    }

    private ByteReader getResponseBody() {
        return new ByteReader(response.array(), Frame.HEADER_LENGTH, response.length() - Frame.HEADER_LENGTH);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
