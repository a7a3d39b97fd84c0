package dev.tutti.bench.scenario;

import dev.tutti.bench.tail.ObservedStall;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Injects a fault into the cluster under test and observes its recovery. The implementation decides which nodes fail,
 * normally one rack of three. Methods may block, and are called from several threads.
 */
public interface ClusterControl {
    /** @param dataBytes the size of the new node's files afterwards */
    record BootstrapResult(Duration duration, long dataBytes) {}

    /** Kills the nodes with SIGKILL. */
    void kill() throws IOException, InterruptedException;

    /** Restarts the killed nodes on their old disks; returns when their client ports are open. */
    void restart() throws IOException, InterruptedException;

    /** Starts one more node; returns when it owns its share of the data. */
    BootstrapResult addNode() throws IOException, InterruptedException;

    /** Returns true if every replica is known to hold every write made before {@code time}. Polled under load. */
    boolean isConverged(Instant time) throws IOException, InterruptedException;

    /** Returns true if a full comparison finds the replicas identical. Called once, after the load has stopped. */
    boolean verifyReplicas() throws IOException, InterruptedException;

    /** Returns the pids of the server processes on this machine; may include dead ones. Must not block. */
    List<Long> getServerPids();

    /**
     * Returns named values to record with each window, such as the repair backlog or disk bytes. A name that ends in
     * {@code _total} is a count that only grows while a node runs, summed over the running nodes.
     */
    default Map<String, Double> readCounters() throws IOException, InterruptedException {
        return Map.of();
    }

    /** Returns the servers' stalls that no earlier call has returned, by this machine's wall clock. */
    default List<ObservedStall> readStalls() {
        return List.of();
    }
}
