package dev.tutti.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.server.api.NodeReport;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportCollectorTest {
    private static final int NODE_COUNT = 200;

    private final Simulation simulation = new Simulation(1);
    private final List<String> addresses =
            IntStream.range(0, NODE_COUNT).mapToObj(index -> "10.0.0." + index).toList();
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<ReportCollector> collectors = new ArrayList<>();

    /** Each node reports its index as its request rate. */
    @BeforeEach
    void startNodes() {
        for (int index = 0; index < NODE_COUNT; index++) {
            SimulatedProcess process =
                    simulation.addMachine(addresses.get(index)).startProcess();
            var collector = new ReportCollector(
                    new Rpc(process.getLoop(Endpoint.CONTROL_SHARD), process.getTransport(Endpoint.CONTROL_SHARD)));
            var report = TestReports.createReport(new NodeReport.Traffic(index, 0, 0, List.of(), List.of()));
            collector.start(() -> CompletableFuture.completedFuture(report));
            processes.add(process);
            collectors.add(collector);
        }
    }

    @Test
    void collectsEveryReportThroughFewPeers() {
        Set<String> peerAddresses = new HashSet<>();
        simulation.getNetwork().setDropFilter(message -> {
            if (message.sender().address().equals(addresses.getFirst())) {
                peerAddresses.add(message.target().address());
            }
            return false;
        });

        Map<String, NodeReport> reports = collectReports();

        assertThat(reports)
                .hasSize(NODE_COUNT)
                .allSatisfy((address, report) ->
                        assertThat(report.traffic().requestsPerSecond()).isEqualTo(addresses.indexOf(address)));
        assertThat(peerAddresses).hasSizeLessThan(2 * ReportCollector.GROUP_SIZE);
    }

    @ParameterizedTest
    @ValueSource(ints = {ReportCollector.GROUP_SIZE, ReportCollector.GROUP_SIZE + 1})
    void lacksOnlyTheReportOfUnresponsiveRelayOrMember(int unresponsiveIndex) {
        processes.get(unresponsiveIndex).pause();

        assertThat(collectReports()).hasSize(NODE_COUNT - 1).doesNotContainKey(addresses.get(unresponsiveIndex));
    }

    private Map<String, NodeReport> collectReports() {
        return simulation.await(Futures.callOn(
                processes.getFirst().getLoop(Endpoint.CONTROL_SHARD),
                () -> collectors.getFirst().collectReports(addresses)));
    }
}
