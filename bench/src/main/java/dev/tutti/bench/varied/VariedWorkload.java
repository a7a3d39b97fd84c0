package dev.tutti.bench.varied;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.RowChecker.ReadMode;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import dev.tutti.bench.workload.Workload;
import dev.tutti.bench.workload.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables and the mix of a {@link VariedSpec}, with every answer checked. Confined to its creator. */
public final class VariedWorkload implements Workload {
    private static final int MAX_BULK_ROWS = 100;
    private static final int MAX_BULK_BYTES = 256 << 10;
    private static final int BULK_CONCURRENCY = 64;

    /** One row in this many is not preloaded, so that some reads find nothing. */
    private static final int MISSING_ROW_INTERVAL = 10;

    private final VariedSpec spec;
    private final WorkloadSettings settings;
    private final Violations violations;
    private final long startVersion = Versions.roundUp(Versions.readClockMicros(), false);
    private final List<VariedTable> tables = new ArrayList<>();
    private final SplittableRandom seeds;

    /** By session, then by table. */
    private final List<List<Statements>> statements;

    /** By session: the last version that it wrote. Sessions use different remainders, so versions are unique. */
    private final AtomicLongArray lastVersions;

    /** Creates the tables if they are missing. */
    public VariedWorkload(SessionPool pool, WorkloadSettings settings, Violations violations) {
        this.settings = settings;
        this.violations = violations;
        spec = new VariedSpec(settings.seed());
        seeds = new SplittableRandom(settings.computePartitionKey(0));
        var values = new CellValues(settings.seed());
        int listenerCount = Math.ceilDiv(settings.listenerCount(), spec.tables.size());
        for (TableSpec table : spec.tables) {
            var cql = new TableCql(table);
            pool.createTable(table.name(), cql.formatDefinition(), cql.formatOptions());
            tables.add(new VariedTable(
                    table,
                    spec.mixes.get(tables.size()),
                    values,
                    listenerCount,
                    settings.generatorIndex(),
                    startVersion,
                    violations));
        }
        statements = pool.getSessions().parallelStream()
                .map(session -> tables.stream()
                        .map(table -> new Statements(session, pool.qualifyTable(table.spec.name()), table, spec))
                        .toList())
                .toList();
        lastVersions = new AtomicLongArray(statements.size());
    }

    /** Returns what the seed drew, as several lines. */
    public String describe() {
        return "writeShare=%s zipfExponent=%s isTokenAware=%s isPrepared=%s%n%s"
                .formatted(
                        settings.writeShare(),
                        settings.zipfExponent(),
                        spec.isTokenAware,
                        spec.isPrepared,
                        tables.stream().map(VariedTable::describe).collect(Collectors.joining(System.lineSeparator())));
    }

    @Override
    public void preload() {
        forEachPartition((table, tableStatements, partition) -> {
            for (int row = 0; row < table.getRowCount(partition); ) {
                var write = new VariedWrite(table, tableStatements, startVersion);
                if (row == 0 && table.spec.hasStatic()) {
                    write.addStatic(partition);
                }
                int endRow = Math.min(table.getRowCount(partition), row + MAX_BULK_ROWS);
                for (; row < endRow && write.getByteCount() < MAX_BULK_BYTES; row++) {
                    if ((partition + row + 1) % MISSING_ROW_INTERVAL != 0) {
                        write.addInsert(partition, row);
                    }
                }
                if (write.getByteCount() > 0) {
                    BulkExecutor.executeWithRetries(() -> write.send(DefaultConsistencyLevel.ALL));
                }
            }
        });
    }

    @Override
    public void readBack() {
        boolean readsAll = settings.readBack() == WorkloadSettings.ReadBack.ALL;
        forEachPartition((table, tableStatements, partition) -> {
            var reads =
                    new VariedReads(table, tableStatements, settings.getFinalConsistency(), ReadMode.FINAL, violations);
            for (int row = 0; row < table.getRowCount(partition); ) {
                int startRow = row;
                int endRow = table.spec.hasClustering() ? table.getSliceEnd(partition, row, MAX_BULK_ROWS) : 1;
                IntStream registers = IntStream.range(
                        table.getMainRegister(partition, startRow), table.getMainRegister(partition, endRow));
                if (readsAll
                        || table.checker.wasWritten(table.getStaticRegister(partition))
                        || registers.anyMatch(table.checker::wasWritten)) {
                    BulkExecutor.executeWithRetries(() -> table.spec.hasClustering()
                            ? reads.readSlice(partition, startRow, endRow)
                            : reads.readRow(ReadKind.ROW, partition, 0));
                }
                row = endRow;
            }
        });
    }

    @Override
    public List<OperationSource> createSources(double writeShare) {
        return IntStream.range(0, statements.size())
                .<OperationSource>mapToObj(sessionIndex -> new Source(sessionIndex, seeds.split(), writeShare))
                .toList();
    }

    private interface PartitionTask {
        void run(VariedTable table, Statements statements, int partition);
    }

    private void forEachPartition(PartitionTask task) {
        for (int index = 0; index < tables.size(); index++) {
            int tableIndex = index;
            VariedTable table = tables.get(index);
            BulkExecutor.executeAll(table.getPartitionCount(), BULK_CONCURRENCY, partition -> {
                task.run(
                        table,
                        statements.get((int) partition % statements.size()).get(tableIndex),
                        (int) partition);
                return CompletableFuture.completedFuture(null);
            });
        }
    }

    private final class Source implements OperationSource {
        private final int sessionIndex;
        private final SplittableRandom random;
        private final double writeShare;
        private final List<IntSupplier> partitionSamplers;

        Source(int sessionIndex, SplittableRandom random, double writeShare) {
            this.sessionIndex = sessionIndex;
            this.random = random;
            this.writeShare = writeShare;
            partitionSamplers = tables.stream()
                    .map(table -> settings.createSampler(random, table.getPartitionCount()))
                    .toList();
        }

        @Override
        public PendingOperation startOperation() {
            int tableIndex = random.nextInt(tables.size());
            VariedTable table = tables.get(tableIndex);
            Statements tableStatements = statements.get(sessionIndex).get(tableIndex);
            IntSupplier partitions = partitionSamplers.get(tableIndex);
            if (random.nextDouble() < writeShare) {
                var write = new VariedWrite(table, tableStatements, issueVersion());
                write.add(Draws.drawWeighted(random, table.mix.writeWeights()), partitions, random);
                return new PendingOperation(true, write.send(settings.consistency()));
            }
            var reads =
                    new VariedReads(table, tableStatements, settings.consistency(), settings.getReadMode(), violations);
            return new PendingOperation(
                    false,
                    reads.read(Draws.drawWeighted(random, table.mix.readWeights()), partitions.getAsInt(), random));
        }

        private long issueVersion() {
            long stride = 2L * statements.size();
            long minimum = Math.max(Versions.readClockMicros(), startVersion + stride);
            long version = minimum - minimum % stride + 2L * sessionIndex;
            return lastVersions.updateAndGet(sessionIndex, last -> Math.max(version, last + stride));
        }
    }
}
