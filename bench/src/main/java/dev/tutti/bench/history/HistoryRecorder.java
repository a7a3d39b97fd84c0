package dev.tutti.bench.history;

import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.history.HistoryClient.Scan;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The workload of a fault test: devices with skewed clocks race on shared cells. Confined to its creator.
 *
 * <p>The set of partitions being written moves with the clock, so that later writes do not conceal a lost one.
 * Recorders with the same seed therefore share partitions, and consecutive runs do not.
 */
public final class HistoryRecorder {
    private static final int DEVICE_COUNT = 5;
    private static final long DEVICE_SKEW_STEP_MICROS = 10_000;
    /** One device has a clock of this resolution, which produces equal timestamps. */
    private static final long COARSE_CLOCK_MICROS = 100_000;

    /** A scan extends 2^48 to 2^57 tokens to each side of an active partition: 1/32,768 to 1/64 of the ring in all. */
    private static final int MIN_SCAN_RADIUS_BITS = 48;

    private static final int MAX_SCAN_RADIUS_BITS = 57;
    private static final int MAX_SCAN_PAGE_SIZE = 40;
    private static final int MAX_FULL_SCAN_PAGE_SIZE = 2000;

    private static final int FINAL_READ_CONCURRENCY = 64;

    private final List<HistoryClient> clients;
    private final String keyspace;
    private final long seed;
    private final List<Event.Level> levels;
    private final AccessPattern pattern;
    private final SplittableRandom seeds;
    private final AtomicLong lastValue;
    private final long firstKey;
    /**
     * The keys from {@code firstKey} on that have become active. Guarded by {@code this}, as sources run concurrently.
     */
    private final NavigableMap<Long, Long> keysByToken = new TreeMap<>();

    /**
     * @param generatorIndex must differ between recorders with the same seed
     * @param levels each request draws its consistency level from this list
     */
    public HistoryRecorder(
            SessionPool pool,
            HistoryFile file,
            long seed,
            int generatorIndex,
            List<Event.Level> levels,
            AccessPattern pattern) {
        pool.createTable(HistoryClient.TABLE, HistoryClient.DEFINITION, "");
        String table = pool.qualifyTable(HistoryClient.TABLE);
        this.clients = pool.getSessions().stream()
                .map(session -> new HistoryClient(session, table, file))
                .toList();
        this.keyspace = pool.getSettings().keyspace();
        this.seed = seed;
        this.levels = levels;
        this.pattern = pattern;
        this.seeds = new SplittableRandom((seed << 16) + generatorIndex);
        this.lastValue = new AtomicLong((long) generatorIndex << 40);
        this.firstKey = getNewestKey();
    }

    public List<OperationSource> createSources() {
        return clients.stream()
                .<OperationSource>map(client -> {
                    SplittableRandom random = seeds.split();
                    return () -> sendOperation(client, random);
                })
                .toList();
    }

    /** Returns the key of the partition that became active last. */
    public long getNewestKey() {
        return (seed << 40) + HistoryClient.readClockMicros() / pattern.microsPerPartition;
    }

    /**
     * Reads each partition up to {@code lastKey} at ONE through each of its replicas, which repairs nothing, then at
     * ALL.
     */
    public void readFinalState(long lastKey) {
        HistoryClient client = clients.getFirst();
        BulkExecutor.executeAll(lastKey - firstKey + 1, FINAL_READ_CONCURRENCY, index -> {
            long key = firstKey + index;
            CompletionStage<?> reads = CompletableFuture.completedFuture(null);
            for (Node replica : client.findReplicas(keyspace, key)) {
                reads = reads.thenCompose(_ -> client.send(createFinalRead(key, Event.Level.ONE), replica));
            }
            return reads.thenCompose(_ -> client.send(createFinalRead(key, Event.Level.ALL), null));
        });
    }

    private PendingOperation sendOperation(HistoryClient client, SplittableRandom random) {
        if (random.nextDouble() < pattern.writeShare) {
            return new PendingOperation(true, client.send(createWrite(random), null));
        }
        return new PendingOperation(
                false,
                random.nextInt(pattern.readsPerScan) == 0
                        ? client.scan(createScan(random), firstKey)
                        : client.send(createRead(random), null));
    }

    private static RecordedRequest createFinalRead(long key, Event.Level level) {
        return RecordedRequest.createRead(Event.Type.FINAL_READ, key, Event.ALL_CELLS, 0, level);
    }

    private RecordedRequest createWrite(SplittableRandom random) {
        int device = random.nextInt(DEVICE_COUNT);
        long timestampMicros = HistoryClient.readClockMicros() - device * DEVICE_SKEW_STEP_MICROS;
        if (device == 0) {
            timestampMicros -= timestampMicros % COARSE_CLOCK_MICROS;
        }
        int row = random.nextInt(Event.ROW_COUNT);
        int rowMask = Event.maskRows(row, row + 1);
        boolean delete = random.nextInt(4) == 0;
        int cellMask = switch (random.nextInt(10)) {
            case 0, 1, 2 -> 1 << (2 * row + (delete ? 0 : random.nextInt(2)));
            case 3, 4, 5, 6 -> rowMask;
            case 7, 8 -> delete ? chooseRange(random) : rowMask | random.nextInt(Event.ALL_CELLS);
            default -> Event.ALL_CELLS;
        };
        return RecordedRequest.createWrite(
                delete ? Event.Type.DELETE : Event.Type.UPDATE,
                chooseActiveKey(random),
                cellMask,
                lastValue.incrementAndGet(),
                timestampMicros,
                chooseLevel(random));
    }

    private RecordedRequest createRead(SplittableRandom random) {
        if (random.nextDouble() < pattern.identicalReadShare) {
            return RecordedRequest.createRead(Event.Type.READ, getNewestKey(), Event.ALL_CELLS, 0, chooseLevel(random));
        }
        long key = random.nextInt(4) == 0 ? random.nextLong(firstKey, getNewestKey() + 1) : chooseActiveKey(random);
        int cellMask = random.nextBoolean() ? Event.ALL_CELLS : chooseRange(random);
        int limit = random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0;
        int pageSize = random.nextInt(5) == 0 ? random.nextInt(1, 4) : 0;
        boolean reversed = random.nextInt(5) == 0;
        return new RecordedRequest(
                Event.Type.READ, key, cellMask, 0, 0, limit, pageSize, reversed, chooseLevel(random));
    }

    private Scan createScan(SplittableRandom random) {
        if (pattern == AccessPattern.FULL_SCAN) {
            return createScan(Long.MIN_VALUE, Long.MAX_VALUE, MAX_FULL_SCAN_PAGE_SIZE, random);
        }
        long radius = 1L << random.nextInt(MIN_SCAN_RADIUS_BITS, MAX_SCAN_RADIUS_BITS + 1);
        long token = RingSlice.computeToken(chooseActiveKey(random));
        long center = Math.clamp(token, Long.MIN_VALUE + radius, Long.MAX_VALUE - radius);
        return createScan(center - radius, center + radius, MAX_SCAN_PAGE_SIZE, random);
    }

    private Scan createScan(long firstToken, long lastToken, int maxPageSize, SplittableRandom random) {
        int pageSize = random.nextBoolean() ? random.nextInt(1, maxPageSize + 1) : 0;
        return new Scan(firstToken, lastToken, findKeys(firstToken, lastToken), pageSize, chooseLevel(random));
    }

    private synchronized List<Long> findKeys(long firstToken, long lastToken) {
        for (long key = firstKey + keysByToken.size(); key <= getNewestKey(); key++) {
            keysByToken.put(RingSlice.computeToken(key), key);
        }
        return List.copyOf(keysByToken.subMap(firstToken, true, lastToken, true).values());
    }

    /** Favors the newest partitions: of 200, a sixth of the requests go to one. */
    private long chooseActiveKey(SplittableRandom random) {
        return Math.max(
                firstKey, getNewestKey() - (long) (pattern.activePartitionCount * Math.pow(random.nextDouble(), 3)));
    }

    private static int chooseRange(SplittableRandom random) {
        int startRow = random.nextInt(Event.ROW_COUNT);
        return Event.maskRows(startRow, random.nextInt(startRow, Event.ROW_COUNT) + 1);
    }

    private Event.Level chooseLevel(SplittableRandom random) {
        return levels.get(random.nextInt(levels.size()));
    }
}
