package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.breadth.BreadthCase.Request;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.client.Pages;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Operation;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.Window;
import dev.tutti.bench.scenario.BenchRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Times each statement kind at saturation, as one phase per case and level. Every read is checked; the effect of each
 * kind of write is checked once per level, before it is timed.
 *
 * @param caseFilter selects the cases whose name it matches in part
 */
public record BreadthSuite(
        Pattern caseFilter,
        List<DefaultConsistencyLevel> levels,
        Pace.Saturation pace,
        Duration warmUp,
        Duration duration,
        long seed) {
    private static final int LOAD_CONCURRENCY = 64;

    public void execute(BenchRun run, SessionPool pool) throws InterruptedException {
        BreadthCases.TABLES.forEach(table -> pool.createTable(table, BreadthCases.DEFINITION, ""));
        List<CqlSession> sessions = pool.getSessions();
        List<BreadthCases> factories = sessions.stream()
                .map(session -> new BreadthCases(session, pool.getSettings().keyspace()))
                .toList();
        List<List<BreadthCase>> casesBySession =
                factories.stream().map(this::selectCases).toList();
        if (casesBySession.getFirst().isEmpty()) {
            throw new IllegalArgumentException("no case matches " + caseFilter);
        }
        run.runStep("preload", () -> {
            List<Statement<?>> load = factories.getFirst().createLoadStatements();
            BulkExecutor.executeAll(
                    load.size(), LOAD_CONCURRENCY, index -> executeAtAll(sessions.getFirst(), load.get((int) index)));
        });
        var random = new SplittableRandom(seed);
        for (int caseIndex = 0; caseIndex < casesBySession.getFirst().size(); caseIndex++) {
            for (DefaultConsistencyLevel level : levels) {
                var sources = new ArrayList<OperationSource>();
                for (int index = 0; index < sessions.size(); index++) {
                    var source = new Source(
                            run, sessions.get(index), casesBySession.get(index).get(caseIndex), level, random.split());
                    source.prepareAndCheck(factories.get(index));
                    sources.add(source);
                }
                measureCase(run, casesBySession.getFirst().get(caseIndex).name() + "/" + level, sources);
            }
        }
    }

    private List<BreadthCase> selectCases(BreadthCases factory) {
        return Stream.concat(factory.createReadCases().stream(), factory.createWriteCases().stream())
                .filter(breadthCase -> caseFilter.matcher(breadthCase.name()).find())
                .toList();
    }

    private void measureCase(BenchRun run, String name, List<OperationSource> sources) throws InterruptedException {
        try (LoadGenerator load = run.startLoad(sources, pace)) {
            load.takeSample(warmUp);
            Window total = run.measure(load, name, duration).total();
            run.require(total.sumErrors() == 0, name + " had errors: " + total.errorCounts());
        }
    }

    private static CompletionStage<?> executeAtAll(CqlSession session, Statement<?> statement) {
        return session.executeAsync(statement.setConsistencyLevel(DefaultConsistencyLevel.ALL));
    }

    private record Source(
            BenchRun run,
            CqlSession session,
            BreadthCase breadthCase,
            DefaultConsistencyLevel level,
            SplittableRandom random)
            implements OperationSource {

        /** Prepares the case's statements, which blocks, and checks the effect of a write. */
        void prepareAndCheck(BreadthCases factory) {
            long number = drawNumber();
            Request request = breadthCase.requests().apply(number);
            Statement<?> probe = request.probe();
            if (probe != null) {
                Statement<?> previousState = factory.createPreviousState(number);
                BulkExecutor.executeWithRetries(() -> executeAtAll(session, previousState)
                        .thenCompose(
                                _ -> session.executeAsync(request.statement().setConsistencyLevel(level)))
                        .thenCompose(_ ->
                                readAndCheck(probe.setConsistencyLevel(DefaultConsistencyLevel.ALL), request, number)));
            }
        }

        @Override
        public Operation startOperation() {
            long number = drawNumber();
            Request request = breadthCase.requests().apply(number);
            Statement<?> statement = request.statement().setConsistencyLevel(level);
            return request.probe() == null
                    ? new Operation(false, readAndCheck(statement, request, number))
                    : new Operation(true, session.executeAsync(statement));
        }

        private long drawNumber() {
            return random.nextLong(1L << 62);
        }

        private CompletionStage<?> readAndCheck(Statement<?> read, Request request, long number) {
            return Pages.readAll(session, read, row -> row).thenAccept(rows -> {
                if (!request.isExpected().test(rows)) {
                    List<String> firstRows = rows.stream()
                            .limit(3)
                            .map(Row::getFormattedContents)
                            .toList();
                    run.getViolations()
                            .add(
                                    ViolationKind.INVALID_RESULT,
                                    "%s/%s number=%d rowCount=%d firstRows=%.500s"
                                            .formatted(breadthCase.name(), level, number, rows.size(), firstRows));
                }
            });
        }
    }
}
