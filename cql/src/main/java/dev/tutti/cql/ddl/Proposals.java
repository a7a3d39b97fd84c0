package dev.tutti.cql.ddl;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.schema.SchemaChangeOutcome;
import dev.tutti.cluster.schema.SchemaStatement;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.RequestFailure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands a schema or role statement to the cluster, and turns the outcome into a response. */
final class Proposals {
    private Proposals() {}

    /**
     * Once change is applied and in force, onApplied continues on the shard's loop; otherwise the request is answered.
     *
     * @param ignoredReason the rejection that IF [NOT] EXISTS turns into success, or null
     */
    static void propose(
            StatementAttempt attempt,
            MetadataChange change,
            @Nullable Reason ignoredReason,
            Consumer<ClusterMetadata> onApplied) {
        QueryOptions options = attempt.getOptions();
        var statement = new SchemaStatement(
                change,
                ignoredReason,
                options.timestampMicros(),
                attempt.getContext().getArrivalNanos(),
                attempt.getPlannedMetadata(),
                attempt.getSession().getRoleName(),
                QueryOptions.CONSISTENCY_NAMES.get(options.consistencyCode()).equals("ALL"),
                attempt.getShard().getSettings().toSchemaChangeSettings());
        attempt.continueAfter(attempt.getShard().getCluster().getSchemaChanges().execute(statement), outcome -> {
            switch (outcome) {
                case SchemaChangeOutcome.Applied(var warnings) -> {
                    warnings.forEach(attempt.getContext()::addWarning);
                    onApplied.accept(attempt.getShard().getCluster().getMetadata());
                }
                case SchemaChangeOutcome.Unchanged(var warnings) -> {
                    warnings.forEach(attempt.getContext()::addWarning);
                    attempt.completeWithVoid();
                }
                case SchemaChangeOutcome.Rejected(var reason, var message) ->
                    attempt.fail(toError(change, reason, message));
                case SchemaChangeOutcome.Unavailable(int requiredCount, int aliveCount, var message) ->
                    failAttempt(attempt, new RequestFailure.Unavailable(requiredCount, aliveCount, message));
                // No driver repeats a statement after WriteTimeout, whereas the Python driver does after TruncateError.
                case SchemaChangeOutcome.Unknown(var message) ->
                    failAttempt(attempt, new RequestFailure.TimedOut(1, 0, message));
            }
        });
    }

    private static CqlException toError(MetadataChange change, Reason reason, String message) {
        return switch (change) {
            case SchemaChange.CreateKeyspace create
            when reason == Reason.ALREADY_EXISTS -> CqlException.alreadyExists(create.keyspace(), "");
            case SchemaChange.CreateTable create
            when reason == Reason.ALREADY_EXISTS -> CqlException.alreadyExists(create.keyspace(), create.table());
            default -> CqlException.invalid(message);
        };
    }

    private static void failAttempt(StatementAttempt attempt, RequestFailure failure) {
        attempt.fail(Failures.toWriteError(attempt, failure, Failures.WriteType.SIMPLE));
    }
}
