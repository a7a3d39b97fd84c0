package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.replication.snapshot.SnapshotProtocol.ProgressRequest;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import me.tongfei.progressbar.ProgressBar;

/** Spreads the tasks of a restore over the nodes, and records in the cluster how far they have come. */
final class RestoreRun {
    private static final int MAX_ATTEMPT_COUNT = 6;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    /** A request ends only between partitions, and a partition can have gigabytes. */
    static final Duration CALL_TIMEOUT = Duration.ofMinutes(30);

    private final NodeClients nodes;
    private final List<String> addresses;
    private final LocationOptions directory;
    private final int rangeCount;
    private int recordedTaskCount;
    private final AtomicInteger threadCount = new AtomicInteger();

    private final Set<String> failedAddresses = ConcurrentHashMap.newKeySet();

    /** The node that the current thread uses, until that fails. */
    @SuppressWarnings("ThreadLocalUsage") // The threads end with this run.
    private final ThreadLocal<Integer> nodeIndex = ThreadLocal.withInitial(threadCount::getAndIncrement);

    /** @param rangeCount that of the snapshot's cluster */
    RestoreRun(NodeClients nodes, List<String> addresses, LocationOptions directory, int rangeCount) {
        this.rangeCount = rangeCount;
        this.nodes = nodes;
        this.addresses = addresses;
        this.directory = directory;
    }

    /**
     * Returns the number of rows.
     *
     * @param tasks grouped by table, and within it in ascending order of their first range
     */
    long execute(List<ImportTask> tasks, int concurrencyPerNode) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                concurrencyPerNode * addresses.size(), Thread.ofVirtual().factory());
        try (ProgressBar progress = ProgressBars.createBuilder("Restoring")
                .setInitialMax(tasks.size())
                .build()) {
            List<Future<Long>> results = tasks.stream()
                    .map(task -> executor.submit(() -> task.run(directory, this::callAnyNode)))
                    .toList();
            long rowCount = 0;
            long recordNanos = System.nanoTime();
            for (int index = 0; index < tasks.size(); index++) {
                rowCount += results.get(index).get();
                progress.step();
                if (System.nanoTime() - recordNanos > PROGRESS_INTERVAL.toNanos() && index + 1 < tasks.size()) {
                    recordProgress(tasks, index + 1);
                    recordNanos = System.nanoTime();
                }
            }
            return rowCount;
        } catch (ExecutionException e) {
            throw new CommandException(Errors.describeError(e) + ". Repeat the command to continue", e);
        } finally {
            executor.shutdownNow();
        }
    }

    /** Records that the tasks below endIndex are done. */
    private void recordProgress(List<ImportTask> tasks, int endIndex) {
        ImportTask next = tasks.get(endIndex);
        tasks.subList(recordedTaskCount, endIndex).stream()
                .map(ImportTask::target)
                .distinct()
                .forEach(target -> callAnyNode(
                        AdminEndpoint.RECORD_RESTORE_PROGRESS,
                        new ProgressRequest(target, target.equals(next.target()) ? next.firstRange() : rangeCount)));
        recordedTaskCount = endIndex;
    }

    /** Retries on the next node, at once at first and then with growing delays. */
    <Q extends Record, R> R callAnyNode(AdminEndpoint<Q, R> endpoint, Q request) {
        for (int attempt = 0; ; attempt++) {
            String address = addresses.get(nodeIndex.get() % addresses.size());
            try {
                R response = nodes.call(address, endpoint, request, CALL_TIMEOUT);
                failedAddresses.remove(address);
                return response;
            } catch (AdminException e) {
                failedAddresses.add(address);
                if (attempt + 1 == MAX_ATTEMPT_COUNT || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                nodeIndex.set(findNextIndex(nodeIndex.get()));
                LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt * attempt);
            }
        }
    }

    /**
     * Skips the nodes whose last call failed, unless all did, so that a stream does not wait for one unresponsive node
     * after another.
     */
    private int findNextIndex(int index) {
        return IntStream.rangeClosed(index + 1, index + addresses.size())
                .filter(candidate -> !failedAddresses.contains(addresses.get(candidate % addresses.size())))
                .findFirst()
                .orElse(index + 1);
    }
}
