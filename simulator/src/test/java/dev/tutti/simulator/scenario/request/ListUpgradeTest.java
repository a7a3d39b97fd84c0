package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repeated write of a list has the same paths before and after the upgrade from protocol version 5. */
class ListUpgradeTest {
    private static final String INSERT = "INSERT INTO music.albums (k, artists, tracks) VALUES (1, [1, 2], [3, 4])";
    private static final String INSERT_TRACKS = "INSERT INTO music.albums (k, tracks) VALUES (1, [3, 4])";
    private static final String APPEND = "UPDATE music.albums SET tracks = tracks + [5] WHERE k = 1";
    private static final String SELECT = "SELECT tracks FROM music.albums";

    private final Scenario scenario =
            new Scenario(1, Layouts.createFixedLayout(3, 3, 5).withMaxProtocolVersion(5));
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);

    @BeforeEach
    void createTable() {
        execute("CREATE TABLE music.albums (k int PRIMARY KEY, artists list<int>, tracks list<int>)");
        scenario.converge();
    }

    private List<Integer> execute(String text) {
        return execute(text, scenario.cluster.getTrueWallMicros());
    }

    private List<Integer> execute(String text, long defaultTimestamp) {
        CqlResponse response = scenario.simulation.await(frontEnds
                .connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR)
                .execute(ALL, text, defaultTimestamp));
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }

    private String formatUsing() {
        return " USING TIMESTAMP " + scenario.cluster.getTrueWallMicros();
    }

    private void upgradeAllNodes() {
        scenario.cluster.setMaxProtocolVersion(ClusterSettings.DEFAULT.maxProtocolVersion());
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getMachine().killProcess();
            node.start();
            scenario.converge();
        }
        scenario.simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void mergesRetryOfIdentifiedAppendBeforeTheUpgrade() {
        long timestamp = scenario.cluster.getTrueWallMicros();

        execute(APPEND, timestamp);
        execute(APPEND, timestamp);

        assertThat(execute(SELECT)).containsExactly(5);
    }

    @Test
    void changesNothingWhenReplacementIsReplayedAfterTheUpgrade() {
        String insert = INSERT + formatUsing();
        execute(insert);
        execute("UPDATE music.albums SET tracks[0] = 9 WHERE k = 1");
        upgradeAllNodes();

        execute(insert);

        assertThat(execute(SELECT)).containsExactly(9, 4);
    }

    @Test
    void addsNoDuplicateWhenLaterReplacementIsRepeatedAtAnotherPosition() {
        upgradeAllNodes();
        String using = formatUsing();

        execute(INSERT + using);
        execute(INSERT_TRACKS + using);

        assertThat(execute(SELECT)).containsExactly(3, 4);
    }

    @Test
    @ExpectedFailure("tracks after the repetition")
    void addsNoDuplicateWhenEarlierReplacementIsRepeatedAtAnotherPosition() {
        String using = formatUsing();
        execute(INSERT + using);
        upgradeAllNodes();

        execute(INSERT_TRACKS + using);

        assertThat(execute(SELECT)).as("tracks after the repetition").containsExactly(3, 4);
    }
}
