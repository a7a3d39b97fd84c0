package dev.tutti.cql.trace;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import dev.tutti.replication.request.SlowReplicas;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.scheduler.RequestPacer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the requests of one traced statement on, and records their starts and outcomes. */
public record TracingDataService(DataService delegate, RequestTrace trace) implements DataService {
    @Override
    public RequestPacer getPacer() {
        return delegate.getPacer();
    }

    @Override
    public SlowReplicas getSlowReplicas() {
        return delegate.getSlowReplicas();
    }

    @Override
    public long generateTimestamp(RequestTime time) {
        return delegate.generateTimestamp(time);
    }

    @Override
    public void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback) {
        trace.recordEvent("Asking a peer to confirm the clock");
        delegate.confirmClock(
                time, maxLagMicros, new TracingCallback<>(trace, callback, _ -> "The clock is confirmed"));
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        String target = " token " + mutation.key().token();
        trace.recordEvent("Writing " + mutation.rows().length + " bytes to" + target + " at " + consistency);
        delegate.write(
                mutation,
                time,
                clockDependency,
                consistency,
                new TracingCallback<>(trace, callback, _ -> "The write to" + target + " is durable"));
    }

    @Override
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        trace.recordEvent("Logging a batch of " + batch.mutations().size() + " partitions");
        delegate.writeBatch(
                batch,
                time,
                clockDependency,
                consistency,
                new TracingCallback<>(trace, callback, _ -> "The batch is durable"));
    }

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        String target = " token " + command.key().token();
        trace.recordEvent("Reading" + target + " at " + consistency);
        delegate.read(
                command,
                consistency,
                binding,
                new TracingCallback<>(
                        trace, callback, result -> "Read " + result.rows().length + " bytes of" + target));
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        trace.recordEvent(
                "Scanning the tokens " + command.firstToken() + " to " + command.lastToken() + " at " + consistency);
        delegate.listPartitions(
                command,
                consistency,
                new TracingCallback<>(
                        trace, callback, page -> "Scanned " + page.partitions().size() + " partitions"));
    }

    @Override
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        trace.recordEvent("Asking the replicas of token " + key.token() + " for earlier attempts of the request");
        delegate.detectRepeat(key, fingerprint, attempt, consistency, callback);
    }

    @Override
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        String description = statement.kind() + " of token " + statement.key().token();
        trace.recordEvent("Forwarding a " + description);
        delegate.forward(
                statement,
                ageNanos,
                new TracingCallback<>(trace, callback, _ -> "The " + description + " is executed"));
    }

    private record TracingCallback<T>(RequestTrace trace, RequestCallback<T> callback, Function<T, String> formatter)
            implements RequestCallback<T> {
        @Override
        public void onSuccess(T result) {
            trace.recordEvent(formatter.apply(result));
            callback.onSuccess(result);
        }

        @Override
        public void onFailure(RequestFailure failure) {
            trace.recordEvent("Failed: " + failure.message());
            callback.onFailure(failure);
        }

        @Override
        public boolean isBackground() {
            return callback.isBackground();
        }

        @Override
        public RequestTrace getTrace() {
            return trace;
        }
    }
}
