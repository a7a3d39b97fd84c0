package dev.tutti.cluster.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RoleChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.StatementOrder;
import dev.tutti.cluster.change.TypeChange;
import dev.tutti.cluster.log.EpochApplicationWaiter;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.log.MetadataLease;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Applied;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Rejected;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Unavailable;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Unchanged;
import dev.tutti.cluster.schema.SchemaChangeOutcome.Unknown;
import dev.tutti.core.runtime.Futures;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a schema or role statement in three steps: it checks that the members that the change needs answer, has the change
 * decided in the order of the clients' timestamps, and waits until the outcome is in force. See
 * docs/internals/schema-changes.md. Confined to the control loop, but for the methods of {@link SchemaChangeService}.
 */
public final class SchemaChangeCoordinator implements SchemaChangeService {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeCoordinator.class);
    private static final int MAX_LISTED_ADDRESS_COUNT = 10;
    private static final String REMEDY =
            ". Repeat the statement once they are back, or after tutti remove-node if they are lost for good";

    private final MemberContext context;
    private final Proposer proposer;
    private final EpochBroadcaster broadcaster;
    private final MetadataLease lease;
    private final StatementClock clock;
    private final StatementQueue queue;
    private final EpochApplicationWaiter epochApplications;
    private final EpochApplicationConfirmer confirmer;
    private final WriteSurvey writeSurvey;
    private final IntentCoordinator intents;
    private final StatementDelegator delegator;

    public SchemaChangeCoordinator(
            MemberContext context,
            Proposer proposer,
            EpochFetcher fetcher,
            EpochBroadcaster broadcaster,
            MetadataLease lease) {
        this.context = context;
        this.proposer = proposer;
        this.broadcaster = broadcaster;
        this.lease = lease;
        clock = new StatementClock(context::getNowNanos, context.time()::estimateWallMicros, context.intervalNanos());
        epochApplications = new EpochApplicationWaiter(context, broadcaster);
        confirmer = new EpochApplicationConfirmer(context, proposer, broadcaster, epochApplications);
        queue = new StatementQueue(context);
        writeSurvey = new WriteSurvey(context, clock);
        intents = new IntentCoordinator(context, proposer);
        delegator = new StatementDelegator(
                context,
                fetcher,
                clock,
                (statement, originCheck) -> new Execution(statement, originCheck).checkMembers());
    }

    /** @param hasRunBefore whether an earlier process may have coordinated writes as this member */
    public void start(boolean hasRunBefore) {
        new CreationTimeCorrector(context, proposer).start();
        confirmer.start();
        writeSurvey.start(hasRunBefore);
        intents.start();
        delegator.start();
    }

    @Override
    public CompletableFuture<SchemaChangeOutcome> execute(SchemaStatement statement) {
        return Futures.callOn(context.loop(), () -> {
            var execution = new Execution(statement, null);
            return queue.submitStatement(
                    statement.roleName(), execution::start, execution.decision, execution::refuseQueuedChange);
        });
    }

    @Override
    public WriteGate createWriteGate(SchemaChangeSettings settings) {
        var gate = new WriteGate(
                context::getPlanningMetadata,
                clock,
                settings,
                awaited -> Futures.callOn(context.loop(), () -> intents.waitUntilEnded(awaited)));
        writeSurvey.addGate(gate);
        return gate;
    }

    @Override
    public CoordinatorTimestamps createCoordinatorTimestamps() {
        return writeSurvey.createCoordinatorTimestamps();
    }

    @Override
    public CompletableFuture<List<String>> waitUntilQuorumsApplyEpoch(List<List<Integer>> replicaGroups, long epoch) {
        return Futures.callOn(
                context.loop(),
                () -> epochApplications
                        .waitUntilQuorumsApplyEpoch(replicaGroups, epoch)
                        .thenCompose(this::confirmEpochs));
    }

    @Override
    public CompletableFuture<List<String>> waitUntilMembersApplyEpoch(long epoch) {
        return Futures.callOn(
                context.loop(),
                () -> epochApplications.waitUntilMembersApplyEpoch(epoch).thenCompose(this::confirmEpochs));
    }

    /** Precedes the response, so that a dropped name can be used again even if a node stops right after it. */
    private CompletableFuture<List<String>> confirmEpochs(List<String> unresponsiveAddresses) {
        return confirmer.confirmEpochApplications().thenApply(_ -> unresponsiveAddresses);
    }

    /** One statement. Its methods are in the order in which they run. */
    private final class Execution {
        private final SchemaStatement statement;
        private final SchemaChangeSettings settings;
        private final MetadataChange change;
        private final ChangeScope scope;
        private final long timestampMicros;

        /** A write or statement with a higher timestamp is later than this statement. */
        private final long maxConcurrentMicros;

        private final StatementOrder order;
        private final boolean wasDelayedAtStart;
        private final CompletableFuture<Boolean> decision = new CompletableFuture<>();

        /** Null unless another node has delegated the statement. */
        private final @Nullable Supplier<CompletableFuture<?>> originCheck;

        private final long earliestArrivalNanos;

        Execution(SchemaStatement statement, @Nullable Supplier<CompletableFuture<?>> originCheck) {
            this.statement = statement;
            this.originCheck = originCheck;
            earliestArrivalNanos = lease.getEarliestArrivalNanos(statement.arrivalNanos());
            settings = statement.settings();
            long clientMicros = statement.clientTimestampMicros();
            change = statement.change() instanceof SchemaChange schemaChange
                            && clientMicros != StatementClock.NO_TIMESTAMP
                    ? schemaChange.withClientTimestamp(clientMicros)
                    : statement.change();
            scope = ChangeScope.of(change);
            timestampMicros = clock.getTimestampMicros(clientMicros, earliestArrivalNanos);
            maxConcurrentMicros = timestampMicros + clock.getToleranceMicros(clientMicros, settings);
            order = new StatementOrder(
                    change, statement.roleName(), timestampMicros, maxConcurrentMicros, statement.ignoredReason());
            wasDelayedAtStart = isDelayed();
        }

        CompletableFuture<SchemaChangeOutcome> start() {
            if (!context.log().isDiskHung()) {
                return checkMembers();
            }
            String message = "Nothing was changed: this node's disk hangs, and no other node accepted the statement";
            return delegator
                    .delegateStatement(statement, earliestArrivalNanos, List.of())
                    .thenCompose(outcome -> outcome.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> refuseChange(new Unavailable(1, 0, message), message)));
        }

        /** Refuses the change before it is proposed if it needs a member that is unresponsive. */
        CompletableFuture<SchemaChangeOutcome> checkMembers() {
            ClusterMetadata planned = statement.planned();
            boolean isPending = !scope.findPendingChanges(
                            MetadataEditor.previewChange(planned, change, clock.getWallMicros()))
                    .isEmpty();
            boolean isRequested = statement.isAtAll()
                    && (isPending || !listOutdatedKeyspaces(planned).isEmpty());
            // A revocation is decided even so, since it then holds on the other members.
            boolean isRequired = isPending && !(change instanceof RoleChange) && !settings.allowsUnresponsiveMembers();
            if (!isRequested && !isRequired) {
                return decideChange();
            }
            return epochApplications
                    .findUnresponsiveMembers(planned.getEpoch())
                    .thenCompose(addresses -> addresses.isEmpty()
                            ? decideChange()
                            : delegateIfAlive(addresses)
                                    .thenCompose(outcome -> outcome.map(CompletableFuture::completedFuture)
                                            .orElseGet(() -> refuseForMembers(addresses, isRequired))));
        }

        /** Only this node's links to those members may be broken. */
        private CompletableFuture<Optional<SchemaChangeOutcome>> delegateIfAlive(List<String> addresses) {
            List<Integer> nodeIds = context.getMetadata().getNodes().stream()
                    .filter(node -> addresses.contains(node.address()))
                    .map(NodeInfo::id)
                    .toList();
            return originCheck == null && nodeIds.stream().allMatch(context::isAlive)
                    ? delegator.delegateStatement(statement, earliestArrivalNanos, nodeIds)
                    : completedFuture(Optional.empty());
        }

        private CompletableFuture<SchemaChangeOutcome> refuseForMembers(List<String> addresses, boolean isRequired) {
            int memberCount = Math.max(statement.planned().getNodes().size(), addresses.size());
            String message = "Nothing was changed: " + (isRequired ? "" : "at consistency level ALL ")
                    + "the statement needs every node, but " + describeNodes(addresses) + " did not answer" + REMEDY
                    + (isRequired
                            ? ". cql.allow_changes_with_silent_nodes=true permits it, but a node that is only cut"
                                    + " off then acknowledges writes below QUORUM that are lost"
                            : "");
            // The Java driver discards the message of Unavailable.
            LOGGER.warn("Refused a statement about {}. {}", scope.paths(), message);
            return refuseChange(new Unavailable(memberCount, memberCount - addresses.size(), message), message);
        }

        CompletableFuture<SchemaChangeOutcome> refuseQueuedChange() {
            String message =
                    "Nothing was changed: the statement timed out behind the other schema statements of its role, of which a node runs "
                            + StatementQueue.MAX_RUNNING_COUNT + " at once";
            return refuseChange(new Unavailable(1, 0, message), message);
        }

        private CompletableFuture<SchemaChangeOutcome> decideChange() {
            return intents.proposeChange(change, order, this::checkPrecondition, this::checkIntent)
                    .whenComplete((_, failure) -> decision.complete(failure == null))
                    .thenCompose(decided -> broadcaster
                            .waitForMembers(decided.getEpoch())
                            .thenCompose(_ -> waitUntilInForce(decided, true, Applied::new)))
                    .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ChangeFailedException rejection
                            ? handleRejection(rejection)
                            : CompletableFuture.failedFuture(failure));
        }

        /** Runs before each proposal, with the epoch that the proposal would follow. */
        private void checkPrecondition(ClusterMetadata latest) {
            ClusterMetadata planned = statement.planned();
            String roleName = statement.roleName();
            // The statement was authorized by this node's roles, which may be older than those that the change follows.
            if (roleName != null && !Objects.equals(latest.getRole(roleName), planned.getRole(roleName))) {
                throw new ChangeFailedException(Reason.INVALID, SchemaStatement.describeChangedRole(roleName));
            }
            // Its record would refuse the writes and statements of every other client until its timestamp.
            long nowMicros = clock.getWallMicros();
            if (timestampMicros > nowMicros + settings.maxLeadMicros()) {
                throw new ChangeFailedException(
                        Reason.INVALID,
                        "the change was not applied: the request's timestamp " + timestampMicros + " is "
                                + TimeUnit.MICROSECONDS.toMillis(timestampMicros - nowMicros)
                                + " ms ahead of this node's clock, which exceeds cql.max_timestamp_lead. Correct the"
                                + " client's clock; timestamps are microseconds since the Unix epoch");
            }
        }

        private boolean isDelayed() {
            return timestampMicros
                    < clock.getWallMicros() - Math.max(settings.toleranceMicros(), clock.getArrivalToleranceMicros());
        }

        /** Completes once the members delay the writes that the change would invalidate, and none has coordinated a later one. */
        private CompletableFuture<?> checkIntent(ChangeIntent intent) {
            boolean needsAllMembers = statement.isAtAll() || !settings.allowsUnresponsiveMembers();
            CompletableFuture<List<String>> inquiry = needsAllMembers
                    ? epochApplications.findUnresponsiveMembers(
                            intent.epoch(),
                            context.getNowNanos() + context.toNanos(IntentCoordinator.MEMBER_TIMEOUT_INTERVALS))
                    : broadcaster.waitForMembers(intent.epoch()).thenApply(_ -> List.of());
            return inquiry.thenCompose(addresses -> {
                if (!addresses.isEmpty()) {
                    throw IntentCoordinator.createRefusal("the requests to " + addresses + " failed or timed out");
                }
                List<NodeInfo> members = epochApplications.listMembers(
                        nodeId -> needsAllMembers || broadcaster.hasAppliedEpoch(nodeId, intent.epoch()));
                List<String> absentAddresses = epochApplications.listMembers(_ -> true).stream()
                        .filter(node -> !members.contains(node))
                        .map(NodeInfo::address)
                        .toList();
                // No other node has seen the writes that an absent member stored only in its own replica.
                if (wasDelayedAtStart && !absentAddresses.isEmpty()) {
                    throw new ChangeFailedException(
                            Reason.UNSAFE,
                            "the change was not applied: it was delayed, or the client's clock is behind, and it could delete later writes of a node that does not answer. Repeat the statement");
                }
                CompletableFuture<?> survey = writeSurvey.requireNoLaterWrite(
                        intent, members, absentAddresses, maxConcurrentMicros, settings.maxLeadMicros());
                // If the origin has not answered yet, the intent delays every write that begins after its answer.
                return CompletableFuture.allOf(survey, originCheck == null ? completedFuture(null) : originCheck.get());
            });
        }

        private CompletableFuture<SchemaChangeOutcome> handleRejection(ChangeFailedException rejection) {
            Reason reason = rejection.getReason();
            String message = String.valueOf(rejection.getMessage());
            ClusterMetadata latest = context.getMetadata();
            Function<List<String>, SchemaChangeOutcome> createOutcome = warnings ->
                    reason == statement.ignoredReason() ? new Unchanged(warnings) : new Rejected(reason, message);
            return switch (reason) {
                case OUTCOME_UNKNOWN -> completedFuture(new Unknown(message));
                case UNAVAILABLE -> refuseChange(describeMissingVotes(latest, message), message);
                case UNSAFE -> refuseChange(new Rejected(reason, message), message);
                // Such a rejection tells the client that an earlier drop is complete.
                case NOT_FOUND, INVALID -> waitUntilInForce(latest, false, createOutcome);
                // The loser of a race to create an object goes on to use it, perhaps through any node.
                case ALREADY_EXISTS ->
                    broadcaster
                            .waitForMembers(latest.getEpoch())
                            .thenCompose(_ -> waitUntilInForce(latest, false, createOutcome));
            };
        }

        /** The Java driver reports only the counts. An acceptor that is alive may be unable to vote. */
        private Unavailable describeMissingVotes(ClusterMetadata latest, String message) {
            int majorityCount =
                    QuorumPolicy.getMajorityCount(latest.getAcceptorIds().size());
            long liveCount =
                    latest.getAcceptorIds().stream().filter(context::isAlive).count();
            return new Unavailable(majorityCount, (int) Math.min(liveCount, majorityCount - 1), message);
        }

        /**
         * Completes with refusal, unless the request may be a driver's repeat of one that has invalidated writes or still can.
         * The application sees only the last answer, which must then leave the outcome unknown.
         */
        private CompletableFuture<SchemaChangeOutcome> refuseChange(SchemaChangeOutcome refusal, String message) {
            if (!scope.mayInvalidate() || change instanceof RoleChange) {
                return completedFuture(refusal);
            }
            List<ChangeIntent> overlapping = context.getPlanningMetadata().getIntents().stream()
                    .filter(intent -> intent.coversAnyPath(scope.paths()))
                    .toList();
            return intents.waitUntilEnded(overlapping)
                    .thenApply(haveEnded -> haveEnded
                                    && scope.findPendingChanges(context.getPlanningMetadata())
                                            .isEmpty()
                            ? refusal
                            : new Unknown("an earlier attempt or statement "
                                    + (haveEnded ? "has changed" : "may still change")
                                    + " the same object, and this attempt was refused (" + message + ")"));
        }

        /**
         * A change that invalidates writes or removes a permission is pending until every member has applied it, and it and
         * every later statement about the same object wait for that. Other changes that outdate plans wait until no QUORUM
         * request can succeed without knowing them.
         *
         * @param latest contains the change, or is at least the epoch against which it was rejected
         * @param createOutcome receives the warnings
         */
        private CompletableFuture<SchemaChangeOutcome> waitUntilInForce(
                ClusterMetadata latest, boolean isApplied, Function<List<String>, SchemaChangeOutcome> createOutcome) {
            List<PendingChange> pendingChanges = scope.findPendingChanges(latest);
            List<KeyspaceMetadata> keyspaces = isApplied ? listOutdatedKeyspaces(latest) : List.of();
            boolean isPending = !pendingChanges.isEmpty();
            if (!isPending && keyspaces.isEmpty()) {
                return completedFuture(createOutcome.apply(List.of()));
            }
            // The holder of a revoked permission chooses the consistency level, so quorums never suffice for a
            // revocation.
            boolean needsAllMembers = statement.isAtAll()
                    || (isPending && (change instanceof RoleChange || !settings.allowsUnresponsiveMembers()));
            // A change that invalidates nothing stays available while the only replica of a range is down.
            Stream<List<Integer>> replicaGroups = isPending
                    ? Stream.concat(
                            streamReplicaGroups(findKeyspace(scope.keyspace(), latest)),
                            pendingChanges.stream().flatMap(pending -> pending.replicaGroups().stream()))
                    : streamReplicaGroups(keyspaces).filter(nodeIds -> nodeIds.size() > 1);
            CompletableFuture<List<String>> unresponsiveAddresses = needsAllMembers
                    ? waitUntilMembersApplyEpoch(latest.getEpoch())
                    : waitUntilQuorumsApplyEpoch(replicaGroups.toList(), latest.getEpoch());
            return unresponsiveAddresses.handle((addresses, failure) -> {
                if (failure != null) {
                    return new Unknown(String.valueOf(Futures.unwrap(failure).getMessage()));
                }
                if (addresses.isEmpty()) {
                    return createOutcome.apply(List.of());
                }
                String cause = describeNodes(addresses) + " did not confirm the change";
                return needsAllMembers
                        ? new Unknown(cause + ", which holds on the others" + REMEDY)
                        : createOutcome.apply(
                                List.of(
                                        cause + ". A node that runs but is cut off serves levels below QUORUM"
                                                + " without it until it reconnects; at consistency level ALL such a change is refused"));
            });
        }

        /** Returns the keyspaces whose plans the change outdates. */
        private List<KeyspaceMetadata> listOutdatedKeyspaces(ClusterMetadata metadata) {
            return switch (change) {
                case SchemaChange.AlterTableOptions alteration -> findKeyspace(alteration.keyspace(), metadata);
                case SchemaChange.AddColumns _,
                        SchemaChange.DropColumns _,
                        TypeChange.AddField _,
                        TypeChange.RenameFields _ -> findKeyspace(scope.keyspace(), metadata);
                case RoleChange.AlterRole _, RoleChange.RevokePermissions _ -> metadata.getKeyspaces();
                default -> List.of();
            };
        }
    }

    private static List<KeyspaceMetadata> findKeyspace(@Nullable String name, ClusterMetadata metadata) {
        return Stream.ofNullable(name == null ? null : metadata.getKeyspace(name))
                .toList();
    }

    private static Stream<List<Integer>> streamReplicaGroups(List<KeyspaceMetadata> keyspaces) {
        return keyspaces.stream().flatMap(keyspace -> keyspace.listReplicaGroups().stream());
    }

    private static String describeNodes(List<String> addresses) {
        return addresses.size() + " of the nodes, "
                + addresses.stream().limit(MAX_LISTED_ADDRESS_COUNT).toList() + ",";
    }
}
