package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.data.Mutation;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends partitions to one member at a time, and turns to the next after any failure. Confined to the control loop. */
final class HandoverClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandoverClient.class);

    private static final int PROGRESS_TIMEOUT_INTERVALS = 300;

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterMetadata metadata;
    private final long intervalNanos;
    private final long callTimeoutNanos;
    private final List<String> addresses;

    private String lastFailure = "no other member or seed is known";

    HandoverClient(EventLoop loop, Rpc rpc, ClusterMetadata metadata, NodeSettings settings) {
        this.loop = loop;
        this.rpc = rpc;
        this.metadata = metadata;
        intervalNanos = settings.cluster().probeInterval().toNanos();
        callTimeoutNanos =
                BulkWriter.computeTimeoutNanos(settings.request().timeout().toNanos());
        addresses = Stream.concat(
                        metadata.getNodes().stream().map(NodeInfo::address), settings.cluster().seeds().stream())
                .distinct()
                .filter(address -> !address.equals(rpc.getLocalEndpoint().address()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(addresses, loop.getRandom());
    }

    /**
     * Gives listener one outcome per partition. It repeats those that have failed while their number falls, and fails if no
     * member answers within the progress timeout.
     */
    CompletableFuture<Void> sendPartitions(List<Mutation> partitions, BiConsumer<PartitionKey, Outcome> listener) {
        var pending = new ArrayList<>(partitions);
        long startNanos = getNowNanos();
        return Futures.repeatWhile(
                loop,
                () -> pending.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : callMember(new Request(metadata.getIdentity().id(), metadata.getEpoch(), pending))
                                .thenApply(response -> removeCompleted(pending, response.outcomes(), listener))
                                .exceptionallyCompose(_ -> delayRetry(startNanos)));
    }

    /** Returns whether a partition remains pending. */
    private static boolean removeCompleted(
            List<Mutation> pending, List<Outcome> outcomes, BiConsumer<PartitionKey, Outcome> listener) {
        boolean hasProgress = outcomes.stream().anyMatch(outcome -> outcome != Outcome.FAILED);
        List<Mutation> sent = List.copyOf(pending);
        pending.clear();
        for (int index = 0; index < sent.size(); index++) {
            if (hasProgress && outcomes.get(index) == Outcome.FAILED) {
                pending.add(sent.get(index));
            } else {
                listener.accept(sent.get(index).key(), outcomes.get(index));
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
