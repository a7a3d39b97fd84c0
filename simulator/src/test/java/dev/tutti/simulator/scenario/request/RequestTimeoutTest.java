package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTimeoutTest {
    @Test
    void endsRepairingReadWithinRequestTimeout() {
        var scenario = new Scenario(1, 3, 3);
        Duration timeout = scenario.cluster.getLayout().settings().request().timeout();
        PartitionKey key = scenario.createKey(0);
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(scenario.getNode(1)), key, scenario.createValue(0, 1));
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.setDropFilter(message -> {
            if (!message.isLocal()
                    && (message.type() == MessageType.READ_REQUEST || message.type() == MessageType.WRITE_REQUEST)) {
                scenario.simulation.schedule(timeout.toNanos() * 3 / 4, () -> network.deliver(message));
                return true;
            }
            return message.getRpcMethod().startsWith("round")
                    || message.getRpcMethod().startsWith("hints.");
        });
        long startNanos = scenario.simulation.getNowNanos();

        scenario.simulation.await(new Client(scenario.cluster, scenario.getNode(0), 0).read(key, ConsistencyLevel.ALL));

        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .as("duration of the read")
                .isLessThan(timeout.plus(timeout.dividedBy(4)));
    }
}
