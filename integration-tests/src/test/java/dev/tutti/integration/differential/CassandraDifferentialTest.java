package dev.tutti.integration.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.integration.differential.ComparedServer.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Sends the same statements to a running Tutti and a running Cassandra 5, and requires equal metadata, rows and error
 * classes. It creates and drops keyspaces whose names start with {@code differential}. See docs/internals/testing.md.
 */
@EnabledIfSystemProperty(named = "differential.cassandra", matches = ".+")
class CassandraDifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
    private static final int SEED_COUNT = Integer.getInteger("differential.seedCount", 50);
    private static final String RANDOM_KEYSPACE = "differential_" + FIRST_SEED;
    private static final int STATEMENTS_PER_SEED = 500;
    private static final int MAX_DIFFERENCE_COUNT = 30;

    /**
     * Every statement that an unreachable Cassandra fails to answer is skipped, so many skips make a run meaningless.
     */
    private static final int MAX_SKIPPED_PERCENT = 2;

    private static ComparedServer tutti;
    private static ComparedServer cassandra;

    private final List<String> differences = new ArrayList<>();
    private long statementCount;
    private long errorCount;
    private long rowCount;
    private long skippedCount;

    @BeforeAll
    static void connect() {
        tutti = new ComparedServer(System.getProperty("differential.tutti", "127.0.0.1"));
        cassandra = new ComparedServer(System.getProperty("differential.cassandra"));
    }

    @AfterAll
    static void disconnect() {
        tutti.close();
        cassandra.close();
    }

    @Test
    void answersRandomStatementsLikeCassandra() {
        recreateKeyspace(RANDOM_KEYSPACE);
        ValueType.formatCreateTypeStatements(RANDOM_KEYSPACE).forEach(this::requireAgreement);
        long seed = FIRST_SEED;
        for (; seed < FIRST_SEED + SEED_COUNT && differences.size() < MAX_DIFFERENCE_COUNT; seed++) {
            compareSeed(seed);
        }
        requireAgreement("DROP KEYSPACE " + RANDOM_KEYSPACE);
        System.out.printf(
                "seeds=%d statements=%d errors=%d rows=%d skipped=%d%n",
                seed - FIRST_SEED, statementCount, errorCount, rowCount, skippedCount);
        assertThat(differences)
                .withFailMessage(() -> String.join("\n\n", differences))
                .isEmpty();
        assertThat(skippedCount).isLessThanOrEqualTo(statementCount * MAX_SKIPPED_PERCENT / 100);
    }

    @Test
    void answersEdgeCasesLikeCassandra() throws IOException {
        compareScript("edge_cases.cql", GeneratedStatement::of);
    }

    /** Default timestamps order the appends to a list, so they rise here as a driver's do. */
    @Test
    void changesListsAndCountersLikeCassandra() throws IOException {
        compareScriptWithRisingTimestamps("lists_and_counters.cql");
    }

    @Test
    void appliesLoggedBatchesLikeCassandra() throws IOException {
        compareScriptWithRisingTimestamps("logged_batches.cql");
    }

    private void compareScriptWithRisingTimestamps(String name) throws IOException {
        var timestamp = new AtomicLong(100);
        compareScript(name, text -> new GeneratedStatement(text, List.of(), timestamp.addAndGet(2), 100, false));
    }

    private void compareScript(String name, Function<String, GeneratedStatement> createStatement) throws IOException {
        recreateKeyspace("differential");
        try (var script = CassandraDifferentialTest.class.getResourceAsStream(name)) {
            new String(script.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .forEach(line -> compare(createStatement.apply(line.replace("ks.", "differential.")))
                            .ifPresent(differences::add));
        }
        assertThat(differences)
                .withFailMessage(() -> String.join("\n\n", differences))
                .isEmpty();
    }

    private static void recreateKeyspace(String name) {
        tutti.recreateKeyspace(name);
        cassandra.recreateKeyspace(name);
    }

    private void requireAgreement(String text) {
        assertThat(compare(GeneratedStatement.of(text))).isEmpty();
    }

    /** Stops at the first difference, after which the servers' data may differ. */
    private void compareSeed(long seed) {
        var random = new SplittableRandom(seed);
        RandomTable table = RandomTable.generate(RANDOM_KEYSPACE + ".t" + seed, random);
        requireAgreement(table.formatCreateStatement());
        var generator = new StatementGenerator(table, random);
        for (int index = 0; index < STATEMENTS_PER_SEED; index++) {
            Optional<String> difference = compare(generator.generate());
            if (difference.isPresent()) {
                differences.add("seed " + seed + ", statement " + index + ": " + table.formatCreateStatement() + "\n"
                        + difference.get());
                break;
            }
        }
        requireAgreement("DROP TABLE " + table.name());
    }

    private Optional<String> compare(GeneratedStatement statement) {
        Outcome expected = cassandra.execute(statement.withoutPagedGroups());
        if (isCassandraDefect(statement, expected)) {
            skippedCount++;
            return Optional.empty();
        }
        Outcome actual = tutti.execute(statement);
        // The servers stop validating at different points once an empty IN has made a statement select nothing.
        // Contradictory bounds have the same effect on the check for an empty partition key.
        if (expected.isInvalid() != actual.isInvalid()
                && (statement.hasEmptyIn() || isEmptyKeyUnnoticed(statement, expected, actual))) {
            skippedCount++;
            return Optional.empty();
        }
        if (isDocumentedDifference(statement, expected, actual)) {
            skippedCount++;
            return Optional.empty();
        }
        statementCount++;
        errorCount += expected.errorMessage().isEmpty() ? 0 : 1;
        rowCount +=
                expected.lines().stream().filter(line -> line.startsWith("[")).count();
        return expected.lines().equals(actual.lines())
                ? Optional.empty()
                : Optional.of(statement + "\n  Cassandra: " + expected + "\n  Tutti:     " + actual);
    }

    /** Cassandra wraps a time that no timeuuid has, takes the largest page size for paging if it aggregates, and filters by no multi-column bound. */
    private static boolean isDocumentedDifference(GeneratedStatement statement, Outcome expected, Outcome actual) {
        return statement.text().startsWith("SELECT")
                && (actual.errorMessage().contains("outside the range of a timeuuid")
                        || actual.errorMessage().endsWith("to a decimal or a varint")
                        || expected.errorMessage().startsWith("Multi-column slice restrictions cannot be used")
                        || (statement.pageSize() == 0
                                && isAggregating(statement)
                                && expected.errorMessage().startsWith("Cannot page queries with both ORDER BY")));
    }

    /** Cassandra refuses to cast a descending column to its own type. */
    private static boolean isCastOfDescendingColumn(GeneratedStatement statement, Outcome outcome) {
        return outcome.errorMessage().contains("system.cast_as_")
                && statement.text().matches(".*cast\\(c\\d AS.*");
    }

    /** Cassandra misorders the rows of several partitions in SELECT JSON *. */
    private static boolean isMissortedJson(GeneratedStatement statement) {
        return statement.text().matches("SELECT JSON \\* .* k\\d IN .* ORDER BY .*");
    }

    /** Cassandra fails with "an open RT bound as its last item" if a limit of groups is reached within a range tombstone. */
    private static boolean isFailedGroupLimit(GeneratedStatement statement, Outcome outcome) {
        return outcome.lines().contains("ReadFailureException")
                && statement.text().matches(".* GROUP BY .* LIMIT .*");
    }

    private static boolean isAggregating(GeneratedStatement statement) {
        return statement.text().matches(".*(\\b(count|min|max|sum|avg)\\(|GROUP BY).*");
    }

    private static boolean isEmptyKeyUnnoticed(GeneratedStatement statement, Outcome expected, Outcome actual) {
        return actual.errorMessage().equals("Key may not be empty")
                && statement.text().matches("SELECT .*>.*<.*")
                && (expected.lines().getLast().startsWith("columns") || isAggregating(statement));
    }

    /** Cassandra throws on some invalid statements, and takes an empty value in a multi-column IN for an unset one. */
    private static boolean isCassandraDefect(GeneratedStatement statement, Outcome outcome) {
        return outcome.lines().contains(ComparedServer.INTERNAL_ERROR)
                || isCastOfDescendingColumn(statement, outcome)
                || isMissortedJson(statement)
                || isFailedGroupLimit(statement, outcome)
                || (outcome.errorMessage().startsWith("Invalid unset value for column")
                        && statement.text().contains(") IN "));
    }
}
