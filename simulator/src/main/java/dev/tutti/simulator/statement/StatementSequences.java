package dev.tutti.simulator.statement;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;

import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs every kind of statement, and records those that fail at their first attempt, are late, or return wrong values. */
public final class StatementSequences {
    private static final Duration MAX_STATEMENT_DURATION = Duration.ofSeconds(10);

    private record Step(String text, boolean isSerial, List<Integer> expectedValues) {
        Step(String text, Integer... expectedValues) {
            this(text, false, List.of(expectedValues));
        }
    }

    private final Simulation simulation;
    private final String keyspace;
    private final List<String> failures = new ArrayList<>();
    private int nextKey;

    public StatementSequences(Simulation simulation, String keyspace) {
        this.simulation = simulation;
        this.keyspace = keyspace;
    }

    public List<String> getFailures() {
        return List.copyOf(failures);
    }

    /** Creates the tables of {@link #runDataStatements}. */
    public CompletableFuture<?> createTables(CqlClient client) {
        return runSteps(
                client,
                new Step("CREATE TABLE $.songs (k int PRIMARY KEY, v int, l list<int>) WITH gc_grace_seconds = 3600"),
                new Step("CREATE TABLE $.locks (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 3600"),
                new Step("CREATE TABLE $.plays (k int PRIMARY KEY, n counter) WITH gc_grace_seconds = 3600"));
    }

    /** Sends an increment that may fail, so that the nodes notice a fault. */
    public CompletableFuture<?> sendUncheckedIncrement(CqlClient client) {
        return client.execute(QUORUM, "UPDATE " + keyspace + ".plays SET n = n + 1 WHERE k = " + nextKey++);
    }

    /** Runs one read or write of each kind on an unused key. */
    public CompletableFuture<?> runDataStatements(CqlClient client) {
        int key = nextKey++;
        String row = " WHERE k = " + key;
        return runSteps(
                client,
                new Step("UPDATE $.songs SET v = 1" + row),
                new Step("UPDATE $.songs SET l = l + [2]" + row),
                new Step("SELECT v, l FROM $.songs" + row, 1, 2),
                new Step("BEGIN BATCH UPDATE $.songs SET v = 3" + row + "; DELETE FROM $.songs WHERE k = " + (-key - 1)
                        + " APPLY BATCH"),
                new Step(
                        "SELECT v FROM $.songs WHERE token(k) >= token(" + key + ") AND token(k) <= token(" + key + ")",
                        3),
                new Step("INSERT INTO $.locks (k, v) VALUES (" + key + ", 4) IF NOT EXISTS", 1),
                new Step("SELECT v FROM $.locks" + row, true, List.of(4)),
                new Step("UPDATE $.plays SET n = n + 5" + row),
                new Step("SELECT n FROM $.plays" + row, 5),
                new Step("DELETE FROM $.plays" + row),
                new Step("SELECT n FROM $.plays" + row));
    }

    /** Creates, alters and uses a keyspace, a table and a role. With removes, it also truncates and drops them. */
    public CompletableFuture<?> runSchemaStatements(CqlClient client, boolean removes) {
        String name = keyspace + nextKey++;
        String table = name + ".albums";
        var steps = new ArrayList<>(List.of(
                new Step("CREATE KEYSPACE " + name
                        + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"),
                new Step("CREATE TABLE " + table + " (k int PRIMARY KEY, v int)"),
                new Step("ALTER TABLE " + table + " ADD w int"),
                new Step("INSERT INTO " + table + " (k, v, w) VALUES (1, 2, 3)"),
                new Step("UPDATE " + table + " SET v = 4 WHERE k = 1 IF w = 3", 1),
                new Step("SELECT v, w FROM " + table, 4, 3),
                new Step("CREATE ROLE " + name),
                new Step("GRANT SELECT ON KEYSPACE " + name + " TO " + name)));
        if (removes) {
            steps.addAll(List.of(
                    new Step("ALTER TABLE " + table + " DROP w"),
                    new Step("SELECT * FROM " + table, 1, 4),
                    new Step("TRUNCATE " + table),
                    new Step("INSERT INTO " + table + " (k, v) VALUES (5, 6)"),
                    new Step("SELECT * FROM " + table, 5, 6),
                    new Step("REVOKE SELECT ON KEYSPACE " + name + " FROM " + name),
                    new Step("DROP KEYSPACE " + name)));
        }
        return runSteps(client, steps.toArray(Step[]::new));
    }

    /** Stops at the first step that fails. */
    private CompletableFuture<?> runSteps(CqlClient client, Step... steps) {
        CompletableFuture<Boolean> sequence = CompletableFuture.completedFuture(true);
        for (Step step : steps) {
            sequence = sequence.thenCompose(
                    isCorrect -> isCorrect ? runStep(client, step) : CompletableFuture.completedFuture(false));
        }
        return sequence;
    }

    private CompletableFuture<Boolean> runStep(CqlClient client, Step step) {
        String text = step.text().replace("$", keyspace);
        long startNanos = simulation.getNowNanos();
        CompletableFuture<CqlResponse> pending =
                step.isSerial() ? client.executeSerial(text) : client.execute(QUORUM, text);
        return pending.thenApply(response -> {
            Duration duration = Duration.ofNanos(simulation.getNowNanos() - startNanos);
            boolean isCorrect = response.isSuccess()
                    && response.values().equals(step.expectedValues())
                    && duration.compareTo(MAX_STATEMENT_DURATION) <= 0;
            if (!isCorrect) {
                failures.add(text + " at " + client.getAddress() + ", from " + Duration.ofNanos(startNanos) + " for "
                        + duration + ": " + response);
            }
            return isCorrect;
        });
    }
}
