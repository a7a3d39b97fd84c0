package dev.tutti.cql.ddl;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.RequestFailure;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits changes to the cluster's metadata log on behalf of a request. */
final class Proposals {
    private Proposals() {}

    /**
     * Proposes change. Once it is decided and in force, onDecided continues on the shard's loop; otherwise the request is answered.
     *
     * @param ignoredReason the rejection that IF [NOT] EXISTS turns into success, or null
     */
    static void propose(
            StatementAttempt attempt,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            Consumer<ClusterMetadata> onDecided) {
        long timestamp = attempt.getOptions().timestampMicros();
        MetadataChange identified =
                change instanceof SchemaChange schemaChange && timestamp != QueryOptions.NO_TIMESTAMP
                        ? schemaChange.withClientTimestamp(timestamp)
                        : change;
        EpochApplicationBarrier.checkMembers(
                attempt, identified, () -> submitChange(attempt, identified, ignoredReason, onDecided));
    }

    private static void submitChange(
            StatementAttempt attempt,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            Consumer<ClusterMetadata> onDecided) {
        ClusterService cluster = attempt.getShard().getCluster();
        long sendNanos = attempt.getContext().getSendNanos();
        Consumer<ClusterMetadata> precondition =
                createRoleCheck(attempt).andThen(latest -> cluster.requireNoLaterChange(change, latest, sendNanos));
        CompletableFuture<ClusterMetadata> proposal = change instanceof SchemaChange schemaChange
                ? cluster.proposeWithIntent(
                        schemaChange,
                        precondition,
                        EpochApplicationBarrier.requiresAllMembers(attempt),
                        sendNanos,
                        attempt.getPlannedMetadata())
                : cluster.propose(change, precondition);
        CompletableFuture<Runnable> nextStep = proposal.handle((decided, failure) -> failure == null
                ? () -> EpochApplicationBarrier.waitUntilInForce(
                        attempt, change, decided, true, () -> onDecided.accept(decided))
                : () -> handleFailure(attempt, change, ignoredReason, Futures.unwrap(failure)));
        attempt.continueAfter(nextStep, Runnable::run);
    }

    /** A rejection such as "does not exist" tells the client that an earlier drop is complete, so it waits too. */
    private static void handleFailure(
            StatementAttempt attempt, MetadataChange change, @Nullable Reason ignoredReason, Throwable failure) {
        if (!(failure instanceof ChangeFailedException rejection)) {
            attempt.fail(failure);
        } else if (rejection.getReason() == Reason.UNAVAILABLE) {
            attempt.getContext().recordRefusedChange();
            EpochApplicationBarrier.refuseChange(attempt, change, toError(attempt, change, rejection));
        } else if (rejection.getReason() == Reason.OUTCOME_UNKNOWN) {
            attempt.fail(toError(attempt, change, rejection));
        } else {
            if (rejection.getReason() == Reason.UNSAFE) {
                attempt.getContext().recordRefusedChange();
            }
            EpochApplicationBarrier.waitUntilInForce(
                    attempt,
                    change,
                    attempt.getShard().getCluster().getMetadata(),
                    false,
                    rejection.getReason() == ignoredReason
                            ? attempt::completeWithVoid
                            : () -> attempt.fail(toError(attempt, change, rejection)));
        }
    }

    /** The statement was authorized by this node's roles, which may be older than those that the change follows. */
    private static Consumer<ClusterMetadata> createRoleCheck(StatementAttempt attempt) {
        String roleName = attempt.getSession().getRoleName();
        ClusterMetadata planned = attempt.getPlannedMetadata();
        return latest -> {
            if (roleName != null && !Objects.equals(latest.getRole(roleName), planned.getRole(roleName))) {
                throw new ChangeFailedException(
                        Reason.INVALID,
                        "role " + roleName + " was changed or dropped, so nothing was changed; repeat the statement");
            }
        };
    }

    private static CqlException toError(
            StatementAttempt attempt, MetadataChange change, ChangeFailedException rejection) {
        String message = String.valueOf(rejection.getMessage());
        return switch (rejection.getReason()) {
            case ALREADY_EXISTS ->
                switch (change) {
                    case SchemaChange.CreateKeyspace create -> CqlException.alreadyExists(create.keyspace(), "");
                    case SchemaChange.CreateTable create ->
                        CqlException.alreadyExists(create.keyspace(), create.table());
                    default -> CqlException.invalid(message);
                };
            case NOT_FOUND, INVALID, UNSAFE -> CqlException.invalid(message);
            case UNAVAILABLE -> toWriteError(attempt, new RequestFailure.Unavailable(1, 0, message));
            case OUTCOME_UNKNOWN -> toWriteError(attempt, new RequestFailure.TimedOut(1, 0, message));
        };
    }

    private static CqlException toWriteError(StatementAttempt attempt, RequestFailure failure) {
        return Failures.toWriteError(attempt, failure, Failures.WriteType.SIMPLE);
    }
}
