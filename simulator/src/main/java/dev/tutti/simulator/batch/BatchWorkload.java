package dev.tutti.simulator.batch;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Atoms;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.InternalTableInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logged batches that insert a row into several partitions of two tables, and others that delete those rows again. One
 * table is sometimes truncated. In the end each batch's rows must all exist, or none.
 */
public final class BatchWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchWorkload.class);
    private static final List<String> TABLE_NAMES = List.of("tracks", "indexes");
    private static final int PARTITION_COUNT = 8;
    private static final int MAX_PART_COUNT = 6;
    private static final int OPERATIONS_PER_TRUNCATION = 300;
    private static final int LONG_GRACE_SECONDS = 864_000;

    private enum Outcome {
        UNKNOWN,
        ACKNOWLEDGED,
        REFUSED
    }

    /** @param tableId as the coordinator of the insertion knew it; the row is judged only while that is current */
    private record Part(String tableName, int tableId, int key) {
        String formatTable() {
            return SimulatedCluster.KEYSPACE + "." + tableName;
        }
    }

    private static final class Batch {
        final int id;
        final List<Part> parts;
        Outcome insertion = Outcome.UNKNOWN;
        Outcome deletion = Outcome.REFUSED;

        Batch(int id, List<Part> parts) {
            this.id = id;
            this.parts = parts;
        }

        @Override
        public String toString() {
            return "batch " + id + " of " + parts + ", insertion " + insertion + ", deletion " + deletion;
        }
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final long meanIntervalNanos;
    private final boolean hasShortGrace;
    private final List<Batch> batches = new ArrayList<>();
    private long lastTimestamp;
    private int pendingCount;
    private boolean isRunning;

    public BatchWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
        meanIntervalNanos = TimeUnit.MILLISECONDS.toNanos(random.nextInt(10, 60));
        hasShortGrace = random.nextInt(3) > 0;
    }

    /** Call it before faults begin. */
    public void start() {
        for (String tableName : TABLE_NAMES) {
            int graceSeconds = hasShortGrace && tableName.equals(TABLE_NAMES.getFirst())
                    ? cluster.getLayout().graceSeconds()
                    : LONG_GRACE_SECONDS;
            var _ = executeUntilSuccessful(
                    "CREATE TABLE IF NOT EXISTS %s.%s (k int, c int, PRIMARY KEY (k, c)) WITH gc_grace_seconds = %d"
                            .formatted(SimulatedCluster.KEYSPACE, tableName, graceSeconds));
        }
        isRunning = true;
        scheduleOperation();
    }

    public void stop() {
        isRunning = false;
    }

    /** Requires an empty batch log and whole batches, and then drops the tables, whose tombstones are not due for long. */
    public void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("a batch has not been answered"));
        cluster.waitUntilNone(() -> findOpenEntry(cluster));
        cluster.waitUntilSettled(cluster.getTrueWallMicros());
        cluster.waitUntilNone(() -> findOpenEntry(cluster));
        var idsByPart = new HashMap<Part, List<Integer>>();
        for (Batch batch : batches) {
            Set<Boolean> existences = batch.parts.stream()
                    .filter(this::isCurrent)
                    .map(part -> idsByPart
                            .computeIfAbsent(part, _ -> executeUntilSuccessful(formatRead(part)))
                            .contains(batch.id))
                    .collect(Collectors.toSet());
            existences.forEach(exists -> checkRow(batch, exists));
            if (existences.size() > 1) {
                throw new AssertionError("a logged batch is partial: " + batch);
            }
        }
        if (countAbandonedBatches(cluster) > 0) {
            throw new AssertionError("a logged batch is reported as abandoned");
        }
        TABLE_NAMES.forEach(
                name -> executeUntilSuccessful("DROP TABLE IF EXISTS " + SimulatedCluster.KEYSPACE + "." + name));
    }

    /** Describes an entry that some replica stores, and that needs a replay. Only other entries expire. */
    public static Optional<String> findOpenEntry(SimulatedCluster cluster) {
        return InternalTableInspector.findCell(
                        cluster, InternalTable.BATCH_LOG, atom -> atom.expirySeconds() == Atoms.NO_EXPIRY)
                .map(location -> "a batch stays in the log: " + location);
    }

    /** Returns the sum over all replicas. */
    public static int countAbandonedBatches(SimulatedCluster cluster) {
        return cluster.listNodes(SimulatedNode::isServing).stream()
                .flatMap(node -> cluster.getSimulation().await(node.call(DataNode::getStatus)).stream())
                .mapToInt(shard -> shard.batches().abandonedCount())
                .sum();
    }

    private static void checkRow(Batch batch, boolean exists) {
        if (exists && (batch.insertion == Outcome.REFUSED || batch.deletion == Outcome.ACKNOWLEDGED)) {
            throw new AssertionError("a row of a refused or deleted batch exists: " + batch);
        }
        if (!exists && batch.insertion == Outcome.ACKNOWLEDGED && batch.deletion == Outcome.REFUSED) {
            throw new AssertionError("a row of an acknowledged batch is missing: " + batch);
        }
    }

    private boolean isCurrent(Part part) {
        return cluster.getTable(part.tableName).id() == part.tableId;
    }

    private static String formatRead(Part part) {
        return "SELECT c FROM " + part.formatTable() + " WHERE k = " + part.key;
    }

    private void scheduleOperation() {
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalNanos), () -> {
            if (isRunning) {
                cluster.drawNode(node -> node.isServing()
                                && TABLE_NAMES.stream()
                                        .allMatch(name ->
                                                FrontEnds.getMetadata(node).getTable(SimulatedCluster.KEYSPACE, name)
                                                        != null))
                        .ifPresent(this::sendOperation);
                scheduleOperation();
            }
        });
    }

    private void sendOperation(SimulatedNode node) {
        if (random.nextInt(OPERATIONS_PER_TRUNCATION) == 0) {
            var _ = execute(
                    node,
                    ConsistencyLevel.QUORUM,
                    "TRUNCATE " + SimulatedCluster.KEYSPACE + "." + TABLE_NAMES.getLast(),
                    _ -> {});
        } else if (!batches.isEmpty() && random.nextInt(4) == 0) {
            deleteRows(node, batches.get(Math.max(0, batches.size() - 1 - random.nextInt(30))));
        } else {
            insertRows(node);
        }
    }

    private void insertRows(SimulatedNode node) {
        List<Part> parts = Stream.generate(() -> {
                    String name = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
                    TableMetadata table = Objects.requireNonNull(
                            FrontEnds.getMetadata(node).getTable(SimulatedCluster.KEYSPACE, name));
                    return new Part(name, table.id(), random.nextInt(PARTITION_COUNT));
                })
                .distinct()
                .limit(random.nextInt(2, MAX_PART_COUNT + 1))
                .toList();
        var batch = new Batch(batches.size(), parts);
        batches.add(batch);
        sendBatch(node, batch, "INSERT INTO %s (k, c) VALUES (%d, %d);", outcome -> batch.insertion = outcome);
    }

    private void deleteRows(SimulatedNode node, Batch batch) {
        if (batch.deletion == Outcome.REFUSED) {
            batch.deletion = Outcome.UNKNOWN;
            sendBatch(node, batch, "DELETE FROM %s WHERE k = %d AND c = %d;", outcome -> batch.deletion = outcome);
        }
    }

    private void sendBatch(SimulatedNode node, Batch batch, String statementFormat, Consumer<Outcome> outcomeHandler) {
        String text = batch.parts.stream()
                .map(part -> statementFormat.formatted(part.formatTable(), part.key, batch.id))
                .collect(Collectors.joining(" ", "BEGIN BATCH ", " APPLY BATCH"));
        ConsistencyLevel consistency = List.of(ConsistencyLevel.ONE, ConsistencyLevel.QUORUM, ConsistencyLevel.ALL)
                .get(random.nextInt(3));
        var _ = execute(node, consistency, text, response -> {
            if (response.isSuccess()) {
                outcomeHandler.accept(Outcome.ACKNOWLEDGED);
                readRandomPart(batch);
            } else if (response.error() != ErrorCode.WRITE_TIMEOUT && response.error() != ErrorCode.WRITE_FAILURE) {
                outcomeHandler.accept(Outcome.REFUSED);
            }
        });
    }

    /** A QUORUM has each row of an acknowledged batch, whatever its level. */
    private void readRandomPart(Batch batch) {
        Part part = batch.parts.get(random.nextInt(batch.parts.size()));
        Batch earlier = new Batch(batch.id, batch.parts);
        earlier.insertion = batch.insertion;
        earlier.deletion = batch.deletion;
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> {
            var _ = execute(node, ConsistencyLevel.QUORUM, formatRead(part), response -> {
                // A deletion that began during the read may show.
                if (response.isSuccess() && isCurrent(part) && batch.deletion == earlier.deletion) {
                    checkRow(earlier, response.values().contains(batch.id));
                }
            });
        });
    }

    private List<Integer> executeUntilSuccessful(String text) {
        var values = new ArrayList<Integer>();
        cluster.waitUntilNone(() -> {
            Optional<CqlResponse> response = cluster.drawNode(SimulatedNode::isServing)
                    .map(node -> cluster.getSimulation().await(execute(node, ConsistencyLevel.QUORUM, text, _ -> {})));
            response.ifPresent(answer -> values.addAll(answer.values()));
            return response.filter(CqlResponse::isSuccess).isPresent()
                    ? Optional.empty()
                    : Optional.of("a statement fails: " + text + ": " + response);
        });
        return values;
    }

    private CompletableFuture<CqlResponse> execute(
            SimulatedNode node, ConsistencyLevel consistency, String text, Consumer<CqlResponse> responseHandler) {
        LOGGER.debug("{} receives {}", node, text);
        pendingCount++;
        lastTimestamp = Math.max(lastTimestamp + 1, cluster.getTrueWallMicros());
        var outcome = new CompletableFuture<CqlResponse>();
        // A failed check must end the simulation, not a future.
        var _ = frontEnds
                .connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR)
                .execute(consistency, text, lastTimestamp)
                .thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
                    LOGGER.debug("{} answered {} to {}", node, response, text);
                    pendingCount--;
                    responseHandler.accept(response);
                    outcome.complete(response);
                }));
        return outcome;
    }
}
