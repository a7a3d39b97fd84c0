package dev.tutti.cluster.admission;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionRequest;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionResponse;
import dev.tutti.cluster.admission.AdmissionProtocol.Verdict;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.paxos.EpochEvidence;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the first metadata of a node that has none: asks the seeds in turn, until one admits or refuses it, or until
 * it may found the cluster. Confined to the control loop.
 */
final class SeedClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedClient.class);
    private static final double MIN_RETRY_INTERVALS = 0.1;
    private static final double MAX_RETRY_INTERVALS = 2;
    private static final double RETRY_GROWTH = 1.3;
    private static final double SILENCE_TIMEOUT_INTERVALS = 300;

    private record ClockReading(long wallMicros, long receiptNanos) {}

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterSettings settings;
    private final AdmissionRequest request;
    private final EpochEvidence evidence;
    private final List<String> otherSeeds;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final Map<String, String> loggedReasons = new HashMap<>();
    private final Map<String, ClockReading> clockReadingsBySeed = new HashMap<>();
    private double retryIntervals = MIN_RETRY_INTERVALS;
    private long lastAnswerNanos;

    SeedClient(
            EventLoop loop,
            Rpc rpc,
            ClusterSettings settings,
            Candidate candidate,
            @Nullable UUID formerClusterId,
            EpochEvidence evidence) {
        this.loop = loop;
        this.rpc = rpc;
        this.settings = settings;
        this.evidence = evidence;
        request = new AdmissionRequest(
                settings.clusterName(),
                settings.dataCenter(),
                candidate,
                settings.replacedAddress(),
                formerClusterId,
                settings.confirmations().acceptsDataLoss());
        otherSeeds = new ArrayList<>(settings.seeds());
        otherSeeds.removeIf(candidate.address()::equals);
        Collections.shuffle(otherSeeds, loop.getRandom());
        lastAnswerNanos = loop.getClock().getMonotonicNanos();
    }

    /** Returns an encoded snapshot, or fails with {@link MembershipException}. Only a new seed waits for the others indefinitely. */
    CompletableFuture<byte[]> obtainSnapshot() {
        if (otherSeeds.isEmpty() && !isNewNode()) {
            return CompletableFuture.failedFuture(new MembershipException(
                    "the node has no metadata and must get it from a member; name another node in --seeds"));
        }
        String replacedAddress = request.replacedAddress();
        if (replacedAddress != null
                && request.formerClusterId() == null
                && !replacedAddress.equals(request.candidate().address())
                && !settings.confirmations().isNodeStopped()) {
            return CompletableFuture.failedFuture(
                    new MembershipException(OperatorConfirmations.describeMissingStopConfirmation(replacedAddress)));
        }
        Verdict ownVerdict = isNewNode() ? Verdict.EMPTY : Verdict.RETRY;
        rpc.register(
                AdmissionProtocol.ADMIT,
                (_, _) -> CompletableFuture.completedFuture(new AdmissionResponse(
                        ownVerdict,
                        "it is not a member yet",
                        null,
                        loop.getClock().getWallMicros())));
        rpc.register(
                AdmissionProtocol.CONFIRM_DISK, (_, diskId) -> CompletableFuture.completedFuture(isWaitingAs(diskId)));
        rpc.register(
                EpochEvidence.GET_LATEST_EPOCH,
                (_, diskId) -> CompletableFuture.completedFuture(isWaitingAs(diskId) ? evidence.getLatestEpoch() : 0L));
        askSeed(0, true);
        return result;
    }

    private boolean isWaitingAs(long diskId) {
        return !result.isDone() && diskId == request.candidate().diskId();
    }

    /** Turns the admission of a disk that has lost its metadata into RETRY if the snapshot may be stale. */
    private AdmissionResponse checkSnapshot(AdmissionResponse response) {
        if (response.snapshot() == null || request.formerClusterId() == null) {
            return response;
        }
        return evidence.recoverSnapshot(response.snapshot(), request.candidate().diskId())
                .map(snapshot -> new AdmissionResponse(Verdict.ADMITTED, "", snapshot, 0))
                .orElseGet(
                        () -> AdmissionResponse.of(
                                Verdict.RETRY,
                                "this node is the only metadata acceptor of its epoch, and may have decided a later one; start"
                                        + " all other members, and if this persists, run `tutti recover-metadata` on that seed"));
    }

    private boolean isNewNode() {
        return request.replacedAddress() == null && request.formerClusterId() == null;
    }

    private void askSeed(int seedIndex, boolean areAllEmpty) {
        if (seedIndex == otherSeeds.size()) {
            endPass(areAllEmpty);
            return;
        }
        String seed = otherSeeds.get(seedIndex);
        long timeoutNanos = toNanos(AdmissionProtocol.ADMISSION_TIMEOUT_INTERVALS);
        loop.requireSuccess(rpc.call(Endpoint.ofControl(seed), AdmissionProtocol.ADMIT, request, timeoutNanos)
                .thenApply(response -> {
                    lastAnswerNanos = loop.getClock().getMonotonicNanos();
                    return checkSnapshot(response);
                })
                .exceptionally(failure -> AdmissionResponse.of(
                        Verdict.RETRY, String.valueOf(Futures.unwrap(failure).getMessage())))
                .thenAccept(response -> {
                    if (response.snapshot() != null) {
                        result.complete(response.snapshot());
                    } else if (response.verdict() == Verdict.REFUSED) {
                        result.completeExceptionally(
                                new MembershipException("seed " + seed + " refused this node: " + response.reason()));
                    } else {
                        if (!response.reason().equals(loggedReasons.put(seed, response.reason()))) {
                            LOGGER.info("waiting for seed {}: {}", seed, response.reason());
                        }
                        if (response.wallMicros() != 0) {
                            long nowNanos = loop.getClock().getMonotonicNanos();
                            clockReadingsBySeed.put(seed, new ClockReading(response.wallMicros(), nowNanos));
                        }
                        askSeed(seedIndex + 1, areAllEmpty && response.verdict() == Verdict.EMPTY);
                    }
                }));
    }

    private void endPass(boolean areAllEmpty) {
        boolean isFirstSeed = settings.seeds().isEmpty()
                || settings.seeds().getFirst().equals(request.candidate().address());
        if (areAllEmpty && isFirstSeed && isNewNode()) {
            result.complete(foundCluster());
        } else if (hasTimedOut()) {
            result.completeExceptionally(new MembershipException("none of the seeds " + settings.seeds()
                    + " has answered for " + TimeUnit.NANOSECONDS.toSeconds(toNanos(SILENCE_TIMEOUT_INTERVALS))
                    + " s; start one of them, or name current members in --seeds"));
        } else {
            loop.schedule(toNanos(retryIntervals * loop.getRandom().nextDouble(0.5, 1)), () -> askSeed(0, true));
            retryIntervals = Math.min(MAX_RETRY_INTERVALS, retryIntervals * RETRY_GROWTH);
        }
    }

    /** The seeds of a new cluster may be started at any intervals. Those of any other node may have left for good. */
    private boolean hasTimedOut() {
        boolean isNewSeed =
                isNewNode() && settings.seeds().contains(request.candidate().address());
        return !isNewSeed
                && loop.getClock().getMonotonicNanos() - lastAnswerNanos >= toNanos(SILENCE_TIMEOUT_INTERVALS);
    }

    private byte[] foundCluster() {
        var identity = new ClusterIdentity(
                new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()),
                settings.clusterName(),
                settings.dataCenter(),
                settings.rangeCount(),
                settings.minGraceSeconds(),
                computeMajorityWallMicros());
        return Cbor.encode(MetadataEditor.found(identity, request.candidate()).getCheckpoint());
    }

    /** Returns the latest time that more than half of the seeds have reached. The cluster clock starts from it. */
    private long computeMajorityWallMicros() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        long[] sorted = LongStream.concat(
                        LongStream.of(loop.getClock().getWallMicros()),
                        clockReadingsBySeed.values().stream()
                                .mapToLong(reading -> reading.wallMicros()
                                        + TimeUnit.NANOSECONDS.toMicros(nowNanos - reading.receiptNanos())))
                .sorted()
                .toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private long toNanos(double intervalCount) {
        return (long) (intervalCount * settings.probeInterval().toNanos());
    }
}
