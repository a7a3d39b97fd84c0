package dev.tutti.replication.request.batch;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Atoms;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.batch.BatchAdmission.OldMutation;
import dev.tutti.replication.request.write.BatchWriteMode;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The first attempt of a logged batch, by its coordinator. Its mutations are ordinary writes. */
final class CoordinatedBatch extends BatchExecution {
    CoordinatedBatch(
            BatchCoordinator coordinator,
            BatchEntry entry,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        super(coordinator, entry, consistency, callback);
    }

    void start(RequestTime time, ClockDependency clockDependency, Runnable logListener) {
        checkAvailability(() -> logEntry(time, clockDependency, logListener));
    }

    private void logEntry(RequestTime time, ClockDependency clockDependency, Runnable logListener) {
        OldMutation old = coordinator.admission.findOldMutation(entry.mutations(), minTimestamps);
        if (old != null) {
            fail(
                    new RequestFailure.Invalid(
                            "timestamp " + old.timestamp()
                                    + " is older than half the grace period of table " + old.tableName()
                                    + ", or was so before that period or import_mode changed. That is the limit for a logged batch. Use an UNLOGGED batch"));
            return;
        }
        BatchState state = coordinator.hasUnlimitedReplays() ? BatchState.OPEN : BatchState.LOGGED;
        writeEntry(
                encodeRows(state, advanceTimestamp(), Atoms.NO_EXPIRY),
                time,
                clockDependency,
                BatchWriteMode.createTimed(coordinator.admission.reserveDeadline()),
                () -> handleLogged(logListener),
                this::fail);
    }

    private void handleLogged(Runnable logListener) {
        isLogged = true;
        coordinator.loggedCount++;
        Runnable writer = () -> {
            logListener.run();
            RequestTime time = readTime();
            runGroup(
                    entry.mutations(),
                    (mutation, answer) -> writeMutation(mutation, time, BatchWriteMode.ORDINARY, answer),
                    this::finish,
                    this::fail);
        };
        if (!coordinator.hasUnlimitedReplays() && isOlderThanTimeout()) {
            markStarted(writer);
        } else {
            writer.run();
        }
    }

    /** Under protocol version 5, the age of an unmarked batch shortens the outage that it survives. */
    private boolean isOlderThanTimeout() {
        long maxOldMicros =
                coordinator.getClusterMicros() - TimeUnit.NANOSECONDS.toMicros(coordinator.context.timeoutNanos);
        return Arrays.stream(minTimestamps).anyMatch(timestamp -> timestamp <= maxOldMicros);
    }
}
