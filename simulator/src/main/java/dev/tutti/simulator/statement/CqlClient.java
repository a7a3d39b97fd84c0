package dev.tutti.simulator.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.CqlConnection;
import dev.tutti.cql.CqlService;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.ProtocolVersion;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A native-protocol connection without a socket. The end of the process, or of the connection, answers its requests
 * with {@link CqlResponse#DISCONNECTED}. Futures complete outside the process.
 */
public final class CqlClient {
    private static final int DEFAULT_TIMESTAMP_FLAG = 0x20;

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final EventLoop loop;
    private final CqlConnection connection;
    private final Map<Integer, CompletableFuture<CqlResponse>> responsesByStreamId = new TreeMap<>();
    private final CompletableFuture<CqlResponse> login;
    private final ArrayDeque<byte[]> unreadFrames = new ArrayDeque<>();
    private boolean isReadingPaused;
    private int nextStreamId;
    private boolean isConnected = true;

    CqlClient(
            Simulation simulation,
            SimulatedProcess process,
            CqlService service,
            int shard,
            String roleName,
            String driverName) {
        this.simulation = simulation;
        this.process = process;
        loop = process.getLoop(shard);
        connection = service.openConnection(shard, new Channel());
        process.addExitListener(this::disconnect);
        var options = new ByteWriter().writeShort(3);
        Wire.writeString(options, "CQL_VERSION");
        Wire.writeString(options, "3.0.0");
        Wire.writeString(options, "DRIVER_NAME");
        Wire.writeString(options, driverName);
        Wire.writeString(options, "CLIENT_ID");
        Wire.writeString(options, "simulator");
        var token = new ByteWriter();
        Wire.writeBytes(token, ("\0" + roleName + "\0" + roleName).getBytes(UTF_8));
        login = send(Frame.STARTUP, options).thenCompose(_ -> send(Frame.AUTH_RESPONSE, token));
    }

    String getAddress() {
        return process.getTransport(0).getLocalEndpoint().address();
    }

    public CompletableFuture<CqlResponse> getLogin() {
        return login;
    }

    /** Returns the statement's response, or that of the login if it failed. */
    public CompletableFuture<CqlResponse> execute(ConsistencyLevel consistency, String text) {
        return sendQuery(beginQuery(consistency, text).writeByte(0));
    }

    /** The same with a default timestamp, as drivers send it. */
    public CompletableFuture<CqlResponse> execute(ConsistencyLevel consistency, String text, long timestamp) {
        return sendQuery(
                beginQuery(consistency, text).writeByte(DEFAULT_TIMESTAMP_FLAG).writeLong(timestamp));
    }

    /** Reads at SERIAL. */
    public CompletableFuture<CqlResponse> executeSerial(String text) {
        return sendQuery(beginQuery("SERIAL", text).writeByte(0));
    }

    private static ByteWriter beginQuery(ConsistencyLevel consistency, String text) {
        return beginQuery(consistency.name(), text);
    }

    private static ByteWriter beginQuery(String consistencyName, String text) {
        var body = new ByteWriter();
        Wire.writeBytes(body, text.getBytes(UTF_8));
        return body.writeShort(QueryOptions.CONSISTENCY_NAMES.indexOf(consistencyName));
    }

    private CompletableFuture<CqlResponse> sendQuery(ByteWriter body) {
        return login.thenCompose(response -> response.isSuccess() ? send(Frame.QUERY, body) : login);
    }

    private CompletableFuture<CqlResponse> send(int opcode, ByteWriter body) {
        int streamId;
        do {
            streamId = nextStreamId++ & Short.MAX_VALUE;
        } while (responsesByStreamId.containsKey(streamId));
        var response = new CompletableFuture<CqlResponse>();
        responsesByStreamId.put(streamId, response);
        byte[] frame = new ByteWriter()
                .writeByte(ProtocolVersion.V4.getNumber())
                .writeByte(0)
                .writeShort(streamId)
                .writeByte(opcode)
                .writeInt(body.length())
                .writeBytes(body.toByteArray())
                .toByteArray();
        if (isConnected) {
            loop.execute(() -> {
                unreadFrames.add(frame);
                readFrames();
            });
        } else {
            complete(streamId, CqlResponse.DISCONNECTED, 0);
        }
        return response;
    }

    private void readFrames() {
        while (!isReadingPaused && !unreadFrames.isEmpty()) {
            byte[] frame = unreadFrames.remove();
            var _ = process.chargeMessage(frame.length);
            connection.receive(frame, 0, frame.length);
        }
    }

    private void complete(int streamId, CqlResponse value, long delayNanos) {
        CompletableFuture<CqlResponse> response = responsesByStreamId.remove(streamId);
        if (response == null || value.error() == ErrorCode.SERVER_ERROR) {
            throw new AssertionError("a statement was answered twice, or with an internal error: " + value);
        }
        simulation.schedule(delayNanos, () -> response.complete(value));
    }

    /** Breaks the connection. The node notices that after detectionDelayNanos, and later responses are lost. */
    public void breakConnection(long detectionDelayNanos) {
        disconnect();
        loop.execute(() -> loop.schedule(detectionDelayNanos, connection::close));
    }

    private void disconnect() {
        isConnected = false;
        List.copyOf(responsesByStreamId.keySet()).forEach(streamId -> complete(streamId, CqlResponse.DISCONNECTED, 0));
    }

    private final class Channel implements ClientChannel {
        private final ByteWriter output = new ByteWriter();

        @Override
        public ByteWriter getOutput() {
            return output;
        }

        @Override
        public void requestFlush() {
            byte[] frame = output.toByteArray();
            output.clear();
            int streamId = new ByteReader(frame, Frame.STREAM_OFFSET, Short.BYTES).readUnsignedShort();
            if (isConnected) {
                complete(streamId, CqlResponse.decode(frame), process.chargeMessage(frame.length));
            }
        }

        @Override
        public CompletableFuture<Void> waitUntilWritable() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void setReadingPaused(boolean isPaused) {
            isReadingPaused = isPaused;
            if (!isPaused) {
                loop.execute(CqlClient.this::readFrames);
            }
        }

        @Override
        public void closeAfterFlush() {
            disconnect();
        }

        @Override
        public String getRemoteAddress() {
            return "client";
        }
    }
}
