package dev.tutti.bench.scenario;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.scenario.BenchRun.Action;
import dev.tutti.bench.workload.BenchTable;
import dev.tutti.bench.workload.DistinctRows;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;

/** The writes that the killed nodes of a {@link CatchUpScenario} miss. */
public sealed interface Backlog {
    /** What to do before the live load starts, while the nodes are down, and after the live load has stopped. */
    record Steps(Action beforeOutage, Action duringOutage, Action readBack) {}

    Steps createSteps(BenchRun run, Dataset dataset);

    /** Writes of the live workload, whose popular rows are overwritten many times; its own read-back checks them. */
    record Skewed(long writeCount) implements Backlog {
        private static final int CONCURRENCY = 1024;

        @Override
        public Steps createSteps(BenchRun run, Dataset dataset) {
            List<OperationSource> sources = dataset.workload().createSources(1);
            Action writeAll = () -> BulkExecutor.executeAll(writeCount, CONCURRENCY, index -> {
                OperationSource source = sources.get((int) (index % sources.size()));
                synchronized (source) {
                    return source.startOperation().completion();
                }
            });
            return new Steps(() -> {}, writeAll, () -> {});
        }
    }

    /**
     * {@code rowCount} new rows, of which the fraction {@code missedShare}, evenly spread, is written during the
     * outage.
     */
    record Distinct(long rowCount, double missedShare) implements Backlog {
        public Distinct {
            if (!(missedShare > 0 && missedShare <= 1)) {
                throw new IllegalArgumentException("missedShare=" + missedShare + " is outside (0, 1]");
            }
        }

        @Override
        public Steps createSteps(BenchRun run, Dataset dataset) {
            DistinctRows rows = dataset.createRows(
                    run, BenchTable.PLAYS, Dataset.DEFAULT_GRACE_PERIOD, rowCount, Dataset.SMALL_PARTITION_ROWS);
            LongPredicate isMissed = index -> (long) ((index + 1) * missedShare) > (long) (index * missedShare);
            run.addResult("missed_rows", Math.floor(rowCount * missedShare));
            return new Steps(
                    () -> rows.insertRows(isMissed.negate(), DefaultConsistencyLevel.ALL),
                    () -> rows.insertRows(isMissed, DefaultConsistencyLevel.QUORUM),
                    rows::readBack);
        }
    }

    /** {@code rowCount} new rows, written a partition per request, which takes a fraction of the time. */
    record Batched(long rowCount) implements Backlog {
        @Override
        public Steps createSteps(BenchRun run, Dataset dataset) {
            DistinctRows rows = dataset.createRows(
                    run, BenchTable.PLAYS, Dataset.DEFAULT_GRACE_PERIOD, rowCount, Dataset.SMALL_PARTITION_ROWS);
            return new Steps(() -> {}, () -> rows.insertPartitions(DefaultConsistencyLevel.QUORUM), rows::readBack);
        }
    }

    /** Deletes of nine rows in ten, after which the nodes stay down for one and a half grace periods. */
    record Deletes(long deleteCount, Duration gracePeriod) implements Backlog {
        @Override
        public Steps createSteps(BenchRun run, Dataset dataset) {
            long rowCount = Math.ceilDiv(deleteCount * 10, 9);
            DistinctRows rows =
                    dataset.createRows(run, BenchTable.QUEUE, gracePeriod, rowCount, Dataset.SMALL_PARTITION_ROWS);
            Action deleteAndWait = () -> {
                rows.deleteRows(index -> index % 10 != 9);
                Thread.sleep(gracePeriod.multipliedBy(3).dividedBy(2));
            };
            return new Steps(
                    () -> rows.insertRows(_ -> true, DefaultConsistencyLevel.ALL), deleteAndWait, rows::readBack);
        }
    }
}
