package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.StatementOrder;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.HeapSurvey;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import dev.tutti.core.runtime.Cancellable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs single-decree Paxos, one round at a time, until this node's changes are decided or time out. There is no
 * leader; competing proposers back off at random. Confined to the control loop.
 */
public final class Proposer {
    private static final double MIN_BACKOFF_INTERVALS = 0.02;
    private static final double MAX_BACKOFF_INTERVALS = 0.5;

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final EpochBroadcaster broadcaster;
    private final HeapSurvey heapSurvey;
    private final ProposalQueue queue;

    private @Nullable Cancellable expiryTimer;
    private CompletableFuture<Void> latestAppend = CompletableFuture.completedFuture(null);
    private boolean isRunning;
    private boolean hasSurveyedHeaps;
    private long highestRound;
    private long lastIntentEpoch;
    private long deferralEndNanos;
    private double backoffIntervals = MIN_BACKOFF_INTERVALS;

    public Proposer(MemberContext context, EpochFetcher fetcher, EpochBroadcaster broadcaster) {
        this.context = context;
        this.fetcher = fetcher;
        this.broadcaster = broadcaster;
        heapSurvey = new HeapSurvey(context);
        queue = new ProposalQueue(context, heapSurvey);
    }

    /** Returns published metadata that contains the change, or fails with {@link ChangeFailedException}. */
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change) {
        return propose(change, _ -> {});
    }

    /**
     * @param precondition sees the epoch that the change would directly follow; throws {@link ChangeFailedException}
     */
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change, Consumer<ClusterMetadata> precondition) {
        return propose(change, null, precondition);
    }

    /** @param order unless null, is checked against the changes that precede this one, and recorded in the same entry */
    public CompletableFuture<ClusterMetadata> propose(
            MetadataChange change, @Nullable StatementOrder order, Consumer<ClusterMetadata> precondition) {
        CompletableFuture<ClusterMetadata> result = queue.add(change, order, precondition);
        if (!isRunning) {
            isRunning = true;
            context.loop().execute(this::startRound);
        }
        maybeScheduleExpiry();
        return result;
    }

    /** Has its own timer, because a round can wait for a full disk indefinitely. */
    private void maybeScheduleExpiry() {
        if (expiryTimer == null && !queue.isEmpty()) {
            expiryTimer = context.loop().schedule(context.intervalNanos(), () -> {
                queue.expire(false, describeObstacle());
                expiryTimer = null;
                maybeScheduleExpiry();
            });
        }
    }

    private String describeObstacle() {
        ClusterMetadata metadata = context.getMetadata();
        if (context.log().getHeadEpoch() > metadata.getEpoch()) {
            return "this node has not stored epoch=" + context.log().getHeadEpoch()
                    + ", as when its disk is full or hangs; use another node";
        }
        if (hasLiveMajority(metadata) && !context.time().isClockTrusted()) {
            return "this node's clock is not confirmed by its peers";
        }
        return "no majority of the metadata acceptors "
                + metadata.getAcceptorIds().stream()
                        .map(id -> metadata.requireNode(id).address() + (context.isAlive(id) ? "" : " (down)"))
                        .toList()
                + " voted. A rebooted acceptor waits for the others: start them, or run"
                + " tutti trust-disk --all --not-restored if no disk is an old copy; if they are lost for good, see"
                + " tutti recover-metadata";
    }

    /** Returns whether this node sees a majority of the acceptors of metadata alive. */
    public boolean hasLiveMajority(ClusterMetadata metadata) {
        return metadata.getAcceptorIds().stream().filter(context::isAlive).count()
                >= PaxosProtocol.getMajority(metadata);
    }

    private void startRound() {
        ClusterMetadata base = context.getMetadata();
        queue.resolveOffer(base);
        if (!hasLiveMajority(base)) {
            queue.expire(true, describeObstacle());
        }
        if (queue.isEmpty()) {
            isRunning = false;
            hasSurveyedHeaps = false;
            return;
        }
        if (defersToIntentOwner(base)) {
            context.loop().schedule(context.toNanos(MIN_BACKOFF_INTERVALS), this::startRound);
            return;
        }
        var ballot = new Ballot(++highestRound, context.loop().getRandom().nextLong());
        context.loop()
                .requireSuccess(Phase.run(context, base, ballot, null, queue.getLostNodeIds(base))
                        .thenCompose(prepared -> prepared.isGranted()
                                ? runAcceptPhase(base, ballot, prepared.vote().entry())
                                : recoverFromRefusal(base, prepared))
                        .thenCompose(_ -> context.log().waitUntilPublished())
                        .thenRun(this::startRound));
    }

    /** Writes wait for the end of an intent, so in each epoch with one, other changes are proposed only after a delay. */
    private boolean defersToIntentOwner(ClusterMetadata base) {
        if (base.getIntents().isEmpty()) {
            return false;
        }
        if (base.getEpoch() > lastIntentEpoch) {
            lastIntentEpoch = base.getEpoch();
            deferralEndNanos = context.getNowNanos() + context.toNanos(PaxosProtocol.PHASE_TIMEOUT_INTERVALS);
            // The last epoch's winner has reset its backoff, and would otherwise win every later one.
            backoffIntervals = MIN_BACKOFF_INTERVALS;
        }
        return !queue.hasIntentEnd(base) && context.getNowNanos() - deferralEndNanos < 0;
    }

    private CompletableFuture<Void> runAcceptPhase(ClusterMetadata base, Ballot ballot, @Nullable LogEntry accepted) {
        if (accepted == null) {
            if (!hasSurveyedHeaps && queue.dependsOnHeap(base)) {
                hasSurveyedHeaps = true;
                return heapSurvey.queryMembers().thenApply(_ -> null);
            }
            hasSurveyedHeaps = false;
        }
        long wallMicros = context.loop().getClock().getWallMicros();
        // An entry that some acceptor has accepted may be decided already, so it takes precedence.
        LogEntry entry = accepted != null
                ? accepted
                : queue.offerEntry(
                        base,
                        context.liveness().getDownNodeIds(),
                        context.time().isWallTimeTrusted(wallMicros),
                        wallMicros,
                        context.time().getClusterClock().getMicros());
        if (entry == null) {
            return queue.isEmpty() ? CompletableFuture.completedFuture(null) : backOff();
        }
        return Phase.run(context, base, ballot, entry, List.of())
                .thenCompose(result -> result.isGranted() ? learnDecision(entry) : recoverFromRefusal(base, result));
    }

    private CompletableFuture<Void> learnDecision(LogEntry entry) {
        backoffIntervals = MIN_BACKOFF_INTERVALS;
        latestAppend = context.log().append(entry);
        return waitUntilDecisionsPublished()
                .thenRun(() -> context.loop().requireSuccess(broadcaster.broadcast(entry.epoch())));
    }

    /** Completes once this node has published every epoch that it knows to be decided. */
    public CompletableFuture<Void> waitUntilDecisionsPublished() {
        return latestAppend.thenCompose(_ -> context.log().waitUntilPublished());
    }

    private CompletableFuture<Void> recoverFromRefusal(ClusterMetadata base, Phase.Result result) {
        highestRound = Math.max(highestRound, result.vote().promised().round());
        VoteResponse later = result.laterResponse();
        if (later == null) {
            return backOff();
        }
        return fetcher.fetchEpoch(
                        later.headEpoch(),
                        context.getControlEndpoint(base, later.acceptorId()).address())
                .<Void>thenApply(_ -> null)
                .exceptionallyCompose(_ -> backOff());
    }

    private CompletableFuture<Void> backOff() {
        double delayIntervals = context.loop().getRandom().nextDouble(backoffIntervals / 2, backoffIntervals);
        backoffIntervals = Math.min(MAX_BACKOFF_INTERVALS, 2 * backoffIntervals);
        return context.loop().delay(context.toNanos(delayIntervals));
    }
}
