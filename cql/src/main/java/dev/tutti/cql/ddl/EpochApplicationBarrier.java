package dev.tutti.cql.ddl;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RoleChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.TypeChange;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.RequestFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the response to a change until it is in force. A change that invalidates writes or removes a permission is
 * pending until every member has applied it, and it and every later statement about the same object wait for that.
 * Other changes that outdate plans wait until no QUORUM request can succeed without knowing them.
 */
final class EpochApplicationBarrier {
    private static final int MAX_LISTED_ADDRESS_COUNT = 10;
    private static final String REMEDY =
            ". Repeat the statement once they are back, or after tutti remove-node if they are lost for good";

    private EpochApplicationBarrier() {}

    /** Runs continuation on the shard's loop unless the change needs a member that is unresponsive. */
    static void checkMembers(StatementAttempt attempt, MetadataChange change, Runnable continuation) {
        ClusterMetadata planned = attempt.getPlannedMetadata();
        boolean isPending = !ChangeScope.of(change)
                .findPendingChanges(MetadataEditor.previewChange(
                        planned, change, attempt.getTime().wallMicros()))
                .isEmpty();
        boolean isRequested = isAtAll(attempt)
                && (isPending || !selectAffectedKeyspaces(change, planned).isEmpty());
        // A revocation is decided even so, since it then holds on the other members.
        boolean isRequired = isPending && !(change instanceof RoleChange) && !allowsUnresponsiveNodes(attempt);
        if (!isRequested && !isRequired) {
            continuation.run();
            return;
        }
        attempt.continueAfter(
                attempt.getShard().getCluster().findUnresponsiveMembers(planned.getEpoch()), unresponsive -> {
                    if (!unresponsive.isEmpty()) {
                        int memberCount = Math.max(planned.getNodes().size(), unresponsive.size());
                        String message = "Nothing was changed: " + (isRequired ? "" : "at consistency level ALL ")
                                + "the statement needs every node, but " + describeNodes(unresponsive)
                                + " did not answer" + REMEDY
                                + (isRequired
                                        ? ". cql.allow_changes_with_silent_nodes=true permits it, but a node that is only cut"
                                                + " off then acknowledges writes below QUORUM that are lost"
                                        : "");
                        var failure =
                                new RequestFailure.Unavailable(memberCount, memberCount - unresponsive.size(), message);
                        refuseChange(attempt, change, Failures.toReadError(attempt, failure));
                    } else {
                        continuation.run();
                    }
                });
    }

    /**
     * Answers with refusal, unless the request may be a driver's repeat of one that has invalidated writes or still
     * can. The application sees only the last answer, which must then leave the outcome unknown.
     */
    static void refuseChange(StatementAttempt attempt, MetadataChange change, CqlException refusal) {
        ChangeScope scope = ChangeScope.of(change);
        if (!scope.mayVoid() || change instanceof RoleChange) {
            attempt.fail(refusal);
            return;
        }
        ClusterService cluster = attempt.getShard().getCluster();
        List<ChangeIntent> intents = cluster.getMetadata().getIntents().stream()
                .filter(intent -> intent.coversAnyPath(scope.paths()))
                .toList();
        attempt.continueAfter(cluster.waitUntilIntentsEnd(intents), haveEnded -> {
            if (haveEnded && scope.findPendingChanges(cluster.getMetadata()).isEmpty()) {
                throw refusal;
            }
            throw createTimeout(
                    attempt,
                    "an earlier attempt or statement " + (haveEnded ? "has changed" : "may still change")
                            + " the same object, and this attempt was refused (" + refusal.getMessage() + ")");
        });
    }

    /** Returns whether a schema change that invalidates writes needs the answer of every member. */
    static boolean requiresAllMembers(StatementAttempt attempt) {
        return isAtAll(attempt) || !allowsUnresponsiveNodes(attempt);
    }

    private static boolean isAtAll(StatementAttempt attempt) {
        return QueryOptions.CONSISTENCY_NAMES
                .get(attempt.getOptions().consistencyCode())
                .equals("ALL");
    }

    private static boolean allowsUnresponsiveNodes(StatementAttempt attempt) {
        return attempt.getShard().getSettings().allowChangesWithSilentNodes();
    }

    /**
     * Runs continuation on the shard's loop once the outcome of change is in force; otherwise answers the request.
     *
     * @param latest contains the change, or is at least the epoch against which it was rejected
     */
    static void waitUntilInForce(
            StatementAttempt attempt,
            MetadataChange change,
            ClusterMetadata latest,
            boolean isApplied,
            Runnable continuation) {
        ChangeScope scope = ChangeScope.of(change);
        List<PendingChange> pendingChanges = scope.findPendingChanges(latest);
        List<KeyspaceMetadata> keyspaces = isApplied ? selectAffectedKeyspaces(change, latest) : List.of();
        boolean isPending = !pendingChanges.isEmpty();
        if (!isPending && keyspaces.isEmpty()) {
            continuation.run();
            return;
        }
        boolean isRoleChange = change instanceof RoleChange;
        // A change that invalidates nothing stays available while the only replica of a range is down.
        Stream<List<Integer>> replicaGroups = isPending
                ? Stream.concat(
                        streamReplicaGroups(
                                isRoleChange ? latest.getKeyspaces() : findKeyspace(scope.keyspace(), latest)),
                        pendingChanges.stream().flatMap(pending -> pending.replicaGroups().stream()))
                : streamReplicaGroups(keyspaces).filter(nodeIds -> nodeIds.size() > 1);
        // The holder of a revoked right chooses the consistency level, so quorums never suffice for a revocation.
        boolean needsAllMembers =
                isAtAll(attempt) || (isPending && (isRoleChange || !allowsUnresponsiveNodes(attempt)));
        waitForEpochApplication(attempt, replicaGroups.toList(), latest.getEpoch(), needsAllMembers, continuation);
    }

    private static void waitForEpochApplication(
            StatementAttempt attempt,
            List<List<Integer>> replicaGroups,
            long epoch,
            boolean needsAllMembers,
            Runnable continuation) {
        ClusterService cluster = attempt.getShard().getCluster();
        var epochApplication = (needsAllMembers
                        ? cluster.waitUntilMembersApplyEpoch(epoch)
                        : cluster.waitUntilQuorumsApplyEpoch(replicaGroups, epoch))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(createTimeout(
                        attempt, String.valueOf(Futures.unwrap(failure).getMessage()))));
        attempt.continueAfter(epochApplication, unresponsive -> {
            if (!unresponsive.isEmpty()) {
                String cause = describeNodes(unresponsive) + " did not confirm the change";
                if (needsAllMembers) {
                    throw createTimeout(attempt, cause + ", which holds on the others" + REMEDY);
                }
                attempt.getContext()
                        .addWarning(cause + ". A node that runs but is cut off serves levels below QUORUM without it"
                                + " until it reconnects; at consistency level ALL such a change is refused");
            }
            continuation.run();
        });
    }

    private static String describeNodes(List<String> addresses) {
        return addresses.size() + " of the nodes, "
                + addresses.stream().limit(MAX_LISTED_ADDRESS_COUNT).toList() + ",";
    }

    /** Returns the keyspaces whose plans the change outdates. */
    private static List<KeyspaceMetadata> selectAffectedKeyspaces(MetadataChange change, ClusterMetadata metadata) {
        return switch (change) {
            case SchemaChange.AddColumns addition -> findKeyspace(addition.keyspace(), metadata);
            case SchemaChange.DropColumns drop -> findKeyspace(drop.keyspace(), metadata);
            case SchemaChange.AlterTableOptions alteration -> findKeyspace(alteration.keyspace(), metadata);
            case TypeChange.AddField addition -> findKeyspace(addition.keyspace(), metadata);
            case TypeChange.RenameFields renaming -> findKeyspace(renaming.keyspace(), metadata);
            case RoleChange.AlterRole _, RoleChange.RevokePermissions _ -> metadata.getKeyspaces();
            default -> List.of();
        };
    }

    private static List<KeyspaceMetadata> findKeyspace(@Nullable String name, ClusterMetadata metadata) {
        return Stream.ofNullable(name == null ? null : metadata.getKeyspace(name))
                .toList();
    }

    private static Stream<List<Integer>> streamReplicaGroups(List<KeyspaceMetadata> keyspaces) {
        return keyspaces.stream().flatMap(keyspace -> keyspace.listReplicaGroups().stream());
    }

    /** No driver repeats a statement after this error, whereas the Python driver does after TruncateError. */
    private static CqlException createTimeout(StatementAttempt attempt, String cause) {
        return Failures.toWriteError(attempt, new RequestFailure.TimedOut(1, 0, cause), Failures.WriteType.SIMPLE);
    }
}
