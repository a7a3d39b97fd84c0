package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonColumnDropTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster, false, Duration.ZERO);

    private String getMessage(String text, long timestamp) {
        return scenario.simulation
                .await(frontEnds
                        .connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR)
                        .execute(QUORUM, text, timestamp))
                .message();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " DEFAULT UNSET"})
    void dropsOnlyColumnThatLaterJsonOmits(String defaultClause) {
        assertThat(getMessage(
                        "CREATE TABLE music.songs (k int PRIMARY KEY, artist int, album int)", scenario.getTimestamp()))
                .isEmpty();
        long dropTimestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        assertThat(getMessage(
                        "INSERT INTO music.songs JSON '{\"k\": 1, \"artist\": 1}'" + defaultClause,
                        scenario.getTimestamp()))
                .isEmpty();

        assertThat(getMessage("ALTER TABLE music.songs DROP album", dropTimestamp))
                .isEmpty();
        assertThat(getMessage("ALTER TABLE music.songs DROP artist", dropTimestamp))
                .contains("later writes");
    }
}
