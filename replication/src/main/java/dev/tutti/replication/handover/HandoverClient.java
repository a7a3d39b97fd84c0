package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.replication.handover.HandoverProtocol.Request;
import dev.tutti.replication.handover.HandoverProtocol.Response;
import dev.tutti.replication.snapshot.BulkWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends partitions to one member at a time, and turns to the next after any failure. Confined to the loop of its RPC. */
final class HandoverClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandoverClient.class);

    private static final int PROGRESS_TIMEOUT_INTERVALS = 300;

    /** The refused timestamp rises with time, so each further cut of a partition keeps twice the distance from it. */
    private static final long FIRST_CUT_MARGIN_MICROS = 10_000;

    private static final int MAX_CUT_COUNT = 16;

    /** @param cutCount how often backdated writes have been left out of rows */
    private record PendingPartition(UnrepairedRows rows, int cutCount) {
        @Nullable
        PendingPartition selectNewerWrites(Response response) {
            Long refusedTimestamp =
                    response.refusedTimestamps().get(rows.getKey().tableId());
            UnrepairedRows newerRows = refusedTimestamp == null || cutCount == MAX_CUT_COUNT
                    ? null
                    : rows.selectNewerWrites(refusedTimestamp + (FIRST_CUT_MARGIN_MICROS << cutCount));
            return newerRows == null ? null : new PendingPartition(newerRows, cutCount + 1);
        }

        /** Returns whether the watermark could stand for the refused timestamps, once all tombstones are applied. */
        boolean needsFullScan(Response response) {
            return !rows.hasAppliedAllTombstones()
                    && rows.partition().isDivisible()
                    && rows.partition().watermark()
                            > response.refusedTimestamps()
                                    .getOrDefault(rows.getKey().tableId(), Long.MAX_VALUE);
        }
    }

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterMetadata metadata;
    private final long diskId;
    private final long intervalNanos;
    private final long callTimeoutNanos;
    private final List<String> addresses;

    private String lastFailure = "no other member or seed is known";

    /** Sends to the other members and the seeds. */
    HandoverClient(EventLoop loop, Rpc rpc, ClusterMetadata metadata, long diskId, NodeSettings settings) {
        this(
                loop,
                rpc,
                metadata,
                diskId,
                settings,
                Stream.concat(metadata.getNodes().stream().map(NodeInfo::address), settings.cluster().seeds().stream())
                        .distinct()
                        .filter(address ->
                                !address.equals(rpc.getLocalEndpoint().address()))
                        .toList());
    }

    HandoverClient(
            EventLoop loop,
            Rpc rpc,
            ClusterMetadata metadata,
            long diskId,
            NodeSettings settings,
            List<String> receiverAddresses) {
        this.loop = loop;
        this.rpc = rpc;
        this.metadata = metadata;
        this.diskId = diskId;
        intervalNanos = settings.cluster().probeInterval().toNanos();
        callTimeoutNanos =
                BulkWriter.computeTimeoutNanos(settings.request().timeout().toNanos());
        addresses = new ArrayList<>(receiverAddresses);
        Collections.shuffle(addresses, loop.getRandom());
    }

    /**
     * Gives listener one outcome per partition. It repeats those that have failed while their number falls, and fails if no
     * member answers within the progress timeout. Of a backdated partition, it sends the newer writes.
     *
     * @return the partitions without an outcome, which must be read again with all their tombstones
     */
    CompletableFuture<List<UnrepairedPartition>> sendPartitions(
            List<UnrepairedRows> partitions, BiConsumer<PartitionKey, Outcome> listener) {
        return sendPartitions(partitions, null, listener, _ -> {});
    }

    /**
     * Like {@link #sendPartitions(List, BiConsumer)}, for one slice of a partition.
     *
     * @param recipientIds see {@link Request}
     * @param responseListener gets each response before listener gets its outcomes
     */
    CompletableFuture<List<UnrepairedPartition>> sendPartitions(
            List<UnrepairedRows> partitions,
            @Nullable List<Integer> recipientIds,
            BiConsumer<PartitionKey, Outcome> listener,
            Consumer<Response> responseListener) {
        var pending = new ArrayList<PendingPartition>();
        partitions.forEach(partition -> pending.add(new PendingPartition(partition, 0)));
        var deferred = new ArrayList<UnrepairedPartition>();
        long startNanos = getNowNanos();
        return Futures.repeatWhile(
                        loop,
                        () -> pending.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : callMember(createRequest(pending, recipientIds))
                                        .thenApply(response -> {
                                            responseListener.accept(response);
                                            return removeCompleted(pending, deferred, response, listener);
                                        })
                                        .exceptionallyCompose(_ -> delayRetry(startNanos)))
                .thenApply(_ -> deferred);
    }

    private Request createRequest(List<PendingPartition> pending, @Nullable List<Integer> recipientIds) {
        var watermarks = new TreeMap<Integer, Long>();
        for (int index = 0; index < pending.size(); index++) {
            UnrepairedRows rows = pending.get(index).rows();
            if (rows.hasAppliedAllTombstones()) {
                watermarks.put(index, rows.partition().watermark());
            }
        }
        return new Request(
                metadata.getIdentity().id(),
                metadata.getEpoch(),
                pending.stream()
                        .map(partition -> partition.rows().createMutation())
                        .toList(),
                diskId,
                watermarks,
                recipientIds);
    }

    /** Returns whether a partition remains pending. */
    private static boolean removeCompleted(
            List<PendingPartition> pending,
            List<UnrepairedPartition> deferred,
            Response response,
            BiConsumer<PartitionKey, Outcome> listener) {
        boolean hasProgress = response.outcomes().stream().anyMatch(outcome -> outcome != Outcome.FAILED);
        List<PendingPartition> sent = List.copyOf(pending);
        pending.clear();
        for (int index = 0; index < sent.size(); index++) {
            PendingPartition partition = sent.get(index);
            Outcome outcome = response.outcomes().get(index);
            if (outcome == Outcome.BACKDATED && partition.needsFullScan(response)) {
                deferred.add(partition.rows().partition());
                continue;
            }
            PendingPartition next = switch (outcome) {
                case FAILED -> hasProgress ? partition : null;
                case BACKDATED -> partition.selectNewerWrites(response);
                default -> null;
            };
            if (next != null) {
                pending.add(next);
            } else {
                boolean isPartial = outcome == Outcome.WRITTEN && partition.cutCount() > 0;
                listener.accept(partition.rows().getKey(), isPartial ? Outcome.BACKDATED : outcome);
            }
        }
        return !pending.isEmpty();
    }

    /** Completes with true after a delay, or fails with the last failure if nothing has progressed since progressNanos. */
    CompletableFuture<Boolean> delayRetry(long progressNanos) {
        return getNowNanos() - progressNanos >= PROGRESS_TIMEOUT_INTERVALS * intervalNanos
                ? CompletableFuture.failedFuture(new IllegalStateException(lastFailure))
                : loop.delay(intervalNanos).thenApply(_ -> true);
    }

    void recordFailure(String message) {
        if (!message.equals(lastFailure)) {
            LOGGER.warn("The handover will retry: {}", message);
        }
        lastFailure = message;
        Collections.rotate(addresses, 1);
    }

    ClusterMetadata getMetadata() {
        return metadata;
    }

    long getDiskId() {
        return diskId;
    }

    long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }

    private CompletableFuture<Response> callMember(Request request) {
        if (addresses.isEmpty()) {
            return CompletableFuture.failedFuture(new IllegalStateException(lastFailure));
        }
        return rpc.call(Endpoint.ofControl(addresses.getFirst()), HandoverProtocol.WRITE, request, callTimeoutNanos)
                .whenComplete((response, failure) -> {
                    if (failure != null) {
                        recordFailure(String.valueOf(Futures.unwrap(failure).getMessage()));
                    } else if (!response.failureMessage().isEmpty()) {
                        recordFailure(response.failureMessage());
                    }
                });
    }
}
