package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.write.ProgramEvaluator;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestGroup;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.counter.CounterRowBuilder;
import dev.tutti.replication.request.counter.CounterUpdate;
import dev.tutti.replication.scheduler.RequestPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One copy of all data, which uses the freedoms of the {@link DataService} contract at random: it answers at once or
 * later and out of order, and ends reads and range scans early.
 */
final class InMemoryDataService implements DataService {
    private static final int MAX_WORK_LIMIT_BYTES = 16 << 20;

    private final EventLoop loop;
    private final ClusterService cluster;
    private final NavigableMap<PartitionKey, NavigableMap<byte[], byte[]>> partitions = new TreeMap<>();
    private final RowMerger merger = new RowMerger();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final List<Mutation> mutations = new ArrayList<>();
    private Function<PartitionKey, Optional<RequestFailure>> failures = _ -> Optional.empty();
    private @Nullable RequestFailure batchLogFailure;
    private Runnable readListener = () -> {};
    private long fixedDelayNanos;
    private int rangeScanCount;
    private final List<Boolean> rangeScanBackgroundFlags = new ArrayList<>();
    private double backgroundShare = Double.POSITIVE_INFINITY;
    private int liveRequestCount;
    private Duration lastForwardedAge = Duration.ZERO;
    private final Map<ReplicaBinding, Integer> replicasByBinding = new HashMap<>();

    /** Identifies the replica whose rows are in partitions. */
    private int replica;

    private int captureCount;

    private boolean areWritesApplied = true;
    private long lastTimestamp;
    private int readCount;
    private int maxReadRowCount;
    private long reservedBytes;
    private long peakReservedBytes;
    private long maxDelayNanos = 100_000;

    InMemoryDataService(EventLoop loop, ClusterService cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    /** Sets which partitions' reads and writes fail, and how. */
    void setFailures(Function<PartitionKey, Optional<RequestFailure>> newFailures) {
        failures = newFailures;
    }

    /** Sets what runs before each read takes its rows. */
    void setReadListener(Runnable newReadListener) {
        readListener = newReadListener;
    }

    /** With false, writes are only recorded, for a later {@link #apply}. */
    void setWritesApplied(boolean newAreWritesApplied) {
        areWritesApplied = newAreWritesApplied;
    }

    void setMaxDelay(Duration maxDelay) {
        maxDelayNanos = maxDelay.toNanos();
    }

    /** Makes every later request take this long. */
    void setFixedDelay(Duration delay) {
        fixedDelayNanos = delay.toNanos();
    }

    /** Ends each read after rowCount live rows as the largest read does, or after half as many if its work limit is lower. */
    void setMaxReadRowCount(int rowCount) {
        maxReadRowCount = rowCount;
    }

    /** Sets the share of background statements; infinite stands for no live traffic. */
    void setBackgroundShare(double share) {
        backgroundShare = share;
    }

    @Override
    public RequestPacer getPacer() {
        return new RequestPacer() {
            @Override
            public void recordRefusal() {}

            @Override
            public void recordLiveRequest() {
                liveRequestCount++;
            }

            @Override
            public double useShare() {
                return backgroundShare;
            }
        };
    }

    int getLiveRequestCount() {
        return liveRequestCount;
    }

    /** Returns {@link RequestCallback#isBackground} of each range scan so far. */
    List<Boolean> getRangeScanBackgroundFlags() {
        return rangeScanBackgroundFlags;
    }

    int getReadCount() {
        return readCount;
    }

    /** Returns the most that the results of concurrent reads could have taken. */
    long getPeakReservedBytes() {
        return peakReservedBytes;
    }

    /** Returns every mutation that was applied. */
    List<Mutation> getMutations() {
        return mutations;
    }

    @Override
    public long generateTimestamp(RequestTime time) {
        return generateTimestamp();
    }

    long generateTimestamp() {
        lastTimestamp = Math.max(lastTimestamp + 1, loop.getClock().getWallMicros());
        return lastTimestamp;
    }

    @Override
    public void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback) {
        callback.onSuccess(true);
    }

    void failBatchLog(RequestFailure failure) {
        batchLogFailure = failure;
    }

    @Override
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        if (batchLogFailure != null) {
            callback.onFailure(batchLogFailure);
            return;
        }
        batch.logListener().run();
        new RequestGroup<Mutation, WriteAcknowledgement>(
                        RequestSettings.DEFAULT,
                        batch.mutations(),
                        (mutation, answer) -> write(mutation, time, clockDependency, consistency, answer),
                        () -> callback.onSuccess(WriteAcknowledgement.DURABLE),
                        callback::onFailure)
                .start();
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        respond(mutation.key(), callback, () -> {
            mutation.assignHlcTime(generateTimestamp());
            mutations.add(mutation);
            if (areWritesApplied) {
                apply(mutation);
            }
            return WriteAcknowledgement.DURABLE;
        });
    }

    /** Returns what restores the current rows, so that reads can alternate between states of which none follows from another, as those of two replicas do. A bound read fails if the state is not that of its binding's first read. */
    Runnable captureRows() {
        var copy = new TreeMap<PartitionKey, NavigableMap<byte[], byte[]>>();
        partitions.forEach((key, rows) -> copy.put(key, new TreeMap<>(rows)));
        int capturedReplica = ++captureCount;
        return () -> {
            replica = capturedReplica;
            copy.forEach((key, rows) -> partitions.put(key, new TreeMap<>(rows)));
        };
    }

    void apply(Mutation mutation) {
        var rows = partitions.computeIfAbsent(mutation.key(), _ -> new TreeMap<>(Arrays::compareUnsigned));
        byte[] previousKey = Bytes.EMPTY;
        for (RowCursor row = new RowCursor().reset(mutation.rows()); row.next(); previousKey = row.copyKey()) {
            assertThat(row.compareKey(previousKey))
                    .as("order of a mutation's rows")
                    .isPositive();
            byte[] entry = Arrays.copyOfRange(row.array(), row.rowOffset(), row.rowOffset() + row.rowLength());
            rows.merge(row.copyKey(), entry, merger::mergeRowLists);
        }
    }

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        readCount++;
        reservedBytes += command.reservedBytes();
        peakReservedBytes = Math.max(peakReservedBytes, reservedBytes);
        respond(
                command.key(),
                new RequestCallback<ReadResult>() {
                    @Override
                    public void onSuccess(ReadResult result) {
                        if (result.rows().length > command.reservedBytes()) {
                            onFailure(new RequestFailure.ExceedsReservation(result.rows().length));
                        } else if (binding != null
                                && replicasByBinding.computeIfAbsent(binding, _ -> replica) != replica) {
                            onFailure(new RequestFailure.Failed(1, 0, 1, "the bound replica did not answer"));
                        } else {
                            reservedBytes -= command.reservedBytes();
                            callback.onSuccess(result);
                        }
                    }

                    @Override
                    public void onFailure(RequestFailure failure) {
                        reservedBytes -= command.reservedBytes();
                        callback.onFailure(failure);
                    }
                },
                () -> buildResult(command));
    }

    private ReadResult buildResult(ReadCommand command) {
        readListener.run();
        NavigableMap<byte[], byte[]> rows = partitions.get(command.key());
        if (rows == null) {
            return ReadResult.EMPTY;
        }
        boolean endsEarly = loop.getRandom().nextInt(4) == 0;
        int rowLimit = endsEarly ? 1 : command.liveRowLimit();
        if (maxReadRowCount > 0) {
            boolean isLargest = command.workLimitBytes() == MAX_WORK_LIMIT_BYTES;
            rowLimit = Math.min(command.liveRowLimit(), isLargest ? maxReadRowCount : maxReadRowCount / 2);
        }
        TableMetadata table = cluster.getMetadata().getTable(command.key().tableId());
        builder.begin(command.selectPartition(command.key(), rowLimit)
                .withVisibility(table.droppedColumnIds(), 0)
                .withColumns(command.unselectedColumnMask(), table.getLastKeyColumnId()));
        rows.headMap(RowSlice.ALL.start()).values().forEach(row -> builder.addHeaderRow(openRow(row)));
        for (RowSlice slice : command.isReversed() ? command.slices().reversed() : command.slices()) {
            NavigableMap<byte[], byte[]> selected = rows.subMap(slice.start(), true, slice.end(), false);
            for (byte[] row : (command.isReversed() ? selected.descendingMap() : selected).values()) {
                if (!builder.addRegularRow(openRow(row))) {
                    return builder.finish();
                }
            }
        }
        return builder.finish();
    }

    private static RowCursor openRow(byte[] entry) {
        RowCursor row = new RowCursor().reset(entry);
        assertThat(row.next()).isTrue();
        return row;
    }

    Duration getLastForwardedAge() {
        return lastForwardedAge;
    }

    @Override
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        callback.onSuccess(false);
    }

    @Override
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        lastForwardedAge = Duration.ofNanos(ageNanos);
        var body = new ByteReader(statement.body());
        if (statement.kind() == ForwardedStatement.Kind.SERIAL_READ) {
            respond(statement.key(), callback, () -> {
                var response = new ByteWriter();
                buildResult(ReadCommand.readFrom(body)).writeTo(response);
                return response.toByteArray();
            });
        } else if (statement.kind() == ForwardedStatement.Kind.COUNTER_UPDATE) {
            respond(
                    statement.key(),
                    callback,
                    () -> updateCounters(statement.key(), CounterUpdate.decodeBody(statement.body())));
        } else {
            failures.apply(statement.key())
                    .ifPresentOrElse(
                            callback::onFailure,
                            () -> executeConditionally(ConditionalUpdate.readFrom(body), callback));
        }
    }

    /** One of three writers takes the update. Each adds to a cell for a millisecond, and folds those of twice that age. */
    private byte[] updateCounters(PartitionKey key, CounterUpdate update) {
        byte[] storedRows = merger.mergeRowLists(List.copyOf(
                partitions.getOrDefault(key, Collections.emptyNavigableMap()).values()));
        long nowMicros = generateTimestamp();
        var parameters = new CounterRowBuilder.Parameters(
                1 + loop.getRandom().nextInt(3),
                nowMicros,
                nowMicros - 1_000,
                update.hasDeletion() ? CounterRowBuilder.NO_FOLD : nowMicros - 2_000,
                nowMicros);
        var mutation = new Mutation(key, new CounterRowBuilder().buildRows(update.rows(), storedRows, parameters));
        mutation.assignHlcTime(generateTimestamp());
        mutations.add(mutation);
        apply(mutation);
        return Bytes.EMPTY;
    }

    private void executeConditionally(ConditionalUpdate update, RequestCallback<byte[]> callback) {
        ReadCommand command = update.read()
                .withNowSeconds(TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros()));
        ReadResult current = buildResult(command);
        while (current.boundary() != null && command.liveRowLimit() > 1) {
            current = buildResult(command);
        }
        if (current.rows().length > command.reservedBytes()) {
            callback.onFailure(new RequestFailure.ExceedsReservation(current.rows().length));
            return;
        }
        // An update also uses the timestamp before its own.
        lastTimestamp++;
        var evaluation = new ProgramEvaluator()
                .evaluate(cluster.getMetadata(), update.program(), command, current, generateTimestamp());
        if (evaluation instanceof ConditionEvaluator.Rejected(String message)) {
            callback.onFailure(new RequestFailure.Invalid(message));
            return;
        }
        if (evaluation instanceof ConditionEvaluator.Applied(byte[] rows)) {
            var mutation = new Mutation(command.key(), rows);
            mutation.assignHlcTime(generateTimestamp());
            mutations.add(mutation);
            apply(mutation);
        }
        boolean isApplied = evaluation instanceof ConditionEvaluator.Applied;
        callback.onSuccess(new ConditionalUpdate.Response(
                        isApplied,
                        command.nowSeconds(),
                        current.rows().length,
                        isApplied ? Bytes.EMPTY : current.rows())
                .encode());
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        rangeScanCount++;
        rangeScanBackgroundFlags.add(callback.isBackground());
        var start = new PartitionKey(command.tableId(), command.firstToken(), Bytes.EMPTY);
        int limit = 1 + loop.getRandom().nextInt(Math.min(command.rowLimit(), 1_000));
        respond(start, callback, () -> {
            List<PartitionKey> keys =
                    partitions.tailMap(Objects.requireNonNullElse(command.afterKey(), start), false).keySet().stream()
                            .takeWhile(key -> key.tableId() == command.tableId() && key.token() <= command.lastToken())
                            .limit(limit)
                            .toList();
            List<ListedPartition> listed = keys.stream()
                    .map(key -> new ListedPartition(
                            key, loop.getRandom().nextBoolean() ? buildResult(command.createRead(key)) : null))
                    .toList();
            return new PartitionPage(listed, keys.size() < limit ? null : command.resumeAfter(keys.getLast()));
        });
    }

    int getRangeScanCount() {
        return rangeScanCount;
    }

    private <T> void respond(PartitionKey key, RequestCallback<T> callback, Supplier<T> operation) {
        Runnable task = () ->
                failures.apply(key).ifPresentOrElse(callback::onFailure, () -> callback.onSuccess(operation.get()));
        if (fixedDelayNanos > 0) {
            loop.schedule(fixedDelayNanos, task);
        } else if (loop.getRandom().nextBoolean()) {
            task.run();
        } else {
            loop.schedule(loop.getRandom().nextLong(maxDelayNanos), task);
        }
    }
}
