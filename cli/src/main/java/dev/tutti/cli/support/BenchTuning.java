package dev.tutti.cli.support;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.shaded.guava.common.collect.HashBiMap;
import dev.tutti.bench.BenchCommand;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.runtime.ThreadPriorities;
import dev.tutti.server.warmup.ClassPreloader;
import io.netty.channel.Channel;
import io.netty.util.ResourceLeakDetector;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps the load generator's own JVM out of the latencies that it measures. Otherwise the first failure discards its
 * compiled code, and its compiler and collector delay the threads that send; see journal/measurements/outage-latency.md.
 */
public final class BenchTuning {
    private static final Pattern DRIVER_REQUEST_PATH = Pattern.compile(
            "com\\.datastax\\.oss\\.driver\\.(api|internal)\\.core\\."
                    + "(channel|control|cql|loadbalancing|metadata|metadata\\.schema\\.refresh|pool|retry|session|util\\.concurrent)\\.[^.]+");
    private static final Pattern NETTY_CHANNELS =
            Pattern.compile("io\\.netty\\.channel\\.((nio|socket|socket\\.nio)\\.)?[^.]+");

    /** The driver keeps the requests in flight in this map, and first iterates over it when a connection fails. */
    private static final Pattern IN_FLIGHT_MAP = Pattern.compile(".*\\.collect\\.HashBiMap.*");

    private static final List<String> JDK_REQUEST_PATH =
            List.of("sun.nio.ch.SocketChannelImpl", "java.util.concurrent.CompletableFuture");

    private static final int MAP_CLEARING_COUNT = 1_000;

    private BenchTuning() {}

    /** Returns at once, and does nothing unless the arguments of {@code tutti} start a benchmark. */
    public static void tuneIfBenchmark(String... arguments) {
        int commandIndex = arguments.length > 0 && arguments[0].equals("cluster") ? 1 : 0;
        if (arguments.length > commandIndex && arguments[commandIndex].equals("bench")) {
            Thread.ofPlatform().daemon().name("bench-tuning").start(BenchTuning::tuneProcess);
        }
    }

    private static void tuneProcess() {
        // Sampled leak detection records stack traces on the driver's I/O threads.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        ClassPreloader.preloadJar(BenchCommand.class, _ -> true);
        ClassPreloader.preloadJar(CqlSession.class, DRIVER_REQUEST_PATH.asMatchPredicate());
        ClassPreloader.preloadJar(Channel.class, NETTY_CHANNELS.asMatchPredicate());
        ClassPreloader.preloadJar(HashBiMap.class, IN_FLIGHT_MAP.asMatchPredicate());
        JDK_REQUEST_PATH.forEach(ClassPreloader::preloadClass);
        compileMapClearing();
        ThreadPriorities.demoteJvmWorkers(ProcessorAffinity.NONE);
    }

    /**
     * The driver clears a map with a slot for each stream id when a connection fails. Until that loop is optimized,
     * the I/O threads contend for its profiling counters, for 10 ms each.
     */
    private static void compileMapClearing() {
        var map = HashBiMap.create(SessionPool.MAX_REQUESTS_PER_CONNECTION);
        for (int count = 0; count < MAP_CLEARING_COUNT; count++) {
            map.clear();
        }
    }
}
