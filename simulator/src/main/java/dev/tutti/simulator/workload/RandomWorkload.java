package dev.tutti.simulator.workload;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.RowCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends bursts of random requests to random serving nodes, whether or not earlier ones have returned. A few keys are
 * far busier than the rest, and the requests of a burst race on one key. Further, cold keys are read often and written
 * only every few seconds, so that replicas confirm their reads from memory.
 */
public final class RandomWorkload {
    private static final int MAX_BURST_SIZE = 5;
    private static final long MAX_BURST_NANOS = 20_000_000;

    private static final int COLD_KEY_COUNT = 8;
    private static final long MEAN_COLD_INTERVAL_NANOS = 30_000_000;
    private static final double COLD_WRITE_PROBABILITY = 0.08;

    private record ClientKey(SimulatedNode node, int shard) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final MutationGenerator mutations;
    private final Map<ClientKey, Client> clients = new HashMap<>();
    private final int keyCount;
    private final long meanBurstIntervalNanos;
    private final double quorumProbability;
    private final double writeProbability;
    private boolean isRunning;
    private int pendingCount;

    public RandomWorkload(SimulatedCluster cluster, int keyCount, Duration meanBurstInterval) {
        this.cluster = cluster;
        this.keyCount = keyCount;
        meanBurstIntervalNanos = meanBurstInterval.toNanos();
        random = cluster.getSimulation().createRandom();
        mutations = new MutationGenerator(random, cluster.getLayout().graceSeconds());
        writeProbability = random.nextDouble(0.25, 0.9);
        quorumProbability = random.nextBoolean() ? 0.9 : random.nextDouble();
    }

    public static PartitionKey createKey(int tableId, int keyIndex) {
        return PartitionKey.of(tableId, new byte[] {(byte) (keyIndex >> Byte.SIZE), (byte) keyIndex});
    }

    public List<PartitionKey> listKeys(int tableId) {
        return IntStream.range(0, keyCount + COLD_KEY_COUNT)
                .mapToObj(keyIndex -> createKey(tableId, keyIndex))
                .toList();
    }

    public void start() {
        isRunning = true;
        sendBurst();
        sendColdRequest();
    }

    public void stop() {
        isRunning = false;
    }

    /** Returns the number of requests that have not returned. */
    public int getPendingCount() {
        return pendingCount;
    }

    /** Returns a connection to a random shard of a serving node. */
    public Client connect(SimulatedNode node) {
        return clients.compute(
                new ClientKey(node, random.nextInt(node.getShardCount())),
                (key, client) ->
                        client != null && client.isConnected() ? client : new Client(cluster, node, key.shard()));
    }

    private void sendBurst() {
        if (!isRunning) {
            return;
        }
        String table = SimulatedCluster.TABLES.get(random.nextInt(5) == 0 ? 1 : 0);
        int keyIndex = (int) (Math.pow(random.nextDouble(), 2) * keyCount);
        for (int count = random.nextInt(MAX_BURST_SIZE); count >= 0; count--) {
            cluster.getSimulation()
                    .schedule(
                            random.nextLong(MAX_BURST_NANOS),
                            () -> cluster.drawNode(node -> isRunning && node.isServing())
                                    .ifPresent(node -> sendRequest(node, table, keyIndex, writeProbability)));
        }
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanBurstIntervalNanos), this::sendBurst);
    }

    private void sendColdRequest() {
        if (!isRunning) {
            return;
        }
        int keyIndex = keyCount + random.nextInt(COLD_KEY_COUNT);
        cluster.drawNode(SimulatedNode::isServing)
                .ifPresent(node ->
                        sendRequest(node, SimulatedCluster.TABLES.getFirst(), keyIndex, COLD_WRITE_PROBABILITY));
        cluster.getSimulation()
                .schedule((long) (random.nextExponential() * MEAN_COLD_INTERVAL_NANOS), this::sendColdRequest);
    }

    private void sendRequest(SimulatedNode node, String tableName, int keyIndex, double keyWriteProbability) {
        TableMetadata table = node.getMetadata().getTable(SimulatedCluster.KEYSPACE, tableName);
        if (table == null) {
            return;
        }
        pendingCount++;
        PartitionKey key = createKey(table.id(), keyIndex);
        CompletableFuture<?> response = isCutOffBeforeHandover(node)
                ? connect(node).write(key, ConsistencyLevel.ONE, mutations::generateAtoms)
                : sendRequest(connect(node), key, keyWriteProbability);
        var _ = response.whenComplete((_, failure) -> {
            pendingCount--;
            if (failure != null) {
                cluster.getSimulation().schedule(0, () -> {
                    throw new AssertionError(failure.getMessage(), failure);
                });
            }
        });
    }

    /** A node that is cut off and about to be excluded can acknowledge only writes at ONE, which its handover must then save. */
    private boolean isCutOffBeforeHandover(SimulatedNode node) {
        return cluster.getHistory().hasPendingHandover() && node.isLeaving();
    }

    private CompletableFuture<?> sendRequest(Client client, PartitionKey key, double keyWriteProbability) {
        ConsistencyLevel[] levels =
                EnumSet.range(ConsistencyLevel.ONE, ConsistencyLevel.ALL).toArray(ConsistencyLevel[]::new);
        ConsistencyLevel consistency = random.nextDouble() < quorumProbability
                ? ConsistencyLevel.QUORUM
                : levels[random.nextInt(levels.length)];
        int kind = random.nextInt(100);
        if (random.nextDouble() < keyWriteProbability) {
            return client.write(key, consistency, mutations::generateAtoms);
        }
        if (kind < 50) {
            return client.read(key, consistency);
        }
        if (kind < 98) {
            return client.read(key, consistency, drawSlices(), random.nextBoolean(), random.nextInt(1, 4));
        }
        return client.listPartitions(key.tableId(), consistency, random.nextInt(1, 9), listKeys(key.tableId()));
    }

    private List<RowSlice> drawSlices() {
        if (random.nextBoolean()) {
            return List.of(RowSlice.ALL);
        }
        var slices = new ArrayList<RowSlice>();
        for (int firstRow = mutations.drawRow(); firstRow < Cell.ROW_COUNT; ) {
            int lastRow = random.nextBoolean() ? firstRow : random.nextInt(firstRow, Cell.ROW_COUNT);
            slices.add(RowCodec.createSlice(firstRow, lastRow));
            firstRow = lastRow + 1 + random.nextInt(Cell.ROW_COUNT);
        }
        return slices;
    }
}
