package dev.tutti.simulator.statement;

import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Gives each row a few equal writes of its list, with one timestamp, from one identified client or from Python clients. Acknowledged
 * appends must each add their elements. Equal replacements, which share their requests with different other statements, must add them once.
 */
public final class EqualListWriteWorkload {
    private static final String TABLE = SimulatedCluster.KEYSPACE + ".equal_lists";
    private static final String PYTHON_DRIVER_NAME = "DataStax Python Driver";
    private static final List<Integer> ELEMENTS = List.of(7, 3);
    private static final int MAX_WRITE_COUNT = 3;
    private static final long MAX_SEND_DELAY_NANOS = 2_000_000;
    private static final long MEAN_ROW_INTERVAL_NANOS = 500_000_000;

    private static final class Row {
        final int key;
        final boolean isReplaced;
        int acknowledgedCount;
        int unknownCount;

        Row(int key, boolean isReplaced) {
            this.key = key;
            this.isReplaced = isReplaced;
        }
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final boolean trustsQuorums;
    private final List<Row> rows = new ArrayList<>();
    private int pendingCount;
    private boolean isRunning;

    /** @param trustsQuorums false if the faults may lose an acknowledged write */
    public EqualListWriteWorkload(SimulatedCluster cluster, boolean trustsQuorums) {
        this.cluster = cluster;
        this.trustsQuorums = trustsQuorums;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
    }

    /** Call it before faults begin. */
    public void start() {
        var _ = executeUntilSuccessful(
                "CREATE TABLE IF NOT EXISTS %s (k int, c int, v list<int>, PRIMARY KEY (k, c)) WITH gc_grace_seconds = %d"
                        .formatted(TABLE, cluster.getLayout().graceSeconds()));
        isRunning = true;
        writeRow();
    }

    public void stop() {
        isRunning = false;
    }

    /** Call it once the cluster has converged. */
    public void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("a write of a list has not been answered"));
        for (Row row : rows) {
            List<Integer> values = executeUntilSuccessful("SELECT v FROM " + TABLE + formatWhere(row, 0));
            int copyCount = values.size() / ELEMENTS.size();
            int limit = row.isReplaced ? 1 : MAX_WRITE_COUNT;
            if (!values.equals(Collections.nCopies(copyCount, ELEMENTS).stream()
                            .flatMap(List::stream)
                            .toList())
                    || (trustsQuorums && copyCount < Math.min(limit, row.acknowledgedCount))
                    || copyCount > Math.min(limit, row.acknowledgedCount + row.unknownCount)) {
                throw new AssertionError((row.isReplaced ? "equal replacements" : "equal appends")
                        + " left a wrong list: k=" + row.key + " has " + values + " after acknowledgedCount="
                        + row.acknowledgedCount + " and unknownCount=" + row.unknownCount);
            }
        }
    }

    private void writeRow() {
        if (!isRunning) {
            return;
        }
        var row = new Row(rows.size(), random.nextBoolean());
        rows.add(row);
        long timestamp = cluster.getTrueWallMicros();
        for (int count = random.nextInt(2, MAX_WRITE_COUNT + 1); count > 0; count--) {
            String text = row.isReplaced
                    ? drawReplacement(row, timestamp)
                    : "UPDATE " + TABLE + " SET v = v + " + ELEMENTS + formatWhere(row, 0);
            pendingCount++;
            cluster.getSimulation()
                    .schedule(random.nextLong(MAX_SEND_DELAY_NANOS), () -> sendWrite(row, text, timestamp));
        }
        cluster.getSimulation().schedule((long) (random.nextExponential() * MEAN_ROW_INTERVAL_NANOS), this::writeRow);
    }

    private String drawReplacement(Row row, long timestamp) {
        var text = new StringBuilder("BEGIN UNLOGGED BATCH USING TIMESTAMP " + timestamp);
        for (int otherRow = random.nextInt(3); otherRow > 0; otherRow--) {
            text.append(" UPDATE " + TABLE + (random.nextBoolean() ? " SET v = [1]" : " SET v = v + [1]")
                    + formatWhere(row, otherRow) + ";");
        }
        return text + " UPDATE " + TABLE + " SET v = " + ELEMENTS + formatWhere(row, 0) + " APPLY BATCH";
    }

    private static String formatWhere(Row row, int clustering) {
        return " WHERE k = " + row.key + " AND c = " + clustering;
    }

    private void sendWrite(Row row, String text, long timestamp) {
        var _ = execute(text, timestamp, row.key % 2 == 0 ? "" : PYTHON_DRIVER_NAME)
                .thenAccept(response -> {
                    pendingCount--;
                    if (response.isSuccess()) {
                        row.acknowledgedCount++;
                    } else if (response.error() == ErrorCode.WRITE_TIMEOUT
                            || response.error() == ErrorCode.WRITE_FAILURE) {
                        row.unknownCount++;
                    }
                });
    }

    private List<Integer> executeUntilSuccessful(String text) {
        var values = new ArrayList<Integer>();
        cluster.waitUntilNone(() -> {
            CqlResponse response = cluster.getSimulation().await(execute(text, cluster.getTrueWallMicros(), ""));
            values.addAll(response.values());
            return response.isSuccess()
                    ? Optional.empty()
                    : Optional.of("a statement on " + TABLE + " fails: " + response);
        });
        return values;
    }

    private CompletableFuture<CqlResponse> execute(String text, long timestamp, String driverName) {
        return cluster.drawNode(SimulatedNode::isServing)
                .map(node -> frontEnds
                        .connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR, driverName)
                        .execute(ConsistencyLevel.QUORUM, text, timestamp))
                .orElseGet(() -> CompletableFuture.completedFuture(
                        new CqlResponse(ErrorCode.UNAVAILABLE, "no node is serving", List.of(), List.of())));
    }
}
