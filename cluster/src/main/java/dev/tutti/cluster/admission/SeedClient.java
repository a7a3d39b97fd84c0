package dev.tutti.cluster.admission;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionRequest;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionResponse;
import dev.tutti.cluster.admission.AdmissionProtocol.Verdict;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.gossip.ForeignProbes;
import dev.tutti.cluster.paxos.EpochEvidence;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the first metadata of a node that has none: asks the seeds in turn, until one admits or refuses it, or until
 * it founds the cluster. A node does not report itself as empty during a pass that may end in a founding, so at most
 * one of two such passes succeeds. Confined to the control loop, but for the public methods.
 */
public final class SeedClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedClient.class);
    private static final double MIN_RETRY_INTERVALS = 0.1;
    private static final double MAX_RETRY_INTERVALS = 2;
    private static final double RETRY_GROWTH = 1.3;
    private static final double SILENCE_TIMEOUT_INTERVALS = 300;

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterSettings settings;
    private final AdmissionRequest request;
    private final EpochEvidence evidence;
    private final List<String> otherSeeds;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final Map<String, String> loggedReasons = new HashMap<>();
    private final ClusterFounder founder;

    /** The operators' requests that the next pass answers. */
    private @Nullable CompletableFuture<Boolean> foundingRequest;

    private @Nullable Cancellable retryTimer;
    private boolean isFounding;
    private volatile String waitDescription = "the node is asking its seeds for the cluster's metadata";
    private double retryIntervals = MIN_RETRY_INTERVALS;
    private long lastAnswerNanos;

    SeedClient(
            EventLoop loop,
            Rpc rpc,
            ClusterSettings settings,
            Candidate candidate,
            @Nullable UUID formerClusterId,
            EpochEvidence evidence,
            List<String> formerMemberAddresses) {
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
        founder = new ClusterFounder(loop, rpc, settings, candidate, formerMemberAddresses);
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
        ForeignProbes.register(rpc, settings.clusterName(), founder::recordProbe);
        AdmissionProtocol.registerAdmission(rpc, (_, _) -> CompletableFuture.completedFuture(describeOwnState()));
        rpc.register(
                AdmissionProtocol.CONFIRM_DISK, (_, diskId) -> CompletableFuture.completedFuture(isWaitingAs(diskId)));
        rpc.register(
                EpochEvidence.GET_LATEST_EPOCH,
                (_, diskId) -> CompletableFuture.completedFuture(isWaitingAs(diskId) ? evidence.getLatestEpoch() : 0L));
        startPass();
        return result;
    }

    /**
     * Founds a cluster if this node and all its seeds are empty. Completes with whether the node now has metadata; if
     * not, {@link #findWaitCause} says why, and the request has no later effect. Fails with {@link MembershipException}
     * if repeating it cannot help.
     */
    public CompletableFuture<Boolean> requestFounding() {
        return Futures.callOn(loop, () -> {
            if (foundingRequest == null) {
                foundingRequest = new CompletableFuture<>();
            }
            CompletableFuture<Boolean> outcome =
                    foundingRequest.applyToEither(result.thenApply(_ -> true), Function.identity());
            if (retryTimer != null) {
                retryTimer.cancel();
                startPass();
            }
            return outcome;
        });
    }

    /** Returns why the node has no metadata, with the remedy; empty once the wait has ended. */
    public Optional<String> findWaitCause() {
        return result.isDone() ? Optional.empty() : Optional.of(waitDescription);
    }

    private AdmissionResponse describeOwnState() {
        return isNewNode() && !isFounding && !result.isDone()
                ? AdmissionResponse.ofEmptySeed(loop.getClock().getWallMicros(), founder.getSeeds())
                : AdmissionResponse.of(Verdict.RETRY, "it is not a member yet");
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
                .map(snapshot -> AdmissionResponse.ofAdmission(snapshot))
                .orElseGet(
                        () -> AdmissionResponse.of(
                                Verdict.RETRY,
                                "this node is the only metadata acceptor of its epoch, and may have decided a later one; start"
                                        + " all other members, and if this persists, run `tutti recover-metadata --accept-data-loss` on that seed"));
    }

    private boolean isNewNode() {
        return request.replacedAddress() == null && request.formerClusterId() == null;
    }

    private void startPass() {
        retryTimer = null;
        CompletableFuture<Boolean> passRequest = foundingRequest;
        foundingRequest = null;
        isFounding = isNewNode() && (passRequest != null || founder.isAutomatic());
        loop.requireSuccess(askSeeds(0, null)
                .thenCompose(obstacle -> obstacle.isEmpty() && isNewNode() && !result.isDone()
                        ? founder.callFormerMembers().thenApply(_ -> obstacle)
                        : CompletableFuture.completedFuture(obstacle))
                .thenAccept(obstacle -> endPass(obstacle, passRequest)));
    }

    /** Completes with the reason of a seed that is not empty, or with empty if all are. */
    private CompletableFuture<Optional<String>> askSeeds(int seedIndex, @Nullable String obstacle) {
        if (seedIndex == otherSeeds.size() || result.isDone()) {
            return CompletableFuture.completedFuture(Optional.ofNullable(obstacle));
        }
        String seed = otherSeeds.get(seedIndex);
        long timeoutNanos = settings.toNanos(AdmissionProtocol.ADMISSION_TIMEOUT_INTERVALS);

        return rpc.call(Endpoint.ofControl(seed), AdmissionProtocol.ADMIT, request, timeoutNanos)
                .thenApply(response -> {
                    lastAnswerNanos = loop.getClock().getMonotonicNanos();
                    return checkSnapshot(response);
                })
                .exceptionally(failure -> AdmissionResponse.of(
                        Verdict.RETRY, Futures.unwrap(failure).getMessage() + describeRemedy()))
                .thenCompose(response -> {
                    String reason = "waiting for seed " + seed + ": " + response.reason();
                    if (response.snapshot() != null) {
                        result.complete(response.snapshot());
                    } else if (response.verdict() == Verdict.REFUSED) {
                        result.completeExceptionally(
                                new MembershipException("seed " + seed + " refused this node: " + response.reason()));
                    } else if (response.verdict() == Verdict.EMPTY) {
                        founder.recordEmptySeed(seed, response);
                    } else if (!reason.equals(loggedReasons.put(seed, reason))) {
                        LOGGER.info("{}", reason);
                    }
                    return askSeeds(seedIndex + 1, response.verdict() == Verdict.EMPTY ? obstacle : reason);
                });
    }

    /** Returns the end of the message about a seed that has not answered. */
    private String describeRemedy() {

        return isNewNode() ? "; for a new cluster, start all seeds and run `tutti found`" : "";
    }

    private void endPass(Optional<String> obstacle, @Nullable CompletableFuture<Boolean> passRequest) {
        if (result.isDone()) {
            return;
        }
        Optional<String> refusal = obstacle.isPresent() ? Optional.empty() : findFoundingRefusal();
        if (isFounding && obstacle.isEmpty() && refusal.isEmpty() && founder.hasWaitedForProbes()) {
            result.complete(founder.foundCluster());
            return;
        }
        isFounding = false;
        String description = obstacle.orElseGet(this::describeEmptySeeds);
        if (obstacle.isEmpty() && !description.equals(loggedReasons.put("", description))) {
            LOGGER.warn("{}", description);
        }
        waitDescription = description;
        if (hasTimedOut()) {
            result.completeExceptionally(new MembershipException("none of the seeds " + settings.seeds()
                    + " has answered for "
                    + TimeUnit.NANOSECONDS.toSeconds(settings.toNanos(SILENCE_TIMEOUT_INTERVALS))
                    + " s; start one of them, or name current members in --seeds"));
            return;
        }
        double delayIntervals = retryIntervals * loop.getRandom().nextDouble(0.5, 1);
        retryTimer = loop.schedule(foundingRequest == null ? settings.toNanos(delayIntervals) : 0, this::startPass);
        retryIntervals = Math.min(MAX_RETRY_INTERVALS, retryIntervals * RETRY_GROWTH);
        if (passRequest != null) {
            refusal.ifPresentOrElse(
                    reason -> passRequest.completeExceptionally(new MembershipException(reason)),
                    () -> passRequest.complete(false));
        }
    }

    private Optional<String> findFoundingRefusal() {
        return findExistingCluster().or(() -> founder.isAutomatic() ? Optional.empty() : founder.findSeedMismatch());
    }

    private Optional<String> findExistingCluster() {
        return isNewNode()
                ? founder.findExistingCluster()
                : Optional.of("this node continues a member of an existing cluster, but its other seeds are empty;"
                        + " name a current member in --seeds");
    }

    private String describeEmptySeeds() {
        return findExistingCluster()
                .or(founder::findUnresponsiveMember)
                .orElse("this node and its seeds " + founder.getSeeds() + " are empty. For a new cluster, run"
                        + " `tutti found --host " + founder.getSeeds().getFirst() + "` once. If the cluster exists,"
                        + " name a member in --seeds instead");
    }

    /** The seeds of a new cluster may be started at any intervals. Those of any other node may have left for good. */
    private boolean hasTimedOut() {
        boolean isNewSeed =
                isNewNode() && settings.seeds().contains(request.candidate().address());
        return !isNewSeed
                && loop.getClock().getMonotonicNanos() - lastAnswerNanos >= settings.toNanos(SILENCE_TIMEOUT_INTERVALS);
    }
}
