package dev.tutti.cluster.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Unknown;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has another member execute a schema or role statement if this node cannot: a proposer must store each decision, and some
 * statements need its link to every member. Also executes the statements of other nodes. Confined to the control loop.
 */
final class StatementDelegator {
    private static final int MAX_CANDIDATE_COUNT = 5;
    private static final double OFFER_TIMEOUT_INTERVALS = 1;

    /** Exceeds the timeouts of a statement's two proposals and of its wait for the members. */
    private static final double EXECUTION_TIMEOUT_INTERVALS = 40;

    /** Is answered with whether the member has stored plannedEpoch, can store further epochs, and reaches requiredIds. */
    record Offer(UUID clusterId, long plannedEpoch, List<Integer> requiredIds) implements MemberContext.Request {}

    /**
     * @param id identifies a duplicate of the message
     * @param arrivalMicros the earliest wall time at which the statement may have reached its client's node
     * @param role by which the statement was authorized
     */
    record Delegation(
            UUID clusterId,
            long id,
            int originId,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            long clientTimestampMicros,
            long arrivalMicros,
            @Nullable String roleName,
            @Nullable Role role,
            boolean isAtAll,
            SchemaChangeSettings settings)
            implements MemberContext.Request {}

    /** @param epoch the delegate's, once it has the outcome */
    record Result(SchemaChangeOutcome outcome, long epoch) {}

    /** Is answered with whether the origin has yet to answer its client. */
    record OriginRequest(UUID clusterId, long delegationId) implements MemberContext.Request {}

    interface LocalExecutor {
        /** @param originCheck fails unless the node that delegated statement has yet to answer its client */
        CompletableFuture<SchemaChangeOutcome> executeStatement(
                SchemaStatement statement, Supplier<CompletableFuture<?>> originCheck);
    }

    private static final RpcMethod<OriginRequest, Boolean> CHECK_ORIGIN =
            new RpcMethod<>("schema.checkOrigin", OriginRequest.class, Boolean.class);
    private static final RpcMethod<Offer, Boolean> OFFER = new RpcMethod<>("schema.offer", Offer.class, Boolean.class);
    private static final RpcMethod<Delegation, Result> EXECUTE =
            new RpcMethod<>("schema.execute", Delegation.class, Result.class);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final StatementClock clock;
    private final LocalExecutor localExecutor;
    private final Map<Long, CompletableFuture<Result>> resultsById = new HashMap<>();
    private final Set<Long> awaitedIds = new HashSet<>();

    StatementDelegator(MemberContext context, EpochFetcher fetcher, StatementClock clock, LocalExecutor localExecutor) {
        this.context = context;
        this.fetcher = fetcher;
        this.clock = clock;
        this.localExecutor = localExecutor;
    }

    void start() {
        context.register(
                OFFER,
                (sender, offer) -> fetcher.fetchEpoch(offer.plannedEpoch(), sender.address())
                        .thenCompose(metadata -> reachesMembers(metadata, offer.requiredIds()))
                        .thenApply(reachesAll -> reachesAll && !context.log().isDiskHung()));
        context.register(EXECUTE, (_, delegation) -> executeOnce(delegation));
        context.register(CHECK_ORIGIN, (_, request) -> completedFuture(awaitedIds.contains(request.delegationId())));
    }

    /** A member that cannot store the epoch counts as unreachable. */
    private CompletableFuture<Boolean> reachesMembers(ClusterMetadata metadata, List<Integer> nodeIds) {
        var offer = new Offer(context.getClusterId(), metadata.getEpoch(), List.of());
        return Futures.collect(nodeIds.stream()
                        .filter(nodeId -> metadata.getNode(nodeId) != null)
                        .map(nodeId -> sendOffer(metadata, nodeId, offer))
                        .toList())
                .thenApply(answers -> !answers.contains(false));
    }

    private CompletableFuture<Boolean> sendOffer(ClusterMetadata metadata, int nodeId, Offer offer) {
        return context.callMember(metadata, nodeId, OFFER, offer, context.toNanos(OFFER_TIMEOUT_INTERVALS))
                .exceptionally(_ -> false);
    }

    /**
     * Completes with the outcome, or empty if no member has accepted the statement.
     *
     * @param requiredIds the members that the delegate must reach
     */
    CompletableFuture<Optional<SchemaChangeOutcome>> delegateStatement(
            SchemaStatement statement, long earliestArrivalNanos, List<Integer> requiredIds) {
        String roleName = statement.roleName();
        var delegation = new Delegation(
                context.getClusterId(),
                context.loop().getRandom().nextLong(),
                context.localNodeId(),
                statement.change(),
                statement.ignoredReason(),
                statement.clientTimestampMicros(),
                clock.toWallMicros(earliestArrivalNanos),
                roleName,
                roleName == null ? null : statement.planned().getRole(roleName),
                statement.isAtAll(),
                statement.settings());
        ClusterMetadata metadata = statement.planned();
        return findDelegate(metadata, requiredIds)
                .thenCompose(delegate -> delegate.isEmpty()
                        ? completedFuture(Optional.empty())
                        : sendDelegation(metadata, delegate.get(), delegation).thenApply(Optional::of));
    }

    /** A node of an older release does not serve {@link #OFFER}, and so gets no statement. */
    private CompletableFuture<Optional<NodeInfo>> findDelegate(ClusterMetadata planned, List<Integer> requiredIds) {
        var candidates = new ArrayList<>(planned.getNodes());
        candidates.removeIf(node ->
                node.id() == context.localNodeId() || !context.isAlive(node.id()) || requiredIds.contains(node.id()));
        Collections.shuffle(candidates, context.loop().getRandom());
        var offer = new Offer(context.getClusterId(), planned.getEpoch(), requiredIds);
        var delegate = new CompletableFuture<Optional<NodeInfo>>();
        var answers = candidates.stream()
                .limit(MAX_CANDIDATE_COUNT)
                .map(node -> sendOffer(planned, node.id(), offer)
                        .thenApply(accepts -> accepts && delegate.complete(Optional.of(node))))
                .toList();
        context.loop().requireSuccess(Futures.collect(answers).thenRun(() -> delegate.complete(Optional.empty())));
        return delegate;
    }

    /** The client's next statement needs the epoch. If this node cannot plan by it, it refuses that statement. */
    private CompletableFuture<SchemaChangeOutcome> sendDelegation(
            ClusterMetadata metadata, NodeInfo node, Delegation delegation) {
        awaitedIds.add(delegation.id());
        return context.callMember(
                        metadata, node.id(), EXECUTE, delegation, context.toNanos(EXECUTION_TIMEOUT_INTERVALS))
                .whenComplete((_, _) -> awaitedIds.remove(delegation.id()))
                .thenCompose(result -> fetcher.fetchPlanningEpoch(result.epoch(), node.address())
                        .handle((_, _) -> result.outcome()))
                .exceptionally(_ -> new Unknown("the outcome of the change is unknown: " + node.address()
                        + ", which executes it for this node, has not answered"));
    }

    /** A duplicate that arrives after the timeout is ordered like a driver's repeat. */
    private CompletableFuture<Result> executeOnce(Delegation delegation) {
        CompletableFuture<Result> result = resultsById.get(delegation.id());
        if (result == null) {
            result = executeDelegation(delegation)
                    .thenApply(outcome -> new Result(outcome, context.log().getHeadEpoch()));
            resultsById.put(delegation.id(), result);
            context.loop()
                    .schedule(context.toNanos(EXECUTION_TIMEOUT_INTERVALS), () -> resultsById.remove(delegation.id()));
        }
        return result;
    }

    private CompletableFuture<SchemaChangeOutcome> executeDelegation(Delegation delegation) {
        ClusterMetadata metadata = context.getMetadata();
        String roleName = delegation.roleName();
        if (roleName != null && !Objects.equals(metadata.getRole(roleName), delegation.role())) {
            return completedFuture(
                    new SchemaChangeOutcome.Rejected(Reason.INVALID, SchemaStatement.describeChangedRole(roleName)));
        }
        long ageNanos = TimeUnit.MICROSECONDS.toNanos(clock.getWallMicros() - delegation.arrivalMicros());
        var statement = new SchemaStatement(
                delegation.change(),
                delegation.ignoredReason(),
                delegation.clientTimestampMicros(),
                context.getNowNanos() - ageNanos,
                metadata,
                roleName,
                delegation.isAtAll(),
                delegation.settings());
        return localExecutor.executeStatement(statement, () -> requireWaitingOrigin(delegation));
    }

    private CompletableFuture<?> requireWaitingOrigin(Delegation delegation) {
        ClusterMetadata metadata = context.getMetadata();
        CompletableFuture<Boolean> answer = metadata.getNode(delegation.originId()) == null
                ? completedFuture(false)
                : context.callMember(
                        metadata,
                        delegation.originId(),
                        CHECK_ORIGIN,
                        new OriginRequest(context.getClusterId(), delegation.id()),
                        context.toNanos(IntentCoordinator.MEMBER_TIMEOUT_INTERVALS));
        return answer.exceptionally(_ -> false).thenAccept(isWaiting -> {
            if (!isWaiting) {
                throw IntentCoordinator.createRefusal(
                        "the node that received the statement did not confirm that it still waits for the outcome");
            }
        });
    }
}
