package dev.tutti.bench;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.workload.RowStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A last-write-wins store with one selectable behavior, which affects every tenth insert and every tenth delete. */
final class InMemoryStore implements RowStore {
    enum Behavior {
        CORRECT,
        /** Legal: times out, and applies the write at some later time. */
        DELAYS_UNKNOWN_WRITES,
        /** Legal: refuses without applying. */
        REFUSES_WRITES,
        DROPS_INSERTS,
        DROPS_DELETES,
        APPLIES_REFUSED_WRITES,
        /** Times out, shows the write only to the next read of its partition, and then forgets it. */
        FORGETS_UNKNOWN_WRITES
    }

    private final Map<Partition, NavigableMap<Integer, Long>> partitions = new HashMap<>();
    private final List<Runnable> delayedWrites = new ArrayList<>();
    private final Map<Partition, StoredRow> transientRows = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private Behavior behavior = Behavior.CORRECT;
    private int insertCount;
    private int deleteCount;

    synchronized void setBehavior(Behavior behavior) {
        this.behavior = behavior;
    }

    @Override
    public synchronized CompletionStage<?> write(
            Partition partition, int startRow, int endRow, long version, ConsistencyLevel consistency) {
        Runnable apply = () -> {
            for (int row = startRow; row < endRow; row++) {
                partitions.computeIfAbsent(partition, _ -> new TreeMap<>()).merge(row, version, Math::max);
            }
        };
        RuntimeException failure = null;
        int sequenceNumber = Versions.isDelete(version) ? ++deleteCount : ++insertCount;
        switch (sequenceNumber % 10 == 0 ? behavior : Behavior.CORRECT) {
            case CORRECT -> apply.run();
            case DELAYS_UNKNOWN_WRITES -> {
                delayedWrites.add(apply);
                failure = new DriverTimeoutException("timeout");
            }
            case REFUSES_WRITES -> failure = new NoNodeAvailableException();
            case DROPS_INSERTS, DROPS_DELETES -> {
                if (Versions.isDelete(version) != (behavior == Behavior.DROPS_DELETES)) {
                    apply.run();
                }
            }
            case APPLIES_REFUSED_WRITES -> {
                apply.run();
                failure = new NoNodeAvailableException();
            }
            case FORGETS_UNKNOWN_WRITES -> {
                transientRows.put(partition, new StoredRow(startRow, version));
                failure = new DriverTimeoutException("timeout");
            }
        }
        // Completion on another thread lets requests overlap.
        return failure == null ? CompletableFuture.runAsync(() -> {}) : CompletableFuture.failedFuture(failure);
    }

    @Override
    public synchronized CompletionStage<List<StoredRow>> read(
            Partition partition, Slice slice, ConsistencyLevel consistency) {
        if (!delayedWrites.isEmpty() && random.nextInt(50) == 0) {
            delayedWrites.remove(random.nextInt(delayedWrites.size())).run();
        }
        NavigableMap<Integer, Long> rows = new TreeMap<>(partitions.getOrDefault(partition, new TreeMap<>()));
        StoredRow transientRow = transientRows.remove(partition);
        if (transientRow != null) {
            rows.merge(transientRow.index(), transientRow.version(), Math::max);
        }
        Map<Integer, Long> selected = switch (slice) {
            case Slice.Point(int row) -> rows.subMap(row, row + 1);
            case Slice.First() -> rows;
            case Slice.Range(int startRow, int endRow) -> rows.subMap(startRow, endRow);
        };
        List<StoredRow> result = selected.entrySet().stream()
                .filter(entry -> !Versions.isDelete(entry.getValue()))
                .limit(slice instanceof Slice.First ? FIRST_ROWS_LIMIT : Long.MAX_VALUE)
                .map(entry -> new StoredRow(entry.getKey(), entry.getValue()))
                .toList();
        return CompletableFuture.supplyAsync(() -> result);
    }
}
