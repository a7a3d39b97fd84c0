package dev.tutti.server.benchmark;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;

/**
 * Measures the processor time of the three things that no design avoids: a message, a sync and a cache miss. It needs only
 * the JDK. Its argument is a directory on the disk to measure; see docs/internals/performance.md.
 */
public final class RooflineProbe {
    private static final int MESSAGE_BYTES = 150;
    private static final int EXCHANGE_COUNT = 50_000;
    private static final int PAGE_BYTES = 4096;
    private static final int SYNC_COUNT = 4_000;
    private static final int CHAIN_LENGTH = 128 << 20;
    private static final int LOAD_COUNT = 5_000_000;

    private RooflineProbe() {}

    public static void main(String[] arguments) throws Exception {
        for (int batchSize : new int[] {1, 8, 64}) {
            System.out.printf("request and response in batches of %d: %.2f us%n", batchSize, measureMessage(batchSize));
        }
        System.out.printf("sync of 4 KiB: %.1f us%n", measureSync(Path.of(arguments[0], "roofline-probe")));
        System.out.printf("dependent load in 512 MiB: %.3f us%n", measureCacheMiss());
    }

    private static double measureMessage(int batchSize) throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            var serverMicros = new FutureTask<>(() -> exchangeBatches(server, batchSize));
            Thread.ofPlatform().start(serverMicros);
            client.getOutputStream().write(new byte[batchSize * MESSAGE_BYTES]);
            var _ = exchangeBatches(client, batchSize);
            return serverMicros.get() / EXCHANGE_COUNT / batchSize;
        }
    }

    private static double exchangeBatches(Socket socket, int batchSize) throws IOException {
        socket.setTcpNoDelay(true);
        var batch = new byte[batchSize * MESSAGE_BYTES];
        double startMicros = getCpuMicros();
        for (int count = 0; count < EXCHANGE_COUNT; count++) {
            socket.getOutputStream().write(batch, 0, socket.getInputStream().readNBytes(batch, 0, batch.length));
        }
        return getCpuMicros() - startMicros;
    }

    /** Overwrites a page, so that no sync has to allocate a block. */
    private static double measureSync(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE, DSYNC, DELETE_ON_CLOSE)) {
            ByteBuffer page = ByteBuffer.allocateDirect(PAGE_BYTES);
            double startMicros = getCpuMicros();
            for (int count = 0; count < SYNC_COUNT; count++) {
                channel.write(page.clear(), 0);
            }
            return (getCpuMicros() - startMicros) / SYNC_COUNT;
        }
    }

    /** Follows one random cycle through an array, built by Sattolo's algorithm. */
    private static double measureCacheMiss() {
        var successors = new int[CHAIN_LENGTH];
        var random = new SplittableRandom(1);
        for (int index = 1; index < CHAIN_LENGTH; index++) {
            int otherIndex = random.nextInt(index);
            successors[index] = successors[otherIndex];
            successors[otherIndex] = index;
        }
        double startMicros = getCpuMicros();
        int loadCount = 1;
        for (int index = successors[0]; index != 0 && loadCount < LOAD_COUNT; index = successors[index]) {
            loadCount++;
        }
        return (getCpuMicros() - startMicros) / loadCount;
    }

    private static double getCpuMicros() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e3;
    }
}
