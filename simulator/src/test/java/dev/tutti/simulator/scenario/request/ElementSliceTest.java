package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas send only about the selected part of a map, once every node can ask for that. */
class ElementSliceTest {
    private static final int ELEMENT_COUNT = 4_000;

    private Scenario scenario;
    private CqlClient client;
    private int maxMessageBytes;

    @ParameterizedTest
    @CsvSource({"6, QUORUM, true", "6, ONE, true", "5, QUORUM, false"})
    void sendsOnlySelectedElements(int protocolVersion, ConsistencyLevel consistency, boolean isSliced) {
        scenario = new Scenario(1, Layouts.createFixedLayout(4, 3, 3_600).withMaxProtocolVersion(protocolVersion));
        scenario.executeStatement(
                scenario.connectClient(0), "CREATE TABLE music.maps (k int PRIMARY KEY, m map<int, int>)");
        client = scenario.connectClient(IntStream.range(0, 4)
                .filter(index -> !scenario.isReplica(scenario.getNode(index), 1))
                .findFirst()
                .orElseThrow());
        execute(
                ConsistencyLevel.ALL,
                IntStream.range(0, ELEMENT_COUNT)
                        .mapToObj(key -> key + ": " + key)
                        .collect(Collectors.joining(", ", "UPDATE music.maps SET m = m + {", "} WHERE k = 1")));
        scenario.converge();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            maxMessageBytes = Math.max(maxMessageBytes, message.payload().length);
            return false;
        });

        assertThat(execute(consistency, "SELECT m[2000], m[2002] FROM music.maps WHERE k = 1"))
                .containsExactly(2_000, 2_002);

        assertThat(maxMessageBytes < 4 * ELEMENT_COUNT)
                .as("whether maxMessageBytes=%d is small", maxMessageBytes)
                .isEqualTo(isSliced);
    }

    private List<Integer> execute(ConsistencyLevel consistency, String text) {
        CqlResponse response = scenario.simulation.await(client.execute(consistency, text));
        assertThat(response.message()).isEmpty();
        return response.values();
    }
}
