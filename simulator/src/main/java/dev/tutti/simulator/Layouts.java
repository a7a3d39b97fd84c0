package dev.tutti.simulator;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.transfer.TransferSettings;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The cluster layouts and node settings of simulations. */
public final class Layouts {
    private static final int RACK_COUNT = 3;
    private static final int MIN_GRACE_SECONDS = 2;
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofMillis(400);
    private static final Duration DISK_LATENCY = Duration.ofMillis(1);
    private static final Duration LONG_TRANSFER_TIMEOUT = Duration.ofSeconds(10);

    private Layouts() {}

    /** Returns a small cluster whose limits are so low that a few seconds of traffic reach all of them. */
    static ClusterLayout drawLayout(RandomGenerator random) {
        int nodeCount = drawOne(random, 1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7);
        int rangeCount = drawOne(random, 2, 4, 8, 16);
        var storage = new StorageSettings(
                rangeCount,
                drawKibibytes(random, 1, 2, 4, 64),
                drawKibibytes(random, 0, 2, 64),
                drawKibibytes(random, 1, 64),
                drawOne(random, 64, 256, 4_096),
                drawKibibytes(random, 16, 32, 64),
                drawKibibytes(random, 128, 512, 4_096),
                drawKibibytes(random, 4, 64, 64),
                drawOne(random, 0, 800_000, 5_000_000),
                drawKibibytes(random, 0, 4),
                Duration.ofMillis(drawOne(random, 200, 1_000)).toNanos());
        var request = new RequestSettings(
                Duration.ofMillis(drawOne(random, 200, 1_000, 2_000)),
                RequestSettings.DEFAULT.minHedgeDelay(),
                drawOne(random, 4, 1_000, 1_000),
                drawKibibytes(random, 8, 1_000, 1_000),
                drawKibibytes(random, 0, 2, 1_000));
        Duration probeInterval = Duration.ofMillis(drawOne(random, 150, 300, 600));
        return new ClusterLayout(
                nodeCount,
                drawOne(random, 1, 2, 3, 3, 5),
                drawOne(random, 1, 2),
                Math.min(nodeCount, drawOne(random, 1, 2, 3, 3, 3, 3, 4, 5)),
                random.nextInt(MIN_GRACE_SECONDS, 6),
                Duration.ofMillis(drawOne(random, 1, 4, 20)),
                new NodeSettings(
                        createClusterSettings(rangeCount, probeInterval),
                        _ -> storage,
                        drawConvergenceSettings(random),
                        request));
    }

    /** The audit never starts by itself, so that it cannot hide a faulty round. */
    private static ConvergenceSettings drawConvergenceSettings(RandomGenerator random) {
        ConvergenceSettings tiny = ConvergenceSettings.createTiny(MAX_CLOCK_OFFSET);
        return new ConvergenceSettings(
                true,
                Duration.ofMillis(drawOne(random, 100, 200, 400)),
                MAX_CLOCK_OFFSET.plusMillis(drawOne(random, 50, 400, 1_000)),
                MAX_CLOCK_OFFSET,
                tiny.auditPeriod(),
                drawTransferSettings(random));
    }

    /** Pages as small as one row split every partition, and a long timeout lets a transfer outlast the grace period. */
    private static TransferSettings drawTransferSettings(RandomGenerator random) {
        TransferSettings tiny = TransferSettings.TINY;
        return new TransferSettings(
                drawOne(random, 32, 128, tiny.pageBytes()),
                drawOne(random, 1, tiny.minIngestBytes(), tiny.minIngestBytes()),
                drawOne(random, 0, tiny.maxLoggedBytes()),
                tiny.maxIngestBytes(),
                tiny.maxMessageBytes(),
                drawOne(random, tiny.maxRangeCount(), TransferSettings.DEFAULT.maxRangeCount()),
                tiny.maxSessionCount(),
                random.nextInt(3) == 0 ? LONG_TRANSFER_TIMEOUT : tiny.timeout());
    }

    /** Returns a small cluster for scripted scenarios. */
    public static ClusterLayout createFixedLayout(int nodeCount, int replicationFactor, int graceSeconds) {
        return createFixedLayout(nodeCount, replicationFactor, graceSeconds, Duration.ofMillis(200));
    }

    /** The same with another probeInterval, from which the timeouts of the metadata's protocols derive. */
    public static ClusterLayout createFixedLayout(
            int nodeCount, int replicationFactor, int graceSeconds, Duration probeInterval) {
        var settings = new NodeSettings(
                createClusterSettings(8, probeInterval),
                StorageSettings::createTiny,
                ConvergenceSettings.createTiny(MAX_CLOCK_OFFSET),
                RequestSettings.DEFAULT);
        return new ClusterLayout(nodeCount, RACK_COUNT, 1, replicationFactor, graceSeconds, DISK_LATENCY, settings);
    }

    /** Returns a cluster with the production settings, apart from storage limits that let it fit one heap. */
    public static ClusterLayout createFleetLayout(int nodeCount) {
        var settings = new NodeSettings(
                ClusterSettings.DEFAULT,
                StorageSettings::createTiny,
                ConvergenceSettings.DEFAULT,
                RequestSettings.DEFAULT);
        return new ClusterLayout(
                nodeCount, RACK_COUNT, 1, 3, ClusterSettings.DEFAULT.minGraceSeconds(), DISK_LATENCY, settings);
    }

    private static ClusterSettings createClusterSettings(int rangeCount, Duration probeInterval) {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        return new ClusterSettings(
                defaults.clusterName(),
                defaults.dataCenter(),
                defaults.rack(),
                List.of(),
                null,
                rangeCount,
                MIN_GRACE_SECONDS,
                probeInterval,
                MAX_CLOCK_OFFSET,
                ClusterSettings.DEFAULT.maxProtocolVersion(),
                defaults.trustsTimedDiskProofs(),
                defaults.autoFound(),
                new OperatorConfirmations(true, false));
    }

    /** Returns one of the sizes, in bytes. */
    private static int drawKibibytes(RandomGenerator random, int... sizes) {
        return drawOne(random, sizes) << 10;
    }

    private static int drawOne(RandomGenerator random, int... values) {
        return values[random.nextInt(values.length)];
    }
}
