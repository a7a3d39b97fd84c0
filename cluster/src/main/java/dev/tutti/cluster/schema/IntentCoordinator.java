package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.IntentChange;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.StatementOrder;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides a change that invalidates writes in two epochs: its {@link ChangeIntent}, and once the members have that, the
 * change with the intent's end. Acceptors end an intent whose owner has failed. That proposal either completes the
 * owner's accepted entry or takes its epoch, so the change cannot take effect afterwards. Confined to the control loop.
 */
final class IntentCoordinator {
    private static final double OWNER_CHECK_INTERVALS = 0.25;
    private static final double OWNER_TIMEOUT_INTERVALS = 2;

    /** Exceeds the time in which the acceptors end the intent of an unresponsive owner. */
    private static final double MAX_WAIT_INTERVALS = 3;

    /** How long the owner waits for each answer of a member. Writes are delayed meanwhile. */
    static final double MEMBER_TIMEOUT_INTERVALS = 2;

    private static final String CANCELLATION_CAUSE =
            "a metadata acceptor cancelled it because a request to this node timed out";

    record OwnerRequest(UUID clusterId, long intentId) implements MemberContext.Request {}

    record OwnerResponse(boolean isActive) {}

    private record Waiter(List<ChangeIntent> intents, CompletableFuture<Boolean> result) {}

    private static final RpcMethod<OwnerRequest, OwnerResponse> CHECK_OWNER =
            new RpcMethod<>("intent.checkOwner", OwnerRequest.class, OwnerResponse.class);

    private final MemberContext context;
    private final Proposer proposer;
    private final Set<Long> ownedIds = new HashSet<>();
    private final Set<Long> monitoredIds = new HashSet<>();
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    IntentCoordinator(MemberContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    void start() {
        // An owner whose disk has stalled cannot end its intent, so it must not answer.
        context.register(
                CHECK_OWNER,
                (_, request) -> proposer.waitUntilDecisionsPublished()
                        .thenApply(_ -> new OwnerResponse(ownedIds.contains(request.intentId()))));
        context.log().addPlanningListener(_ -> completeWaiters());
        context.log().addListener(_ -> monitorIntents());
        monitorIntents();
    }

    /**
     * Has change decided, after an intent if it invalidates writes.
     *
     * @param precondition sees the epoch that each proposal would follow
     * @param intentCheck runs between the two epochs. Its failure is the result, and ends the intent without the change.
     */
    CompletableFuture<ClusterMetadata> proposeChange(
            MetadataChange change,
            StatementOrder order,
            Consumer<ClusterMetadata> precondition,
            Function<ChangeIntent, CompletableFuture<?>> intentCheck) {
        if (needsIntent(context.getMetadata(), change, order)) {
            return proposeInTwoEpochs(change, order, precondition, intentCheck);
        }
        var intentRequired = new ChangeFailedException(Reason.UNAVAILABLE, "the change needs an intent");
        return proposer.propose(change, order, precondition.andThen(latest -> {
                    if (needsIntent(latest, change, order)) {
                        throw intentRequired;
                    }
                }))
                .exceptionallyCompose(failure -> intentRequired.equals(Futures.unwrap(failure))
                        ? proposeInTwoEpochs(change, order, precondition, intentCheck)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A change that will be rejected needs none, and so delays no write. */
    private boolean needsIntent(ClusterMetadata base, MetadataChange change, StatementOrder order) {
        return change instanceof SchemaChange schemaChange
                && order.findLaterRecord(base.getStatementRecords()).isEmpty()
                && MetadataEditor.needsIntent(
                        base, schemaChange, context.loop().getClock().getWallMicros());
    }

    private CompletableFuture<ClusterMetadata> proposeInTwoEpochs(
            MetadataChange change,
            StatementOrder order,
            Consumer<ClusterMetadata> precondition,
            Function<ChangeIntent, CompletableFuture<?>> intentCheck) {
        long intentId = context.loop().getRandom().nextLong();
        ownedIds.add(intentId);
        var begin = new IntentChange.BeginIntent(
                intentId, context.localNodeId(), ChangeScope.of(change).paths());
        return proposer.propose(begin, precondition)
                .exceptionallyCompose(failure -> {
                    ownedIds.remove(intentId);
                    return CompletableFuture.failedFuture(toDefiniteFailure(failure));
                })
                .thenCompose(metadata -> CompletableFuture.completedFuture(metadata)
                        .thenCompose(_ -> intentCheck.apply(requireIntent(metadata, intentId)))
                        .handle((_, refusal) -> Optional.ofNullable(refusal)))
                .thenCompose(refusal -> {
                    CompletableFuture<ClusterMetadata> result = refusal.isEmpty()
                            ? proposer.propose(
                                    change, order, precondition.andThen(latest -> requireIntent(latest, intentId)))
                            : CompletableFuture.failedFuture(refusal.get());
                    // Queued in the same task, so it shares the change's entry. The acceptors repeat it if it fails.
                    var _ = proposer.propose(new IntentChange.EndIntent(intentId))
                            .whenComplete((_, _) -> ownedIds.remove(intentId));
                    return result;
                });
    }

    /** An intent that is decided after its owner's timeout changes nothing. */
    private static Throwable toDefiniteFailure(Throwable failure) {
        return Futures.unwrap(failure) instanceof ChangeFailedException rejection
                        && rejection.getReason() == Reason.OUTCOME_UNKNOWN
                ? createRefusal("no majority of the metadata acceptors confirmed its intent")
                : failure;
    }

    private static ChangeIntent requireIntent(ClusterMetadata latest, long intentId) {
        return latest.findIntent(intentId).orElseThrow(() -> createRefusal(CANCELLATION_CAUSE));
    }

    static ChangeFailedException createRefusal(String cause) {
        return new ChangeFailedException(Reason.UNAVAILABLE, "the change was not applied: " + cause);
    }

    private void monitorIntents() {
        context.getMetadata().getIntents().forEach(this::monitorIntent);
    }

    private void monitorIntent(ChangeIntent intent) {
        if (!monitoredIds.contains(intent.id()) && isResponsibleFor(intent)) {
            monitoredIds.add(intent.id());
            context.loop()
                    .requireSuccess(context.loop()
                            .delay(context.toNanos(OWNER_CHECK_INTERVALS))
                            .thenCompose(_ -> endIfAbandoned(intent))
                            .thenRun(() -> {
                                monitoredIds.remove(intent.id());
                                monitorIntent(intent);
                            }));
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
        return context.callMember(
                        metadata,
                        intent.ownerId(),
                        CHECK_OWNER,
                        new OwnerRequest(context.getClusterId(), intent.id()),
                        context.toNanos(OWNER_TIMEOUT_INTERVALS))
                .handle((response, failure) -> failure == null && response.isActive());
    }

    /** Completes with true once the planning view has none of intents, or with false after MAX_WAIT_INTERVALS. */
    CompletableFuture<Boolean> waitUntilEnded(List<ChangeIntent> intents) {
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
        return intents.stream().noneMatch(context.getPlanningMetadata().getIntents()::contains);
    }
}
