package dev.tutti.server.client;

import static dev.tutti.server.TestNetwork.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.CqlConnection;
import dev.tutti.cql.CqlService;
import dev.tutti.server.TestNetwork;
import dev.tutti.server.config.ClientSettings;
import dev.tutti.server.config.NativeMemory;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.Tls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.net.SocketException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientListenerTest {
    private static final long LONG_TIMEOUT_NANOS = MINUTES.toNanos(10);
    private static final long SHORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
    private static final int MAX_CONNECTIONS = 4;

    /** Input that ends with this byte leaves a request incomplete. */
    private static final byte INCOMPLETE = 1;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final NodeThreads threads = new NodeThreads("test", 2, ProcessorAffinity.NONE, failure::complete);
    private final EchoService service = new EchoService();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private DoubleSupplier usedBufferShare = Sockets::getUsedBufferShare;
    private ClientListener listener;

    /** Echoes its input. A connection is ready once it has sent anything. */
    private static final class EchoService implements CqlService {
        final List<Integer> shardIndexes = new CopyOnWriteArrayList<>();
        final List<WeakReference<ClientChannel>> channels = new CopyOnWriteArrayList<>();
        final AtomicLong receivedBytes = new AtomicLong();
        volatile boolean isExpectedToLeave;

        @Override
        public CqlConnection openConnection(int shardIndex, ClientChannel channel) {
            shardIndexes.add(shardIndex);
            channels.add(new WeakReference<>(channel));
            return new CqlConnection() {
                private boolean isReady;
                private int partialRequestBytes;

                @Override
                public void receive(byte[] array, int offset, int length) {
                    isReady = true;
                    receivedBytes.addAndGet(length);
                    partialRequestBytes = array[offset + length - 1] == INCOMPLETE ? partialRequestBytes + length : 0;
                    channel.getOutput().writeBytes(array, offset, length);
                    channel.requestFlush();
                }

                @Override
                public int getPartialRequestBytes() {
                    return partialRequestBytes;
                }

                @Override
                public boolean isReady() {
                    return isReady;
                }

                @Override
                public int getInFlightCount() {
                    return 0;
                }

                @Override
                public boolean isExpectedToLeave() {
                    return isExpectedToLeave;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void refuseRequests() {}

        @Override
        public boolean expectsConnectionsWhileDraining() {
            return false;
        }

        @Override
        public int getInFlightCount() {
            return 0;
        }
    }

    @AfterEach
    void closeAll() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.close();
        assertThat(failure).isNotDone();
    }

    @Test
    void spreadsConnectionsOverShardsUpToTheLimit() throws IOException {
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        for (int i = 0; i < MAX_CONNECTIONS; i++) {
            assertEchoes(connect());
        }

        assertThat(service.shardIndexes).containsExactlyInAnyOrder(0, 0, 1, 1);
        assertThat(TestNetwork.readUntilClosed(connect())).isEmpty();
        sockets.getFirst().close();
        waitUntil(() -> listener.getConnectionCount() < MAX_CONNECTIONS);
        assertEchoes(connect());
    }

    @Test
    void evictsNoConnectionThatGotItsLoginResponse() throws Exception {
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        Callable<Void> client = () -> {
            for (int count = 0; count < 50; count++) {
                try (Socket socket = connect()) {
                    if (tryLogin(socket)) {
                        assertEchoes(socket);
                    }
                }
            }
            return null;
        };

        try (var executor = Executors.newCachedThreadPool()) {
            for (Future<Void> result : executor.invokeAll(Collections.nCopies(4 * MAX_CONNECTIONS, client))) {
                result.get();
            }
        }
    }

    private static boolean tryLogin(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(0);
            return socket.getInputStream().read() == 0;
        } catch (SocketException _) {
            return false;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void replacesTheOldestConnectionWithoutLoginAtTheLimit(int portFactor, int addressFactor) throws IOException {
        listener = new ClientListener(
                Sockets.createAddress(TestNetwork.FIRST_ADDRESS, 0),
                new ClientSettings(
                        portFactor * MAX_CONNECTIONS,
                        addressFactor * MAX_CONNECTIONS,
                        LONG_TIMEOUT_NANOS,
                        1 << 20,
                        LONG_TIMEOUT_NANOS,
                        0,
                        0),
                new Tls(SecuritySettings.DEFAULTS),
                threads,
                service);
        Socket ready = connect();
        assertEchoes(ready);
        Socket oldest = connect();
        for (int count = 2; count < MAX_CONNECTIONS; count++) {
            var _ = connect();
        }
        waitUntil(() -> listener.getConnectionCount() == MAX_CONNECTIONS);

        assertEchoes(connect());

        assertThat(TestNetwork.readUntilClosed(oldest)).isEmpty();
        assertEchoes(ready);
    }

    @Test
    void closesDrainingConnectionOnceItIsNoLongerExpectedToLeave() throws Exception {
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        service.isExpectedToLeave = true;
        Socket socket = connect();
        assertEchoes(socket);
        listener.continueDraining();
        // A connection that is due closes after a response, so only a second request shows that it stayed open.
        assertEchoes(socket);
        assertEchoes(socket);

        service.isExpectedToLeave = false;
        // This exceeds ConnectionDrain.PAUSE_NANOS.
        Thread.sleep(100);
        listener.continueDraining();

        assertThat(TestNetwork.readUntilClosed(socket)).isEmpty();
    }

    @Test
    void closesAConnectionThatNeverLogsIn() throws IOException {
        listen(SHORT_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);

        assertThat(TestNetwork.readUntilClosed(connect())).isEmpty();
    }

    @Test
    void stopsReadingAndThenDisconnectsAClientThatDoesNotRead() throws IOException {
        listen(LONG_TIMEOUT_NANOS, SHORT_TIMEOUT_NANOS);
        Socket stalled = connect();
        Socket healthy = connect();

        var flood = CompletableFuture.runAsync(() -> writeUntilClosed(stalled));
        while (!flood.isDone()) {
            assertEchoes(healthy);
        }

        // The kernel's buffers and max_output_size hold far less.
        assertThat(service.receivedBytes).hasValueLessThan(64L << 20);
        assertEchoes(healthy);
    }

    @Test
    void disconnectsAClientThatStallsWithinARequest() throws IOException {
        listen(LONG_TIMEOUT_NANOS, SHORT_TIMEOUT_NANOS);
        Socket idle = connect();
        Socket stalled = connect();
        assertEchoes(idle);
        assertEchoes(stalled);

        stalled.getOutputStream().write(INCOMPLETE);

        waitUntil(() -> listener.getConnectionCount() == 1);
        assertEchoes(idle);
    }

    @Test
    void disconnectsAClientThatDoesNotReadLessThanMaxOutputSize() throws IOException {
        listen(LONG_TIMEOUT_NANOS, SHORT_TIMEOUT_NANOS, 64 << 20);
        Socket idle = connect();
        Socket stalled = connect();
        assertEchoes(idle);
        assertEchoes(stalled);

        // This exceeds the kernel's buffers.
        writeUntilClosed(stalled, 32 << 20);

        waitUntil(() -> listener.getConnectionCount() == 1);
        assertEchoes(idle);
    }

    /** The search for stalled sockets would otherwise find the closed one without end, once buffers are short. */
    @Test
    void forgetsAStalledSocketOnceItIsClosed() throws IOException {
        listen(LONG_TIMEOUT_NANOS, SHORT_TIMEOUT_NANOS);

        writeUntilClosed(connect());

        waitUntil(() -> {
            System.gc();
            return service.channels.getFirst().refersTo(null);
        });
    }

    @Test
    void logsNothingForResetConnections() throws IOException {
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        var log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            for (int i = 0; i < 2_000; i++) {
                try (Socket socket = TestNetwork.connect(listener.getAddress().getPort())) {
                    socket.setSoLinger(true, 0);
                }
            }
            waitUntil(() -> listener.getConnectionCount() == 0);
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(UTF_8)
                        .lines()
                        .filter(line -> line.contains("Exception"))
                        .findAny())
                .isEmpty();
    }

    @Test
    void resumesReadingWhenTheClientCatchesUp() throws IOException {
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        Socket socket = connect();

        var _ = CompletableFuture.runAsync(() -> writeUntilClosed(socket));
        waitUntil(() -> service.receivedBytes.get() > 1 << 20);

        socket.getInputStream().skipNBytes(100L << 20);
    }

    @Test
    void slowsAClientWhoseRequestsOutpaceItsReadsWithinTheSocketBuffers() throws Exception {
        long initialBytes = getUsedBufferBytes();
        long budgetBytes = 48 << 20;
        var peakBytes = new AtomicLong();
        usedBufferShare = () -> (double) (getUsedBufferBytes() - initialBytes) / budgetBytes;
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS, 1 << 30);
        Socket socket = connect();
        var _ = CompletableFuture.runAsync(() -> writeUntilClosed(socket));

        for (int count = 0; count < 400; count++) {
            socket.getInputStream().skipNBytes(64 << 10);
            peakBytes.accumulateAndGet(getUsedBufferBytes() - initialBytes, Math::max);
            Thread.sleep(2);
        }

        assertThat(listener.getConnectionCount()).isEqualTo(1);
        assertThat(peakBytes).hasValueLessThan(budgetBytes);
    }

    @Test
    void sendsLargeResponsesInOrderAndBeforeClosingWhileSocketBuffersAreShort() throws IOException {
        usedBufferShare = () -> 0.3;
        listen(LONG_TIMEOUT_NANOS, LONG_TIMEOUT_NANOS);
        Socket socket = connect();
        assertEchoes(socket);
        var expected = new byte[32 << 20];
        new Random(1).nextBytes(expected);
        int responseBytes = 1_000_003;
        long initialBytes = getUsedBufferBytes();

        CompletableFuture.runAsync(
                        () -> {
                            ClientChannel channel = service.channels.getFirst().get();
                            for (int offset = 0; offset < expected.length; offset += responseBytes) {
                                channel.getOutput()
                                        .writeBytes(
                                                expected, offset, Math.min(responseBytes, expected.length - offset));
                                channel.requestFlush();
                            }
                            channel.closeAfterFlush();
                        },
                        threads.getShardLoops().get(service.shardIndexes.getFirst()))
                .join();

        assertThat(getUsedBufferBytes() - initialBytes).isLessThan(expected.length / 2);
        assertThat(Arrays.mismatch(socket.getInputStream().readAllBytes(), expected))
                .isEqualTo(-1);
    }

    /** The kernel accepts further output only after this client has read for longer than the stall timeout. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsAClientThatReadsOnlyFromTheKernelsBuffer() throws Exception {
        listen(LONG_TIMEOUT_NANOS, SECONDS.toNanos(2), 64 << 20);
        Socket socket = connect();
        socket.setReceiveBufferSize(64 << 10);
        writeUntilClosed(socket, 16 << 20);

        for (int count = 0; count < 90; count++) {
            socket.getInputStream().skipNBytes(12 << 10);
            Thread.sleep(50);
        }

        assertThat(listener.getConnectionCount()).isEqualTo(1);
    }

    private static long getUsedBufferBytes() {
        return Math.round(Sockets.getUsedBufferShare()
                * NativeMemory.computeSocketBufferBytes(Runtime.getRuntime().maxMemory()));
    }

    private void listen(long loginTimeoutNanos, long stallTimeoutNanos) throws IOException {
        listen(loginTimeoutNanos, stallTimeoutNanos, 1 << 20);
    }

    private void listen(long loginTimeoutNanos, long stallTimeoutNanos, int maxOutputBytes) throws IOException {
        listener = new ClientListener(
                Sockets.createAddress(TestNetwork.FIRST_ADDRESS, 0),
                new ClientSettings(
                        MAX_CONNECTIONS, MAX_CONNECTIONS, loginTimeoutNanos, maxOutputBytes, stallTimeoutNanos, 0, 0),
                new Tls(SecuritySettings.DEFAULTS),
                threads,
                service,
                usedBufferShare);
    }

    private Socket connect() throws IOException {
        Socket socket = TestNetwork.connect(listener.getAddress().getPort());
        sockets.add(socket);
        return socket;
    }

    private static void assertEchoes(Socket socket) throws IOException {
        socket.getOutputStream().write(42);
        assertThat(socket.getInputStream().read()).isEqualTo(42);
    }

    private static void writeUntilClosed(Socket socket) {
        writeUntilClosed(socket, Long.MAX_VALUE);
    }

    private static void writeUntilClosed(Socket socket, long maxByteCount) {
        var block = new byte[1 << 16];
        try {
            for (long byteCount = 0; byteCount < maxByteCount; byteCount += block.length) {
                socket.getOutputStream().write(block);
            }
        } catch (IOException _) {
            // The connection has closed.
        }
    }
}
