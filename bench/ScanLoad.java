import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Scans zolt.likes at QUORUM with the driver's default page size and timeout, each thread from a random token, and
 * times {@code LIMIT 10} meanwhile. Run it as {@code TUTTI_MAIN=bench/ScanLoad.java bin/tutti HOST THREAD_COUNT SECONDS}.
 */
public final class ScanLoad {
    private final CqlSession session;
    private final long deadlineNanos;
    private final LongAdder rowCount = new LongAdder();
    private final Map<String, Integer> errorCounts = new ConcurrentHashMap<>();

    private ScanLoad(CqlSession session, int seconds) {
        this.session = session;
        deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    }

    public static void main(String[] arguments) throws InterruptedException {
        int seconds = Integer.parseInt(arguments[2]);
        try (CqlSession session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(arguments[0], 9042))
                .withLocalDatacenter("dc1")
                .build()) {
            var table = session.getMetadata().getKeyspace("zolt").flatMap(keyspace -> keyspace.getTable("likes"));
            PreparedStatement scan = session.prepare("SELECT * FROM zolt.likes WHERE token(%s) > ?"
                    .formatted(table.orElseThrow().getPartitionKey().getFirst().getName()));
            PreparedStatement firstRows = session.prepare("SELECT * FROM zolt.likes LIMIT 10");
            var load = new ScanLoad(session, seconds);
            var pageMicros = new ConcurrentHistogram(3);
            var firstRowsMicros = new ConcurrentHistogram(3);
            var threads = new ArrayList<Thread>();
            while (threads.size() < Integer.parseInt(arguments[1])) {
                threads.add(Thread.ofPlatform().start(() -> {
                    while (!load.isFinished()) {
                        load.readPages(scan.bind(ThreadLocalRandom.current().nextLong()), pageMicros);
                    }
                }));
            }
            while (!load.isFinished()) {
                load.readPages(firstRows.bind(), firstRowsMicros);
                Thread.sleep(200);
            }
            for (Thread thread : threads) {
                thread.join();
            }
            System.out.printf(
                    "%d rows/s, page p50/max %s ms, LIMIT 10 %s ms, errors %s%n",
                    load.rowCount.sum() / seconds, formatMillis(pageMicros), formatMillis(firstRowsMicros), load.errorCounts);
        }
    }

    private static String formatMillis(Histogram micros) {
        return "%.1f/%.0f".formatted(micros.getValueAtPercentile(50) / 1e3, micros.getMaxValue() / 1e3);
    }

    private boolean isFinished() {
        return System.nanoTime() - deadlineNanos > 0;
    }

    private void readPages(Statement<?> statement, Histogram micros) {
        AsyncResultSet page = null;
        try {
            while (!isFinished() && (page == null || page.hasMorePages())) {
                long startNanos = System.nanoTime();
                page = (page == null
                                ? session.executeAsync(statement.setConsistencyLevel(ConsistencyLevel.QUORUM))
                                : page.fetchNextPage())
                        .toCompletableFuture()
                        .join();
                micros.recordValue((System.nanoTime() - startNanos) / 1_000);
                rowCount.add(page.remaining());
            }
        } catch (CompletionException exception) {
            errorCounts.merge(exception.getCause().getClass().getSimpleName(), 1, Integer::sum);
        }
    }
}
