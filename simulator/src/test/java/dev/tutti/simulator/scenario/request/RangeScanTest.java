package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.BackgroundCallback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of partition keys, which span ranges and merge the keys of several replicas. */
class RangeScanTest {
    private static final int[] PAGE_LIMITS = {1, 2, 3, 7, 40, 1_000};

    private Scenario scenario = new Scenario(1, 3, 3);
    private SimulatedNode coordinator = scenario.getNode(0);
    private final List<PartitionKey> keys =
            IntStream.range(0, 40).mapToObj(scenario::createKey).sorted().toList();
    private final int tableId = keys.getFirst().tableId();
    private final RangeScanCommand listAll = new RangeScanCommand(
            tableId, Long.MIN_VALUE, Long.MAX_VALUE, null, 10, 10, 0, 0, ReadCommand.UNLIMITED_BYTES);

    @Test
    void listsSameKeysInBackgroundUnderLiveTraffic() {
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        for (int count = 0; count < 4 * keys.size(); count++) {
            ReadCommand command = listAll.createRead(keys.get(count % keys.size()));
            scenario.<ReadResult>callDataService(
                    coordinator, (service, callback) -> service.read(command, ConsistencyLevel.ALL, callback));
        }

        Object page = scenario.<PartitionPage>callDataService(coordinator, (service, callback) -> {
            assertThat(service.getPacer().useShare()).isFinite();
            service.listPartitions(
                    listAll.withRowLimit(100), ConsistencyLevel.QUORUM, new BackgroundCallback<>(callback));
        });

        assertThat(((PartitionPage) page).partitions())
                .extracting(ListedPartition::key)
                .isEqualTo(keys);
    }

    @Test
    void listsEveryKeyOnceWhenEachIsOnOneReplica() {
        scenario.pauseRepair();
        for (int index = 0; index < keys.size(); index++) {
            scenario.writeOnlyTo(List.of(scenario.getNode(index % 3)), keys.get(index), scenario.createValue(0, 1));
        }

        assertRangeScan(Long.MIN_VALUE, Long.MAX_VALUE, null, keys);
    }

    @Test
    void includesBothBoundsOfTokenSpanAndExcludesAfterKey() {
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        long firstToken = keys.get(5).token();
        long lastToken = keys.get(30).token();

        assertRangeScan(firstToken, lastToken, null, keys.subList(5, 31));
        assertRangeScan(firstToken + 1, lastToken - 1, null, keys.subList(6, 30));
        assertRangeScan(firstToken, lastToken, keys.get(2), keys.subList(5, 31));
        assertRangeScan(firstToken, lastToken, keys.get(5), keys.subList(6, 31));
        assertRangeScan(firstToken, lastToken, keys.get(35), List.of());
    }

    @Test
    void skipsEmptyRangesWithinOnePage() {
        scenario.writeToAll(keys.getLast(), scenario.createValue(0, 1));

        var page = (PartitionPage) requestPage(listAll);

        assertThat(page.partitions()).extracting(ListedPartition::key).containsExactly(keys.getLast());
        assertThat(page.next()).isNull();
    }

    @Test
    void returnsRowsOnlyOfPartitionsOnWhichReplicasAgree() {
        scenario.pauseRepair();
        keys.subList(0, 2).forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.writeOnlyTo(List.of(coordinator), keys.get(1), scenario.createValue(1, 2));
        scenario.writeOnlyTo(List.of(coordinator), keys.get(2), scenario.createValue(0, 3));

        var page = (PartitionPage) requestPage(listAll);

        assertThat(page.partitions())
                .extracting(partition -> partition.result() != null)
                .containsExactly(true, false, false);
    }

    @Test
    void failsInsteadOfOmittingKeysWhenReplicaIsDown() {
        scenario.getNode(2).getMachine().losePower();

        assertThat(requestPage(listAll)).isInstanceOf(RequestFailure.class);
    }

    @Test
    void asksEachReplicaOnceForAllRangesOfSmallTable() {
        scenario.writeToAll(keys.getLast(), scenario.createValue(0, 1));
        requestPage(listAll);
        var requestCount = new AtomicInteger();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            requestCount.addAndGet(message.type() == MessageType.READ_REQUEST ? 1 : 0);
            return false;
        });

        var page = (PartitionPage) requestPage(listAll);

        assertThat(page.partitions()).hasSize(1);
        assertThat(requestCount).hasValue(2);
    }

    @Test
    void transfersLargeValueOnceAndPassesEmptyRangesInFewRequests() {
        int valueBytes = 400_000;
        ClusterLayout fleet = Layouts.createFleetLayout(3);
        // Consecutive ranges belong to different shards.
        scenario = new Scenario(
                1, new ClusterLayout(3, 3, 4, 3, fleet.graceSeconds(), fleet.maxDiskLatency(), fleet.settings()));
        coordinator = scenario.getNode(0);
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        var writer = new RowListWriter();
        writer.beginRow(RowCodec.encodeRowKey(1));
        writer.writeCell(
                Atoms.FIRST_USER_COLUMN,
                null,
                scenario.getTimestamp(),
                Atoms.NO_EXPIRY,
                new byte[valueBytes],
                0,
                valueBytes);
        writer.endRow();
        assertThat(scenario.writeMutation(
                        coordinator, new Mutation(keys.get(37), writer.output().toByteArray()), ConsistencyLevel.ALL))
                .isInstanceOf(WriteAcknowledgement.class);
        scenario.converge();
        var requestCount = new AtomicInteger();
        var responseBytes = new AtomicInteger();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            requestCount.addAndGet(message.type() == MessageType.READ_REQUEST ? 1 : 0);
            responseBytes.addAndGet(message.type() == MessageType.READ_RESPONSE ? message.payload().length : 0);
            return false;
        });

        var listedKeys = new ArrayList<PartitionKey>();
        RangeScanCommand command =
                new RangeScanCommand(tableId, Long.MIN_VALUE, Long.MAX_VALUE, null, 100, 100, 0, 0, valueBytes * 3 / 2);
        while (command != null) {
            var page = (PartitionPage) requestPage(command);
            page.partitions().forEach(partition -> listedKeys.add(partition.key()));
            command = page.next();
        }

        assertThat(listedKeys).isEqualTo(keys);
        assertThat(requestCount).hasValueLessThan(1_000);
        assertThat(responseBytes).hasValueLessThan(4 * valueBytes);
    }

    /** An attester proves the reboot, and the marker the process restart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsRangeByRangeWhenQuorumNeedsProvisionalReplica(boolean trustsTimedProofs) {
        scenario = Scenario.createWithTimedProofs(trustsTimedProofs, 1, 3, 3);
        coordinator = scenario.getNode(0);
        keys.subList(0, 5).forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        requestPage(listAll);
        scenario.getNode(2).getMachine().losePower();
        if (trustsTimedProofs) {
            scenario.restart(scenario.getNode(1));
        } else {
            scenario.getNode(1).getMachine().killProcess();
            scenario.getNode(1).start();
        }
        scenario.simulation.runFor(Duration.ofSeconds(5));

        var page = (PartitionPage) requestPage(listAll, ConsistencyLevel.QUORUM);

        assertThat(page.partitions()).extracting(ListedPartition::key).isEqualTo(keys.subList(0, 5));
        assertThat(page.next()).isNull();
    }

    private void assertRangeScan(
            long firstToken, long lastToken, @Nullable PartitionKey afterKey, List<PartitionKey> expected) {
        for (int limit : PAGE_LIMITS) {
            var listedKeys = new ArrayList<PartitionKey>();
            for (var command = new RangeScanCommand(
                            tableId, firstToken, lastToken, afterKey, limit, limit, 0, 0, ReadCommand.UNLIMITED_BYTES);
                    command != null; ) {
                var page = (PartitionPage) requestPage(command);
                command = page.next();
                assertThat(page.partitions()).hasSizeBetween(command == null ? 0 : 1, limit);
                page.partitions().forEach(partition -> listedKeys.add(partition.key()));
            }
            assertThat(listedKeys).as("limit=%d", limit).isEqualTo(expected);
        }
    }

    /** Lists at ALL, and returns the {@link PartitionPage} or the {@link RequestFailure}. */
    private Object requestPage(RangeScanCommand command) {
        return requestPage(command, ConsistencyLevel.ALL);
    }

    private Object requestPage(RangeScanCommand command, ConsistencyLevel consistency) {
        return scenario.<PartitionPage>callDataService(
                coordinator, (service, callback) -> service.listPartitions(command, consistency, callback));
    }
}
