package dev.tutti.simulator.workload;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.model.Operation;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.model.Operation.Span;
import dev.tutti.simulator.model.Rollback;
import dev.tutti.simulator.model.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one shard of one process, in the role that the CQL layer has in production. It records every request
 * in the history. The end of the process fails its requests with an unknown outcome. Futures complete outside the
 * process.
 */
public final class Client {
    private static final Logger LOGGER = LoggerFactory.getLogger(Client.class);
    private static final RequestFailure DISCONNECTED = new RequestFailure.TimedOut(0, 0, "the coordinator stopped");

    /** A coordinator's clock may be this many times maxClockOffset ahead before it must refuse requests. */
    private static final int MAX_CLOCK_ERROR_FACTOR = 2;

    /**
     * A peer refutes a clock that is behind by this many times maxClockOffset: two that it allows, one of its own drift, and
     * less than one of skew.
     */
    private static final int MAX_EXPIRY_LAG_FACTOR = 4;

    /** Results with a large value, or with many rows, exceed this. */
    private static final int INITIAL_RESERVED_BYTES = 1_000;

    /** Exactly one of the two is not null. */
    private record Response<T>(@Nullable T result, @Nullable RequestFailure failure) {}

    private final SimulatedCluster cluster;
    private final History history;
    private final String address;
    private final EventLoop loop;
    private final DataService service;
    private final TimeService timeService;
    private final Set<RequestCallback<?>> pendingCallbacks = new LinkedHashSet<>();
    private boolean isConnected = true;

    public Client(SimulatedCluster cluster, SimulatedNode node, int shard) {
        this.cluster = cluster;
        history = cluster.getHistory();
        address = node.getAddress();
        loop = node.getProcess().getLoop(shard);
        service = node.getDataNode().getDataServices().get(shard);
        timeService = node.getDataNode().getCluster().getTimeService();
        node.getProcess().addExitListener(() -> {
            isConnected = false;
            List.copyOf(pendingCallbacks).forEach(callback -> callback.onFailure(DISCONNECTED));
        });
    }

    public boolean isConnected() {
        return isConnected;
    }

    /** Writes the atoms that createAtoms returns for the coordinator's default timestamp, or for the true time where CQL requires a client's timestamp. */
    public CompletableFuture<Outcome> write(
            PartitionKey key, ConsistencyLevel consistency, LongFunction<List<Atom>> createAtoms) {
        Supplier<Span> span = history.beginSpan(address, consistency);
        var atoms = new ArrayList<Atom>();
        var clockErrorMicros = new long[1];
        return this.<WriteAcknowledgement>send(consistency, (time, callback) -> {
                    long timestamp = time.isUncertain() ? cluster.getTrueWallMicros() : service.generateTimestamp(time);
                    clockErrorMicros[0] = timestamp - cluster.getTrueWallMicros();
                    atoms.addAll(createAtoms.apply(timestamp));
                    service.write(
                            new Mutation(key, RowCodec.encodeAtoms(atoms)),
                            time,
                            ClockDependency.NONE,
                            consistency,
                            callback);
                })
                .thenApply(response -> {
                    RequestFailure failure = response.failure();
                    Outcome outcome = failure == null
                            ? Outcome.ACKNOWLEDGED
                            : failure.isOutcomeUnknown() ? Outcome.UNKNOWN : Outcome.REFUSED;
                    boolean mustNotBeStored = hasEarlyExpiry(atoms, clockErrorMicros[0]);
                    if (mustNotBeStored && outcome == Outcome.ACKNOWLEDGED) {
                        throw new AssertionError("an expiry time from a clock that is behind was acknowledged: "
                                + address + " had errorMicros=" + clockErrorMicros[0]);
                    }
                    record(new Operation.Write(key, span.get(), atoms, mustNotBeStored ? Outcome.REFUSED : outcome));
                    if (outcome == Outcome.ACKNOWLEDGED) {
                        requireBoundedClockError(clockErrorMicros[0]);
                    }
                    return outcome;
                });
    }

    /**
     * Reads all pages of the slices, with at most pageSize live rows each.
     *
     * @return the live atoms of all pages in the order of their arrival, or null if a page failed
     */
    public CompletableFuture<@Nullable List<Atom>> read(
            PartitionKey key, ConsistencyLevel consistency, List<RowSlice> slices, boolean isReversed, int pageSize) {
        return readPages(
                time -> new ReadCommand(key, slices, isReversed, pageSize, time.getSeconds()),
                consistency,
                new ArrayList<>());
    }

    public CompletableFuture<@Nullable List<Atom>> read(PartitionKey key, ConsistencyLevel consistency) {
        return read(key, consistency, List.of(RowSlice.ALL), false, Integer.MAX_VALUE);
    }

    private Supplier<Span> beginReadSpan(ConsistencyLevel consistency) {
        Supplier<Span> span = history.beginSpan(address, consistency);
        Supplier<@Nullable Rollback> rollback = cluster.getUnnoticedOldDisk().watchRead();
        return () -> span.get().withUnnoticedRollback(rollback.get());
    }

    private CompletableFuture<@Nullable List<Atom>> readPages(
            Function<RequestTime, ReadCommand> createCommand, ConsistencyLevel consistency, List<Atom> liveAtoms) {
        Supplier<Span> span = beginReadSpan(consistency);
        var sentCommand = new CompletableFuture<ReadCommand>();
        return this.<ReadResult>send(consistency, (time, callback) -> {
                    sentCommand.complete(createCommand.apply(time));
                    readWithin(INITIAL_RESERVED_BYTES, sentCommand.resultNow(), consistency, callback);
                })
                .thenCompose(response -> {
                    ReadResult result = response.result();
                    if (result == null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    ReadCommand command = sentCommand.resultNow();
                    liveAtoms.addAll(recordPage(command, span.get(), result));
                    byte[] boundary = result.boundary();
                    return boundary == null
                            ? CompletableFuture.completedFuture(liveAtoms)
                            : readPages(
                                    _ -> command.resumeAt(boundary, command.liveRowLimit()), consistency, liveAtoms);
                });
    }

    /** Sends the command again with the size that a replica reports, as the CQL layer does. */
    private void readWithin(
            int reservedBytes,
            ReadCommand command,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        service.read(command.withReservedBytes(reservedBytes), consistency, new RequestCallback<>() {
            @Override
            public void onSuccess(ReadResult result) {
                callback.onSuccess(result);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                if (failure instanceof RequestFailure.ExceedsReservation(int resultBytes)) {
                    readWithin(resultBytes, command, consistency, callback);
                } else {
                    callback.onFailure(failure);
                }
            }
        });
    }

    private List<Atom> recordPage(ReadCommand command, Span span, ReadResult result) {
        List<Atom> atoms = RowCodec.decodeLiveAtoms(result.rows(), command.nowSeconds());
        var coveredRows = new boolean[Cell.ROW_COUNT];
        for (int row = 0; row < Cell.ROW_COUNT; row++) {
            coveredRows[row] = isCovered(RowCodec.encodeRowKey(row), command, result.boundary());
        }
        record(new Operation.Read(
                command.key(),
                span,
                cell -> cell.row() == Cell.STATIC_ROW || coveredRows[cell.row()],
                command.nowSeconds(),
                atoms,
                true));
        long liveRowCount = atoms.stream()
                .mapToInt(Atom::firstRow)
                .filter(row -> row != Cell.STATIC_ROW)
                .distinct()
                .count();
        if (liveRowCount > command.liveRowLimit()) {
            throw new AssertionError("page exceeds its limit: " + liveRowCount + " rows for " + command);
        }
        requireBoundedClockError(command.nowSeconds() * 1_000_000 - cluster.getTrueWallMicros());
        return atoms;
    }

    private static boolean isCovered(byte[] rowKey, ReadCommand command, byte @Nullable [] boundary) {
        return (boundary == null || (Arrays.compareUnsigned(rowKey, boundary) >= 0) == command.isReversed())
                && command.slices().stream()
                        .anyMatch(slice -> Arrays.compareUnsigned(slice.start(), rowKey) <= 0
                                && Arrays.compareUnsigned(rowKey, slice.end()) < 0);
    }

    /**
     * Lists all partitions of a table. Records the listed rows as reads, and each of knownKeys that is missing as a
     * read that found nothing.
     *
     * @return the listed keys, or null if a page failed
     */
    public CompletableFuture<@Nullable List<PartitionKey>> listPartitions(
            int tableId, ConsistencyLevel consistency, int pageSize, List<PartitionKey> knownKeys) {
        Supplier<Span> span = beginReadSpan(consistency);
        return listPages(
                        time -> new RangeScanCommand(
                                tableId,
                                Long.MIN_VALUE,
                                Long.MAX_VALUE,
                                null,
                                pageSize,
                                pageSize,
                                time.getSeconds(),
                                0,
                                ReadCommand.UNLIMITED_BYTES),
                        consistency,
                        new ArrayList<>())
                .thenApply(keys -> {
                    if (keys != null) {
                        if (!keys.equals(keys.stream().distinct().sorted().toList())) {
                            throw new AssertionError("listing is not strictly ascending: " + keys);
                        }
                        Span wholeSpan = span.get();
                        knownKeys.stream()
                                .filter(key -> !keys.contains(key))
                                .forEach(key ->
                                        record(new Operation.Read(key, wholeSpan, _ -> true, 0, List.of(), false)));
                    }
                    return keys;
                });
    }

    private CompletableFuture<@Nullable List<PartitionKey>> listPages(
            Function<RequestTime, RangeScanCommand> createCommand,
            ConsistencyLevel consistency,
            List<PartitionKey> keys) {
        Supplier<Span> span = beginReadSpan(consistency);
        var sentCommand = new CompletableFuture<RangeScanCommand>();
        return this.<PartitionPage>send(consistency, (time, callback) -> {
                    sentCommand.complete(createCommand.apply(time));
                    RangeScanCommand command = sentCommand.resultNow();
                    // Half of the page sizes run in the background.
                    service.listPartitions(
                            command,
                            consistency,
                            command.rowLimit() % 2 == 0 ? new BackgroundCallback<>(callback) : callback);
                })
                .thenCompose(response -> {
                    PartitionPage page = response.result();
                    if (page == null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    for (ListedPartition partition : page.partitions()) {
                        keys.add(partition.key());
                        if (partition.result() != null) {
                            recordPage(
                                    sentCommand.resultNow().createRead(partition.key()),
                                    span.get(),
                                    partition.result());
                        }
                    }
                    RangeScanCommand next = page.next();
                    return next == null
                            ? CompletableFuture.completedFuture(keys)
                            : listPages(_ -> next, consistency, keys);
                });
    }

    /** Counts only the atoms that are sent: encoding omits one that another atom of the same row supersedes. */
    private boolean hasEarlyExpiry(List<Atom> atoms, long errorMicros) {
        return errorMicros < -MAX_EXPIRY_LAG_FACTOR * getMaxOffsetMicros()
                && RowCodec.decodeLiveAtoms(RowCodec.encodeAtoms(atoms), /* nowSeconds= */ 0).stream()
                        .anyMatch(atom -> atom.expirySeconds() != Atoms.NO_EXPIRY);
    }

    private long getMaxOffsetMicros() {
        return cluster.getLayout().settings().cluster().maxClockOffset().toNanos() / 1_000;
    }

    private void requireBoundedClockError(long errorMicros) {
        if (errorMicros > MAX_CLOCK_ERROR_FACTOR * getMaxOffsetMicros()) {
            throw new AssertionError(
                    "a wrong clock served a request: " + address + " was " + errorMicros + " µs ahead");
        }
    }

    private void record(Operation operation) {
        LOGGER.debug("{}: {}", operation.key(), operation);
        history.add(operation);
    }

    private <T> CompletableFuture<Response<T>> send(
            ConsistencyLevel consistency, BiConsumer<RequestTime, RequestCallback<T>> request) {
        var response = new CompletableFuture<Response<T>>();
        var callback = new RequestCallback<T>() {
            @Override
            public void onSuccess(T result) {
                complete(new Response<>(result, null));
            }

            @Override
            public void onFailure(RequestFailure failure) {
                LOGGER.debug("request at {} failed: {}", address, failure);
                if (isConnected
                        && consistency == ConsistencyLevel.QUORUM
                        && !(failure instanceof RequestFailure.Invalid)) {
                    history.recordQuorumError();
                }
                complete(new Response<>(null, failure));
            }

            private void complete(Response<T> value) {
                if (!pendingCallbacks.remove(this)) {
                    throw new AssertionError("a request was answered twice at " + address);
                }
                cluster.getSimulation().schedule(0, () -> response.complete(value));
            }
        };
        pendingCallbacks.add(callback);
        if (isConnected) {
            loop.execute(() -> {
                RequestTime time = timeService.readRequestTime();
                if (time == null) {
                    callback.onFailure(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
                } else {
                    request.accept(time, callback);
                }
            });
        } else {
            callback.onFailure(DISCONNECTED);
        }
        return response;
    }
}
