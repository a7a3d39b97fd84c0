import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Saturates a cluster, offers three times that rate, and prints the goodput and the latency of refusals. It speaks the
 * protocol without a driver, whose exception per refusal would make the client the bottleneck. Latency counts from the
 * scheduled send time. A light client sends 200 requests a second throughout. Run it as {@code
 * TUTTI_MAIN=bench/OverloadProbe.java bin/tutti HOST,... VALUE_BYTES WRITE_SHARE}. TUTTI_JAVA_OPTIONS may set the system
 * properties below.
 */
public final class OverloadProbe {
    private static final int CONNECTIONS_PER_HOST = Integer.getInteger("connectionsPerHost", 2);
    private static final int MAX_KEY_COUNT = Integer.getInteger("maxKeyCount", 100_000);
    private static final int MAX_DATA_BYTES = Integer.getInteger("maxDataBytes", 128 << 20);
    private static final int LOAD_SECONDS = Integer.getInteger("loadSeconds", 5);

    /** If positive, the probe only offers this many requests a second, as for a test of a network fault. */
    private static final int STEADY_RATE = Integer.getInteger("steadyRate", 0);

    private static final int STREAM_COUNT = 1 << 15;
    private static final int LIGHT_RATE = 200;
    private static final int SATURATION_REQUEST_COUNT = 512;
    private static final int OVERLOAD_FACTOR = 3;
    private static final int PHASE_SECONDS = 10;
    private static final long TICK_NANOS = 200_000;
    private static final String SUCCESS = "success";

    private static final int ERROR = 0x00;
    private static final int STARTUP = 0x01;
    private static final int QUERY = 0x07;
    private static final int PREPARE = 0x09;
    private static final int EXECUTE = 0x0A;
    private static final int QUORUM = 4;
    private static final int HAS_VALUES_AND_SKIPS_METADATA = 0x03;
    private static final int OVERLOADED = 0x1001;

    private final byte[] value;
    private final int keyCount;
    private final List<Connection> connections = new ArrayList<>();
    private volatile Map<String, Histogram> microsByOutcome = new ConcurrentHashMap<>();
    private volatile double writeShare = 1;

    /** Per connection; zero at saturation. */
    private volatile double requestsPerNanosecond;

    private OverloadProbe(int valueBytes) {
        value = new byte[valueBytes];
        new SplittableRandom(valueBytes).nextBytes(value);
        keyCount = Math.min(MAX_KEY_COUNT, MAX_DATA_BYTES / valueBytes);
    }

    public static void main(String[] arguments) throws Exception {
        var probe = new OverloadProbe(Integer.parseInt(arguments[1]));
        probe.connect(arguments[0].split(","));
        if (STEADY_RATE > 0) {
            probe.writeShare = Double.parseDouble(arguments[2]);
            probe.setRate(STEADY_RATE);
            probe.measurePhase("onset", 3);
            probe.measurePhase("steady", PHASE_SECONDS);
            return;
        }
        probe.measurePhase("load", LOAD_SECONDS);
        probe.writeShare = Double.parseDouble(arguments[2]);
        probe.measurePhase("warm-up", PHASE_SECONDS);
        double capacity = probe.measurePhase("saturation", PHASE_SECONDS);
        probe.setRate(OVERLOAD_FACTOR * capacity);
        probe.measurePhase("onset", 3);
        System.out.printf("goodput %.0f%%%n", 100 * probe.measurePhase("overload", PHASE_SECONDS) / capacity);
        probe.setRate(capacity / 2);
        probe.measurePhase("release", 2);
        probe.measurePhase("recovery", 2);
    }

    private void setRate(double requestsPerSecond) {
        requestsPerNanosecond = requestsPerSecond / connections.size() / 1e9;
    }

    private void connect(String[] hosts) throws IOException {
        var administrator = new Connection(hosts[0], false);
        administrator.query("CREATE KEYSPACE IF NOT EXISTS probe WITH replication = "
                + "{'class': 'SimpleStrategy', 'replication_factor': 3}");
        administrator.query("CREATE TABLE IF NOT EXISTS probe.blobs (key int PRIMARY KEY, value blob)");
        while (connections.size() < CONNECTIONS_PER_HOST * hosts.length) {
            connections.add(new Connection(hosts[connections.size() % hosts.length], false));
        }
        for (Connection connection : connections) {
            connection.start();
        }
        new Connection(hosts[0], true).start();
    }

    /** Returns the successes per second. */
    private double measurePhase(String name, int seconds) throws InterruptedException {
        microsByOutcome = new ConcurrentHashMap<>();
        Thread.sleep(seconds * 1_000L);
        var histograms = new TreeMap<String, Histogram>();
        microsByOutcome.forEach((outcome, histogram) -> histograms.put(outcome, histogram.copy()));
        histograms.forEach((outcome, micros) -> System.out.printf(
                "%-10s %-14s %7d/s, p50 %.1f ms, p99 %.1f ms%n",
                name,
                outcome,
                micros.getTotalCount() / seconds,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3));
        return histograms.containsKey(SUCCESS) ? (double) histograms.get(SUCCESS).getTotalCount() / seconds : 0;
    }

    private void record(String outcome, long scheduledNanos) {
        microsByOutcome
                .computeIfAbsent(outcome, _ -> new ConcurrentHistogram(Integer.MAX_VALUE, 2))
                .recordValue(Math.max(0, System.nanoTime() - scheduledNanos) / 1_000);
    }

    private interface Task {
        void run() throws IOException;
    }

    private final class Connection {
        private final boolean isLight;
        private final DataInputStream input;
        private final DataOutputStream output;
        private final AtomicInteger inFlightCount = new AtomicInteger();

        /** Zero for a free stream. */
        private final AtomicLongArray scheduledNanosByStream = new AtomicLongArray(STREAM_COUNT);

        private final SplittableRandom random = new SplittableRandom();
        private byte[] body = new byte[1 << 16];
        private byte[] insertId = {};
        private byte[] selectId = {};
        private int nextStream;

        Connection(String host, boolean isLight) throws IOException {
            this.isLight = isLight;
            var socket = new Socket(host, 9042);
            socket.setTcpNoDelay(true);
            input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
            output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
            var options = new ByteArrayOutputStream();
            var writer = new DataOutputStream(options);
            writer.writeShort(1);
            writer.writeUTF("CQL_VERSION");
            writer.writeUTF("3.0.0");
            call(STARTUP, options.toByteArray());
        }

        void query(String text) throws IOException {
            call(QUERY, encodeText(text, 3).putShort((short) QUORUM).array());
        }

        private byte[] prepare(String text) throws IOException {
            ByteBuffer result = call(PREPARE, encodeText(text, 0).array());
            return Arrays.copyOfRange(result.array(), 6, 6 + result.getShort(4));
        }

        private static ByteBuffer encodeText(String text, int spareBytes) {
            return ByteBuffer.allocate(4 + text.length() + spareBytes).putInt(text.length()).put(text.getBytes(UTF_8));
        }

        private ByteBuffer call(int opcode, byte[] request) throws IOException {
            writeHeader(0, opcode, request.length);
            output.write(request);
            output.flush();
            input.readInt();
            boolean isError = input.readByte() == ERROR;
            byte[] response = input.readNBytes(input.readInt());
            if (isError) {
                throw new IOException(new String(response, UTF_8));
            }
            return ByteBuffer.wrap(response);
        }

        private void writeHeader(int stream, int opcode, int bodyLength) throws IOException {
            output.writeInt(4 << 24 | stream);
            output.writeByte(opcode);
            output.writeInt(bodyLength);
        }

        void start() throws IOException {
            insertId = prepare("INSERT INTO probe.blobs (key, value) VALUES (?, ?)");
            selectId = prepare("SELECT value FROM probe.blobs WHERE key = ?");
            for (Task task : List.<Task>of(this::sendRequests, this::receiveResponses)) {
                Thread.ofPlatform().daemon().start(() -> {
                    try {
                        task.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            }
        }

        private void sendRequests() throws IOException {
            for (long dueNanos = System.nanoTime(); ; LockSupport.parkNanos(TICK_NANOS)) {
                long nowNanos = System.nanoTime();
                double rate = isLight ? LIGHT_RATE / 1e9 : requestsPerNanosecond;
                if (rate == 0) {
                    dueNanos = nowNanos;
                    for (int count = inFlightCount.get(); count < SATURATION_REQUEST_COUNT / connections.size(); count++) {
                        sendRequest(nowNanos);
                    }
                }
                for (; dueNanos < nowNanos; dueNanos += (long) (1 / rate)) {
                    sendRequest(dueNanos);
                }
                output.flush();
            }
        }

        private void sendRequest(long scheduledNanos) throws IOException {
            int stream = nextStream++ & (STREAM_COUNT - 1);
            if (!scheduledNanosByStream.compareAndSet(stream, 0, scheduledNanos)) {
                record("not sent", scheduledNanos);
                return;
            }
            inFlightCount.incrementAndGet();
            boolean isWrite = random.nextDouble() < writeShare;
            byte[] id = isWrite ? insertId : selectId;
            writeHeader(stream, EXECUTE, 2 + id.length + 5 + 8 + (isWrite ? 4 + value.length : 0));
            output.writeShort(id.length);
            output.write(id);
            output.writeShort(QUORUM);
            output.writeByte(HAS_VALUES_AND_SKIPS_METADATA);
            output.writeShort(isWrite ? 2 : 1);
            output.writeInt(Integer.BYTES);
            output.writeInt(random.nextInt(keyCount));
            if (isWrite) {
                output.writeInt(value.length);
                output.write(value);
            }
        }

        private void receiveResponses() throws IOException {
            while (true) {
                int stream = input.readInt() & 0xFFFF;
                boolean isError = input.readByte() == ERROR;
                int length = input.readInt();
                body = length > body.length ? new byte[length] : body;
                input.readFully(body, 0, length);
                inFlightCount.decrementAndGet();
                String outcome = classify(isError, length);
                record(isLight ? "light " + outcome : outcome, scheduledNanosByStream.getAndSet(stream, 0));
            }
        }

        /** A result without a row has 16 bytes at most, and a row ends with its value. */
        private String classify(boolean isError, int length) {
            if (isError) {
                int code = ByteBuffer.wrap(body).getInt();
                return code == OVERLOADED ? "refusal" : "error 0x" + Integer.toHexString(code);
            }
            return length <= 16 || Arrays.equals(body, length - value.length, length, value, 0, value.length)
                    ? SUCCESS
                    : "wrong value";
        }
    }
}
