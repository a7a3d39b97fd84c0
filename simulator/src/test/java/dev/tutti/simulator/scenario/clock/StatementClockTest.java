package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No statement acts on a reading of its coordinator's clock that the peers do not confirm. */
class StatementClockTest {
    private static final long CLOCK_ERROR_MICROS = TimeUnit.MINUTES.toMicros(30);
    private static final int MAX_READING_COUNT = 4;

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private final CqlClient correctClient = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
    private final CqlClient faultyClient = frontEnds.connect(scenario.getNode(2), 0, FrontEnds.ADMINISTRATOR);
    private final SimulatedClock faultyClock = scenario.getNode(2).getMachine().getClock();

    @BeforeEach
    void createTable() {
        requireSuccess("CREATE TABLE music.pairs (key int PRIMARY KEY, value int)");
    }

    @Test
    void refusesDeleteOfReaddedColumnOnNodeWithSlowClock() {
        requireSuccess("ALTER TABLE music.pairs DROP value");
        requireSuccess("ALTER TABLE music.pairs ADD value int");
        faultyClock.setOffsetMicros(-CLOCK_ERROR_MICROS);

        var response = faultyClient.execute(QUORUM, "DELETE value FROM music.pairs WHERE key = 1");

        assertThat(scenario.simulation.await(response).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
    }

    @Test
    void assignsNoFutureTimestampDuringCorrection() {
        for (int readingCount = 1; readingCount <= MAX_READING_COUNT; readingCount++) {
            executeDuringCorrection("UPDATE music.pairs SET value = 1 WHERE key = 1", CLOCK_ERROR_MICROS, readingCount);
            requireSuccess("UPDATE music.pairs SET value = 2 WHERE key = 1");

            assertThat(requireSuccess("SELECT value FROM music.pairs").values()).containsExactly(2);
        }
    }

    @Test
    void assignsNoPastExpiryDuringCorrection() {
        for (int readingCount = 1; readingCount <= MAX_READING_COUNT; readingCount++) {
            CqlResponse response = executeDuringCorrection(
                    "UPDATE music.pairs USING TTL 600 AND TIMESTAMP %d SET value = 1 WHERE key = %d"
                            .formatted(scenario.getTimestamp(), readingCount),
                    -CLOCK_ERROR_MICROS,
                    readingCount);

            assertThat(requireSuccess("SELECT value FROM music.pairs WHERE key = " + readingCount)
                            .values())
                    .hasSize(response.isSuccess() ? 1 : 0);
        }
    }

    @Test
    void hidesNoLiveValueDuringCorrection() {
        requireSuccess("UPDATE music.pairs USING TTL 600 SET value = 1 WHERE key = 1");
        for (int readingCount = 1; readingCount <= MAX_READING_COUNT; readingCount++) {
            CqlResponse response = executeDuringCorrection(
                    "SELECT value FROM music.pairs WHERE key = 1", CLOCK_ERROR_MICROS, readingCount);

            assertThat(response.values()).hasSize(response.isSuccess() ? 1 : 0);
        }
    }

    @Test
    void generatesNoFutureTimeUuidAfterCorrection() {
        requireSuccess("CREATE TABLE music.events (key int, id timeuuid, PRIMARY KEY (key, id))");
        faultyClock.setOffsetMicros(CLOCK_ERROR_MICROS);
        scenario.simulation.await(faultyClient.execute(QUORUM, "SELECT now() FROM system.local"));
        faultyClock.setOffsetMicros(0);

        scenario.simulation.await(faultyClient.execute(QUORUM, "INSERT INTO music.events (key, id) VALUES (1, now())"));

        assertThat(requireSuccess("SELECT key FROM music.events WHERE key = 1 AND id <= now()")
                        .values())
                .containsExactly(1);
    }

    private CqlResponse executeDuringCorrection(String text, long offsetMicros, int readingCount) {
        faultyClock.setOffsetMicros(offsetMicros);
        faultyClock.correctAfterReadings(readingCount);
        CqlResponse response = scenario.simulation.await(faultyClient.execute(QUORUM, text));
        scenario.simulation.runFor(Duration.ofSeconds(1));
        return response;
    }

    private CqlResponse requireSuccess(String text) {
        CqlResponse response = scenario.simulation.await(correctClient.execute(QUORUM, text));
        assertThat(response.message()).as(text).isEmpty();
        return response;
    }
}
