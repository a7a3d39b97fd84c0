package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The receiver waits long for a pull of source, while their totals grow equally. In each test, source has atoms that its
 * total does not count. The pull must not skip them, and must not fail for those at other HLC times.
 */
class SkippedTimesTest {
    private static final int BACKLOG_KEY_COUNT = 400;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(6);
    private static final Duration PAGE_DELAY = Duration.ofMillis(400);
    private static final Duration HINT_INTERVAL = Duration.ofMillis(300);

    /** Enough keys to have one in every range. */
    private static final int HINTED_KEY_COUNT = 40;

    record HintBatch(List<Mutation> hints) {}

    record HintReceipt(int appliedCount) {}

    private record Route(String sender, String target) {
        Route(SimulatedNode sender, SimulatedNode target) {
            this(sender.getAddress(), target.getAddress());
        }
    }

    /** The closed timestamp trails by longer than a restart takes. */
    private final Scenario scenario = new Scenario(
            1,
            Layouts.createFixedLayout(3, 3, 5).withConvergence(ConvergenceSettings.createTiny(Duration.ofSeconds(1))));

    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode receiver = scenario.getNode(0);
    private final SimulatedNode source = scenario.getNode(1);
    private final SimulatedNode otherPeer = scenario.getNode(2);
    private final List<PartitionKey> keys =
            IntStream.range(0, BACKLOG_KEY_COUNT).mapToObj(scenario::createKey).toList();
    private final Set<Route> blockedPulls = new HashSet<>();
    private final Set<Long> delayedPageCallIds = new HashSet<>();
    private boolean arePagesDelayed;
    private int failedPageCount;

    @BeforeEach
    void createBacklog() {
        blockedPulls.addAll(List.of(new Route(receiver, source), new Route(receiver, otherPeer)));
        network.setDropFilter(this::intercept);
        keys.forEach(key -> writeOnlyTo(source, key, 0, 1));
        scenario.simulation.runFor(SETTLE_TIME);
    }

    @AfterEach
    void requireConvergence() {
        network.setDropFilter(_ -> false);
        scenario.converge();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    @Test
    void sendsAtomThatSourceHasImported() {
        writeOnlyTo(otherPeer, keys.getFirst(), 1, 2);

        pullSource();

        assertThat(scenario.getCopy(receiver, keys.getFirst())).containsExactly(1, 2);
    }

    @Test
    void sendsAtomThatSourceAdmittedBeforeItsRestart() {
        blockedPulls.add(new Route(otherPeer, source));
        writeOnlyTo(source, keys.getFirst(), 1, 2);
        source.getMachine().killProcess();
        source.start();

        pullSource();

        assertThat(scenario.getCopy(receiver, keys.getFirst())).containsExactly(1, 2);
    }

    /** The total counts a merged hint only at its first and its last HLC time. */
    @Test
    void sendsAtomInTheMiddleOfMergedHint() {
        deliverMergedHints(List.of(keys.getFirst()), Duration.ofMillis(600));

        pullSource();

        // The history has none of these writes, and the hint is the only copy.
        assertThat(scenario.getCopy(receiver, keys.getFirst())).containsExactly(1, 2, 2, 2);
    }

    @Test
    void losesNoAtomThatAnImportSupersedesDuringTheScan() {
        blockedPulls.add(new Route(source, otherPeer));
        keys.forEach(key -> writeOnlyTo(otherPeer, key, 0, 2));
        scenario.simulation.runFor(SETTLE_TIME);
        startSlowPull();

        blockedPulls.remove(new Route(source, otherPeer));
        scenario.simulation.runFor(SETTLE_TIME);
        arePagesDelayed = false;
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(keys)
                .allSatisfy(key -> assertThat(scenario.getCopy(receiver, key)).containsExactly(2));
    }

    @Test
    void failsNoPullWhileSourceAdmitsHintsAtLaterTimes() {
        deliverHintsPeriodically(Duration.ofMillis(4500));
        startSlowPull();

        deliverHintsPeriodically(SETTLE_TIME);

        assertThat(delayedPageCallIds).isNotEmpty();
        assertThat(failedPageCount).isZero();
        arePagesDelayed = false;
        deliverHintsPeriodically(Duration.ofSeconds(1));
        assertThat(keys)
                .allSatisfy(key -> assertThat(scenario.getCopy(receiver, key)).contains(1));
    }

    private void startSlowPull() {
        arePagesDelayed = true;
        blockedPulls.remove(new Route(receiver, source));
        scenario.simulation.runUntil(
                () -> !getShard(receiver).convergence().listRunningPulls().isEmpty());
    }

    /** Each delivery splits the last counted interval of every range. */
    private void deliverHintsPeriodically(Duration duration) {
        for (int index = 0; index < duration.dividedBy(HINT_INTERVAL); index++) {
            deliverMergedHints(keys.subList(0, HINTED_KEY_COUNT), Duration.ofMillis(1));
            scenario.simulation.runFor(HINT_INTERVAL);
        }
    }

    private void deliverMergedHints(List<PartitionKey> hintedKeys, Duration writeInterval) {
        byte[] rows = new byte[0];
        for (int row = 1; row <= 3; row++) {
            var write =
                    new Mutation(hintedKeys.getFirst(), RowCodec.encodeAtoms(List.of(scenario.createValue(row, 2))));
            var _ = write.assignHlcTime(scenario.getTimestamp());
            rows = new RowMerger().mergeRowLists(rows, write.rows());
            scenario.simulation.runFor(writeInterval);
        }
        byte[] mergedRows = rows;
        List<Mutation> hints =
                hintedKeys.stream().map(key -> new Mutation(key, mergedRows)).toList();
        assertThat(deliverHints(hints).appliedCount()).isEqualTo(hints.size());
    }

    private void pullSource() {
        scenario.simulation.runFor(SETTLE_TIME);
        blockedPulls.remove(new Route(receiver, source));
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private void writeOnlyTo(SimulatedNode node, PartitionKey key, int row, int value) {
        var _ = scenario.write(node, ConsistencyLevel.ONE, key, scenario.createValue(row, value));
    }

    private HintReceipt deliverHints(List<Mutation> hints) {
        var method = new RpcMethod<>("hints.deliver", HintBatch.class, HintReceipt.class);
        CompletableFuture<HintReceipt> receipt = source.call(_ -> getShard(source)
                .rpc()
                .call(new Endpoint(source.getAddress(), 0), method, new HintBatch(hints), SETTLE_TIME.toNanos()));
        return scenario.simulation.await(receipt);
    }

    private boolean intercept(Message message) {
        var route = new Route(message.sender().address(), message.target().address());
        String method = message.getRpcMethod();
        if (arePagesDelayed && method.equals("transfer.page") && route.equals(new Route(receiver, source))) {
            delayedPageCallIds.add(message.getRpcCallId());
            scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
            return true;
        }
        if (message.type() == MessageType.RPC_RESPONSE && delayedPageCallIds.contains(message.getRpcCallId())) {
            // The byte after the call ID is the success flag.
            failedPageCount += message.payload()[Long.BYTES] == 0 ? 1 : 0;
        }
        return message.type() == MessageType.WRITE_REQUEST
                || (method.startsWith("hints.") && !route.equals(new Route(source, source)))
                || (method.equals("pull.open") && blockedPulls.contains(route));
    }

    private static ShardContext getShard(SimulatedNode node) {
        return node.getDataNode().getShard(0);
    }
}
