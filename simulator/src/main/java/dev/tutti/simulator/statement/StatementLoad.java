package dev.tutti.simulator.statement;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Sends QUORUM statements until it is stopped, and counts their outcomes. */
public final class StatementLoad {
    private final Simulation simulation;
    private final Supplier<String> statements;
    private final Map<String, Integer> errorCounts = new TreeMap<>();
    private int successCount;
    private int inFlightCount;
    private long maxLatencyNanos;
    private boolean isStopped;

    private StatementLoad(Simulation simulation, Supplier<String> statements) {
        this.simulation = simulation;
        this.statements = statements;
    }

    /** Sends a statement each period, whether or not the earlier ones have been answered. */
    public static StatementLoad startOpenLoop(
            Simulation simulation, CqlClient client, Duration period, Supplier<String> statements) {
        var load = new StatementLoad(simulation, statements);
        load.sendPeriodically(client, period.toNanos());
        return load;
    }

    /** Keeps inFlightCount statements in flight on each of clients. */
    public static StatementLoad startClosedLoop(
            Simulation simulation, List<CqlClient> clients, int inFlightCount, Supplier<String> statements) {
        var load = new StatementLoad(simulation, statements);
        for (int index = 0; index < inFlightCount; index++) {
            clients.forEach(load::sendRepeatedly);
        }
        return load;
    }

    private void sendPeriodically(CqlClient client, long periodNanos) {
        if (!isStopped) {
            sendStatement(client, () -> {});
            simulation.schedule(periodNanos, () -> sendPeriodically(client, periodNanos));
        }
    }

    private void sendRepeatedly(CqlClient client) {
        if (!isStopped) {
            sendStatement(client, () -> sendRepeatedly(client));
        }
    }

    private void sendStatement(CqlClient client, Runnable continuation) {
        long startNanos = simulation.getNowNanos();
        inFlightCount++;
        var _ = client.execute(ConsistencyLevel.QUORUM, statements.get()).thenAccept(response -> {
            inFlightCount--;
            maxLatencyNanos = Math.max(maxLatencyNanos, simulation.getNowNanos() - startNanos);
            if (response.isSuccess()) {
                successCount++;
            } else {
                errorCounts.merge(response.error() + ": " + response.message(), 1, Integer::sum);
            }
            continuation.run();
        });
    }

    /** Sends no further statement, and runs the simulation until all have been answered. */
    public void stopAndWait() {
        isStopped = true;
        simulation.runUntil(() -> inFlightCount == 0);
    }

    /** Runs the simulation for duration, and returns the number of statements that succeeded in it. */
    public int countSuccessesDuring(Duration duration) {
        int earlierCount = successCount;
        simulation.runFor(duration);
        return successCount - earlierCount;
    }

    public int getInFlightCount() {
        return inFlightCount;
    }

    /** Returns the number of errors by their code and message. */
    public Map<String, Integer> getErrorCounts() {
        return errorCounts;
    }

    public Duration getMaxLatency() {
        return Duration.ofNanos(maxLatencyNanos);
    }
}
