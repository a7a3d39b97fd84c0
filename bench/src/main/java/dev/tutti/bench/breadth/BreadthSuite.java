package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.breadth.BreadthCase.Read;
import dev.tutti.bench.breadth.BreadthCase.Write;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.client.Pages;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.PendingOperation;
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
 * @param shouldPreload false if an earlier run has created and filled the tables of the selected cases
 */
public record BreadthSuite(
        Pattern caseFilter,
        List<DefaultConsistencyLevel> levels,
        Pace.Saturation pace,
        Duration warmUp,
        Duration duration,
        long seed,
        boolean shouldPreload) {
    private static final int LOAD_CONCURRENCY = 64;

    public void execute(BenchRun run, SessionPool pool) throws InterruptedException {
        List<CqlSession> sessions = pool.getSessions();
        String keyspace = pool.getSettings().keyspace();
        List<List<BreadthCase>> casesBySession = sessions.stream()
                .map(session -> createGroups(session, keyspace).stream()
                        .flatMap(this::selectCases)
                        .toList())
                .toList();
        if (casesBySession.getFirst().isEmpty()) {
            throw new IllegalArgumentException("no case matches " + caseFilter);
        }
        if (shouldPreload) {
            run.runStep(
                    "preload",
                    () -> createGroups(sessions.getFirst(), keyspace).forEach(group -> preload(pool, group)));
        }
        var random = new SplittableRandom(seed);
        for (int caseIndex = 0; caseIndex < casesBySession.getFirst().size(); caseIndex++) {
            for (DefaultConsistencyLevel level : levels) {
                var sources = new ArrayList<OperationSource>();
                for (int index = 0; index < sessions.size(); index++) {
                    var source = new Source(
                            run, sessions.get(index), casesBySession.get(index).get(caseIndex), level, random.split());
                    source.prepareAndCheck();
                    sources.add(source);
                }
                measureCase(run, casesBySession.getFirst().get(caseIndex), level, sources);
            }
        }
    }

    private List<CaseGroup> createGroups(CqlSession session, String keyspace) {
        return Stream.of(
                        new StatementCases(session, keyspace),
                        new SchemaCases(session, keyspace),
                        new PartialReadCases(session, keyspace),
                        new ExtremeCases(session, keyspace))
                .filter(group -> selectCases(group).findAny().isPresent())
                .toList();
    }

    private Stream<BreadthCase> selectCases(CaseGroup group) {
        return group.createCases().stream()
                .filter(breadthCase -> caseFilter.matcher(breadthCase.name()).find());
    }

    private static void preload(SessionPool pool, CaseGroup group) {
        group.getTables()
                .forEach(table ->
                        pool.createTable(CaseGroup.TABLE_PREFIX + table.name(), table.definition(), table.options()));
        List<Statement<?>> load = group.createLoadStatements();
        CqlSession session = pool.getSessions().getFirst();
        BulkExecutor.executeAll(load.size(), LOAD_CONCURRENCY, index -> executeAtAll(session, load.get((int) index)));
    }

    private void measureCase(
            BenchRun run, BreadthCase breadthCase, DefaultConsistencyLevel level, List<OperationSource> sources)
            throws InterruptedException {
        String name = breadthCase.name() + "/" + level;
        var casePace = new Pace.Saturation(Math.min(pace.concurrency(), breadthCase.maxConcurrency()));
        try (LoadGenerator load = run.startLoad(sources, casePace)) {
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
        void prepareAndCheck() {
            long number = drawNumber();
            if (breadthCase.requests().apply(number) instanceof Write write) {
                for (Statement<?> setUp : write.setUp().get()) {
                    BulkExecutor.executeWithRetries(() -> executeAtAll(session, setUp));
                }
                Statement<?> statement = write.statement().setConsistencyLevel(level);
                BulkExecutor.executeWithRetries(() -> session.executeAsync(statement));
                Read probe = write.probe().get();
                BulkExecutor.executeWithRetries(() -> readAndCheck(probe, DefaultConsistencyLevel.ALL, number));
            }
        }

        @Override
        public PendingOperation startOperation() {
            long number = drawNumber();
            return switch (breadthCase.requests().apply(number)) {
                case Read read -> new PendingOperation(false, readAndCheck(read, level, number));
                case Write write ->
                    new PendingOperation(
                            true, session.executeAsync(write.statement().setConsistencyLevel(level)));
            };
        }

        private long drawNumber() {
            return random.nextLong(1L << 62);
        }

        private CompletionStage<?> readAndCheck(Read read, DefaultConsistencyLevel readLevel, long number) {
            return Pages.readAll(session, read.statement().setConsistencyLevel(readLevel), row -> row)
                    .thenAccept(rows -> {
                        if (!read.isExpected().test(rows)) {
                            List<String> firstRows = rows.stream()
                                    .limit(3)
                                    .map(Row::getFormattedContents)
                                    .toList();
                            run.getViolations()
                                    .add(
                                            ViolationKind.INVALID_RESULT,
                                            "%s/%s number=%d rowCount=%d firstRows=%.500s"
                                                    .formatted(
                                                            breadthCase.name(), level, number, rows.size(), firstRows));
                        }
                    });
        }
    }
}
