package dev.tutti.cql.ddl;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.Request;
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
     * Proposes change. Once it is decided and in force, onDecided continues on the request's loop; otherwise the request is answered.
     *
     * @param ignoredReason the rejection that IF [NOT] EXISTS turns into success, or null
     */
    static void propose(
            Request request,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            Consumer<ClusterMetadata> onDecided) {
        long timestamp = request.getOptions().timestampMicros();
        MetadataChange identified =
                change instanceof SchemaChange schemaChange && timestamp != QueryOptions.NO_TIMESTAMP
                        ? schemaChange.withClientTimestamp(timestamp)
                        : change;
        EpochApplicationBarrier.checkMembers(
                request, identified, () -> submitChange(request, identified, ignoredReason, onDecided));
    }

    private static void submitChange(
            Request request,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            Consumer<ClusterMetadata> onDecided) {
        ClusterService cluster = request.getShard().getCluster();
        long sendNanos = request.getSendNanos();
        Consumer<ClusterMetadata> precondition =
                createRoleCheck(request).andThen(latest -> cluster.requireNoLaterChange(change, latest, sendNanos));
        CompletableFuture<ClusterMetadata> proposal = change instanceof SchemaChange schemaChange
                ? cluster.proposeWithIntent(
                        schemaChange,
                        precondition,
                        EpochApplicationBarrier.requiresAllMembers(request),
                        sendNanos,
                        request.getPlannedMetadata())
                : cluster.propose(change, precondition);
        CompletableFuture<Runnable> nextStep = proposal.handle((decided, failure) -> failure == null
                ? () -> EpochApplicationBarrier.waitUntilInForce(
                        request, change, decided, true, () -> onDecided.accept(decided))
                : () -> handleFailure(request, change, ignoredReason, Futures.unwrap(failure)));
        request.continueAfter(nextStep, Runnable::run);
    }

    /** A rejection such as "does not exist" tells the client that an earlier drop is complete, so it waits too. */
    private static void handleFailure(
            Request request, MetadataChange change, @Nullable Reason ignoredReason, Throwable failure) {
        if (!(failure instanceof ChangeFailedException rejection)) {
            request.fail(failure);
        } else if (rejection.getReason() == Reason.UNAVAILABLE) {
            request.recordRefusedChange();
            EpochApplicationBarrier.refuseChange(request, change, toError(request, change, rejection));
        } else if (rejection.getReason() == Reason.OUTCOME_UNKNOWN) {
            request.fail(toError(request, change, rejection));
        } else {
            if (rejection.getReason() == Reason.UNSAFE) {
                request.recordRefusedChange();
            }
            EpochApplicationBarrier.waitUntilInForce(
                    request,
                    change,
                    request.getShard().getCluster().getMetadata(),
                    false,
                    rejection.getReason() == ignoredReason
                            ? request::completeWithVoid
                            : () -> request.fail(toError(request, change, rejection)));
        }
    }

    /** The statement was authorized by this node's roles, which may be older than those that the change follows. */
    private static Consumer<ClusterMetadata> createRoleCheck(Request request) {
        String roleName = request.getSession().getRoleName();
        ClusterMetadata planned = request.getPlannedMetadata();
        return latest -> {
            if (roleName != null && !Objects.equals(latest.getRole(roleName), planned.getRole(roleName))) {
                throw new ChangeFailedException(
                        Reason.INVALID,
                        "role " + roleName + " was changed or dropped, so nothing was changed; repeat the statement");
            }
        };
    }

    private static CqlException toError(Request request, MetadataChange change, ChangeFailedException rejection) {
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
            case UNAVAILABLE -> toWriteError(request, new RequestFailure.Unavailable(1, 0, message));
            case OUTCOME_UNKNOWN -> toWriteError(request, new RequestFailure.TimedOut(1, 0, message));
        };
    }

    private static CqlException toWriteError(Request request, RequestFailure failure) {
        return Failures.toWriteError(request, failure, Failures.WriteType.SIMPLE);
    }
}
