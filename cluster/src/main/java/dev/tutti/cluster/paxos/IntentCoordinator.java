package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.IntentChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.gossip.Gossiper;
import dev.tutti.cluster.log.EpochApplicationWaiter;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides a change that invalidates writes in two epochs: its {@link ChangeIntent}, and once the members have that, the
 * change with the intent's end. Acceptors end an intent whose owner has failed. That proposal either completes the
 * owner's accepted entry or takes its epoch, so the change cannot take effect afterwards. Confined to the control loop.
 */
public final class IntentCoordinator {
    private static final double OWNER_CHECK_INTERVALS = 0.25;
    private static final double OWNER_TIMEOUT_INTERVALS = 2;

    /** Exceeds the time in which the acceptors end the intent of an unresponsive owner. */
    private static final double MAX_WAIT_INTERVALS = 3;

    /** Below the shortest default timeout of a driver, 2 s, after which the client may go on to write. */
    static final double MAX_DELAY_INTERVALS = 1.9;

    private static final String LATE_WRITE_CAUSE =
            "it was delayed for so long that its client may have timed out, and it"
                    + " could delete later writes; repeat the statement, and if this recurs, stop the writes first";
    private static final String DUPLICATE_CAUSE =
            "another statement has just made the same change, and this one could delete later writes";
    private static final String CANCELLATION_CAUSE =
            "a metadata acceptor cancelled it because a request to this node timed out";

    record OwnerRequest(UUID clusterId, long intentId) implements MemberContext.Request {}

    record OwnerResponse(boolean isActive) {}

    private record Waiter(List<ChangeIntent> intents, CompletableFuture<Boolean> result) {}

    private static final RpcMethod<OwnerRequest, OwnerResponse> CHECK_OWNER =
            new RpcMethod<>("intent.checkOwner", OwnerRequest.class, OwnerResponse.class);

    private final MemberContext context;
    private final Proposer proposer;
    private final EpochBroadcaster broadcaster;
    private final EpochApplicationWaiter epochApplications;
    private final LateWriteDetector lateWrites;
    private final Gossiper gossiper;
    private final MetadataLease lease;
    private final Set<Long> ownedIds = new HashSet<>();
    private final Set<Long> monitoredIds = new HashSet<>();
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    public IntentCoordinator(
            MemberContext context,
            Proposer proposer,
            EpochBroadcaster broadcaster,
            EpochApplicationWaiter epochApplications,
            LateWriteDetector lateWrites,
            Gossiper gossiper,
            MetadataLease lease) {
        this.context = context;
        this.proposer = proposer;
        this.broadcaster = broadcaster;
        this.epochApplications = epochApplications;
        this.lateWrites = lateWrites;
        this.gossiper = gossiper;
        this.lease = lease;
    }

    public void start() {
        // An owner whose disk has stalled cannot end its intent, so it must not answer.
        context.register(
                CHECK_OWNER,
                (_, request) -> proposer.waitUntilDecisionsPublished()
                        .thenApply(_ -> new OwnerResponse(ownedIds.contains(request.intentId()))));
        context.log().addListener(_ -> {
            completeWaiters();
            monitorIntents();
        });
        monitorIntents();
    }

    /** See {@link dev.tutti.cluster.ClusterService#proposeWithIntent}. */
    public CompletableFuture<ClusterMetadata> proposeChange(
            SchemaChange change,
            Consumer<ClusterMetadata> precondition,
            boolean requiresAllMembers,
            long sendNanos,
            ClusterMetadata planned) {
        if (needsIntent(context.getMetadata(), change)) {
            return proposeInTwoEpochs(change, precondition, requiresAllMembers, sendNanos, planned);
        }
        var intentRequired = new ChangeFailedException(Reason.UNAVAILABLE, "the change needs an intent");
        return proposer.propose(change, precondition.andThen(latest -> {
                    if (needsIntent(latest, change)) {
                        throw intentRequired;
                    }
                }))
                .exceptionallyCompose(failure -> intentRequired.equals(Futures.unwrap(failure))
                        ? proposeInTwoEpochs(change, precondition, requiresAllMembers, sendNanos, planned)
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean needsIntent(ClusterMetadata base, SchemaChange change) {
        return MetadataEditor.needsIntent(
                base, change, context.loop().getClock().getWallMicros());
    }

    private CompletableFuture<ClusterMetadata> proposeInTwoEpochs(
            SchemaChange change,
            Consumer<ClusterMetadata> precondition,
            boolean requiresAllMembers,
            long sendNanos,
            ClusterMetadata planned) {
        long intentId = context.loop().getRandom().nextLong();
        ownedIds.add(intentId);
        var begin = new IntentChange.BeginIntent(
                intentId, context.localNodeId(), ChangeScope.of(change).paths());
        CompletableFuture<Boolean> followsOriginal =
                checkUnwrittenSinceEarlierChange(change, begin, planned, sendNanos);
        return proposer.propose(begin, precondition)
                .exceptionallyCompose(failure -> {
                    ownedIds.remove(intentId);
                    return CompletableFuture.failedFuture(toDefiniteFailure(failure));
                })
                .thenCompose(metadata -> metadata.findIntent(intentId)
                        .map(intent -> checkMembers(
                                intent,
                                requiresAllMembers,
                                sendNanos,
                                () -> followsOriginal.getNow(false)
                                        || isOvertaken(change, planned, sendNanos)
                                        || ChangeScope.of(change).wasTruncatedBetween(planned, metadata)))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.of(CANCELLATION_CAUSE))))
                .thenCompose(refusalCause -> {
                    CompletableFuture<ClusterMetadata> result = refusalCause.isEmpty()
                            ? proposer.propose(change, precondition.andThen(latest -> requireIntent(latest, intentId)))
                            : CompletableFuture.failedFuture(createRefusal(refusalCause.get()));
                    // Queued in the same task, so it shares the change's entry. The acceptors repeat it if it fails.
                    var _ = proposer.propose(new IntentChange.EndIntent(intentId))
                            .whenComplete((_, _) -> ownedIds.remove(intentId));
                    return result;
                });
    }

    /**
     * Completes with whether planned has a pending or recent change of the same object, whose success may not have reached its client
     * yet, and no member has coordinated a recent write to the object's present tables.
     */
    private CompletableFuture<Boolean> checkUnwrittenSinceEarlierChange(
            SchemaChange change, IntentChange.BeginIntent begin, ClusterMetadata planned, long sendNanos) {
        ChangeScope scope = ChangeScope.of(change);
        long minWallMicros = context.loop().getClock().getWallMicros()
                - TimeUnit.NANOSECONDS.toMicros(context.toNanos(MAX_DELAY_INTERVALS));
        if (scope.findPendingChanges(planned).isEmpty()
                && scope.streamTruncations(planned).allMatch(truncation -> truncation.wallMicros() < minWallMicros)) {
            return CompletableFuture.completedFuture(false);
        }
        return lateWrites
                .mayHaveLateWrites(
                        new ChangeIntent(0, context.localNodeId(), begin.paths(), planned.getEpoch()),
                        epochApplications.listMembers(_ -> true).stream()
                                .map(NodeInfo::id)
                                .toList(),
                        sendNanos - context.toNanos(MAX_DELAY_INTERVALS))
                .thenApply(mayBeWritten -> !mayBeWritten);
    }

    /** Returns whether planned has the same change with a later client timestamp, from about sendNanos or after: possibly its retry. */
    private boolean isOvertaken(SchemaChange change, ClusterMetadata planned, long sendNanos) {
        Long clientTimestamp = change.clientTimestamp();
        long minWallMicros = context.loop().getClock().getWallMicros()
                - TimeUnit.NANOSECONDS.toMicros(
                        context.getNowNanos() - sendNanos + context.toNanos(MAX_DELAY_INTERVALS));
        return clientTimestamp != null
                && ChangeScope.of(change)
                        .streamTruncations(planned)
                        .anyMatch(truncation -> truncation.clientTimestamp() > clientTimestamp
                                && truncation.wallMicros() >= minWallMicros);
    }

    /** Completes with the cause of the change's refusal, if there is one. */
    private CompletableFuture<Optional<String>> checkMembers(
            ChangeIntent intent, boolean requiresAllMembers, long sendNanos, BooleanSupplier duplicateCheck) {
        CompletableFuture<List<String>> inquiry = requiresAllMembers
                ? epochApplications.findUnresponsiveMembers(
                        intent.epoch(), context.getNowNanos() + context.toNanos(PaxosProtocol.PHASE_TIMEOUT_INTERVALS))
                : broadcaster.waitForMembers(intent.epoch()).thenApply(_ -> List.of());
        return inquiry.thenCompose(unresponsiveAddresses -> {
            if (!unresponsiveAddresses.isEmpty()) {
                return CompletableFuture.completedFuture(
                        Optional.of("the requests to " + unresponsiveAddresses + " failed or timed out"));
            }
            List<Integer> nodeIds = epochApplications
                    .listMembers(nodeId -> requiresAllMembers || broadcaster.hasAppliedEpoch(nodeId, intent.epoch()))
                    .stream()
                    .map(NodeInfo::id)
                    .toList();
            boolean mayBeDuplicate = duplicateCheck.getAsBoolean();
            String refusalCause = mayBeDuplicate ? DUPLICATE_CAUSE : LATE_WRITE_CAUSE;
            return detectPause(nodeIds)
                    .thenCompose(_ -> lateWrites.mayHaveLateWrites(
                            intent,
                            nodeIds,
                            lease.getEarliestArrivalNanos(sendNanos)
                                    + (mayBeDuplicate ? 0 : context.toNanos(MAX_DELAY_INTERVALS))))
                    .exceptionally(_ -> true)
                    .thenApply(isUnsafe -> isUnsafe ? Optional.of(refusalCause) : Optional.empty());
        });
    }

    /** Pings a peer among nodeIds, whose time reveals a pause of this node's clocks. Completes after the lease has recorded that. */
    private CompletableFuture<?> detectPause(List<Integer> nodeIds) {
        return Futures.collect(nodeIds.stream()
                        .filter(nodeId -> nodeId != context.localNodeId())
                        .limit(1)
                        .map(gossiper::fetchBootId)
                        .toList())
                .thenRunAsync(() -> {}, context.loop());
    }

    /** An intent that is decided after its owner's timeout changes nothing. */
    private static Throwable toDefiniteFailure(Throwable failure) {
        return Futures.unwrap(failure) instanceof ChangeFailedException rejection
                        && rejection.getReason() == Reason.OUTCOME_UNKNOWN
                ? createRefusal("no majority of the metadata acceptors confirmed its intent")
                : failure;
    }

    private static void requireIntent(ClusterMetadata latest, long intentId) {
        if (latest.findIntent(intentId).isEmpty()) {
            throw createRefusal(CANCELLATION_CAUSE);
        }
    }

    private static ChangeFailedException createRefusal(String cause) {
        return new ChangeFailedException(Reason.UNAVAILABLE, "the change was not applied: " + cause);
    }

    private void monitorIntents() {
        for (ChangeIntent intent : context.getMetadata().getIntents()) {
            if (isResponsibleFor(intent) && monitoredIds.add(intent.id())) {
                context.loop()
                        .requireSuccess(context.loop()
                                .delay(context.toNanos(OWNER_CHECK_INTERVALS))
                                .thenCompose(_ -> endIfAbandoned(intent))
                                .thenRun(() -> {
                                    monitoredIds.remove(intent.id());
                                    monitorIntents();
                                }));
            }
        }
    }

    private boolean isResponsibleFor(ChangeIntent intent) {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getIntents().contains(intent)
                && metadata.getAcceptorIds().contains(context.localNodeId());
    }

    /** Never fails. */
    private CompletableFuture<Boolean> endIfAbandoned(ChangeIntent intent) {
        if (!isResponsibleFor(intent)) {
            return CompletableFuture.completedFuture(false);
        }
        return checkOwner(intent)
                .thenCompose(isActive -> isActive || !isResponsibleFor(intent)
                        ? CompletableFuture.completedFuture(false)
                        : proposer.propose(new IntentChange.EndIntent(intent.id()))
                                .handle((_, failure) -> failure == null));
    }

    private CompletableFuture<Boolean> checkOwner(ChangeIntent intent) {
        ClusterMetadata metadata = context.getMetadata();
        if (metadata.getNode(intent.ownerId()) == null) {
            return CompletableFuture.completedFuture(false);
        }
        return context.rpc()
                .call(
                        context.getControlEndpoint(metadata, intent.ownerId()),
                        CHECK_OWNER,
                        new OwnerRequest(context.getClusterId(), intent.id()),
                        context.toNanos(OWNER_TIMEOUT_INTERVALS))
                .handle((response, failure) -> failure == null && response.isActive());
    }

    /** See {@link dev.tutti.cluster.ClusterService#waitUntilIntentsEnd}. */
    public CompletableFuture<Boolean> waitUntilEnded(List<ChangeIntent> intents) {
        if (haveEnded(intents)) {
            return CompletableFuture.completedFuture(true);
        }
        var waiter = new Waiter(intents, new CompletableFuture<>());
        waiters.add(waiter);
        var timeout = context.loop()
                .schedule(
                        context.toNanos(MAX_WAIT_INTERVALS),
                        () -> waiter.result().complete(false));
        return waiter.result().whenComplete((_, _) -> {
            timeout.cancel();
            waiters.remove(waiter);
        });
    }

    private void completeWaiters() {
        waiters.stream()
                .filter(waiter -> haveEnded(waiter.intents()))
                .toList()
                .forEach(waiter -> waiter.result().complete(true));
    }

    private boolean haveEnded(List<ChangeIntent> intents) {
        return intents.stream().noneMatch(context.getMetadata().getIntents()::contains);
    }
}
