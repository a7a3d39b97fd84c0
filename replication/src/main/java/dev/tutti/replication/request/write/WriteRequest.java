package dev.tutti.replication.request.write;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.CoordinatedRequest;
import dev.tutti.replication.request.routing.Route;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Assigns an HLC time to a mutation and checks it against the grace period. Each attempt gets a new HLC time. */
sealed class WriteRequest extends CoordinatedRequest<WriteAcknowledgement>
        permits BatchWriteRequest, LocalFirstWriteRequest {
    final WriteCoordinator writes;

    private final Mutation mutation;
    private final ClockDependency clockDependency;

    /** Whether storing the mutation does harm if its time is too early. An expiry time would erase the cell's previous value. */
    private final boolean needsCurrentTime;

    boolean wasSent;

    WriteRequest(
            WriteCoordinator writes,
            Mutation mutation,
            ClockDependency clockDependency,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        super(writes.context, mutation.key(), wallOriginMicros, consistency, callback);
        this.clockDependency = clockDependency;
        this.writes = writes;
        this.mutation = mutation;
        needsCurrentTime =
                clockDependency == ClockDependency.VALUE || mutation.hasExpiringAtom(writes.atomCursor.get());
    }

    @Override
    @Nullable
    protected RequestFailure startAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        if (!context.shard.cluster().getTimeService().getClusterClock().isSet()) {
            return UNTRUSTED_CLOCK;
        }
        QuorumPolicy policy = route.getPolicy(consistency);
        int unreadyMask = context.peerHealth.findUnreadyMask(route, range, aliveMask, nowNanos);
        if (!wasSent && unreadyMask != 0 && !policy.isQuorum(aliveMask & ~unreadyMask)) {
            return awaitReadiness(route, aliveMask, unreadyMask, nowNanos);
        }
        int fullMask = context.peerHealth.findFullDiskMask(route, nowNanos);
        if (fullMask != 0 && !policy.isQuorum(aliveMask & ~fullMask) && !mutation.isDeletion() && !isReplay()) {
            // Drivers show the message of this error, but not that of a WriteFailure.
            var refusal = new RequestFailure.Overloaded("The disk of replica "
                    + route.getFirstPeer(fullMask).endpoint.address()
                    + " is full, and too few other replicas have space for consistency level " + consistency
                    + ". Deletes, DROP and TRUNCATE still work");
            return refuseOrAwaitDemotion(route, aliveMask & ~fullMask, refusal);
        }
        return startAvailableAttempt(table, route, aliveMask, nowNanos);
    }

    /** Continues {@link #startAttempt} once enough replicas are alive, ready and have space. */
    @Nullable
    RequestFailure startAvailableAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        long hlcTime = writes.hybridLogicalClock.generateHlcTime();
        // Storage and hints may still hold the rows of an earlier attempt.
        Mutation timedMutation =
                wasSent ? new Mutation(mutation.key(), mutation.rows().clone()) : mutation;
        Mutation.Times times = getCheckedTimes(timedMutation.assignMarkedHlcTime(hlcTime, writes.atomCursor.get()));
        if (table.gracePolicy().isBackdated(times.minTimestamp(), times.maxHlcTime()) && !isReplay()) {
            return new RequestFailure.Invalid(
                    "timestamp " + times.minTimestamp() + " is older than the grace period of table " + table.name()
                            + ". " + table.gracePolicy().explainRefusal(times.maxHlcTime()));
        }
        return sendMutation(route, timedMutation, times, aliveMask, nowNanos);
    }

    /** Starts an attempt and sets wasSent, or returns why it has sent nothing. */
    @Nullable
    RequestFailure sendMutation(
            Route route, Mutation timedMutation, Mutation.Times times, int aliveMask, long nowNanos) {
        WriteAttempt attempt = needsCurrentTime && !hasPassedClockCheck() && route.remoteMask != 0
                ? new ClockCheckedWriteAttempt(this, route, timedMutation, times, !wasSent, nowNanos)
                : new WriteAttempt(this, route, timedMutation, times, nowNanos);
        wasSent = true;
        attempt.start(aliveMask);
        return null;
    }

    /** Starts over once a peer has said whether it is rebuilding, or returns the refusal if all have just said so. */
    private @Nullable RequestFailure awaitReadiness(Route route, int aliveMask, int unreadyMask, long nowNanos) {
        QuorumPolicy.Group group = route.getPolicy(consistency).getLimitingGroup(aliveMask & ~unreadyMask);
        var refusal = new RequestFailure.Unavailable(
                group.requiredCount(),
                group.countReplicas(aliveMask & ~unreadyMask),
                "Cannot achieve consistency level " + consistency + ": replica "
                        + route.getFirstPeer(unreadyMask).endpoint.address()
                        + " is rebuilding, unreachable or waits for all other replicas to confirm its disk, and too few others"
                        + " are alive; start them, or see tutti status and tutti trust-disk");
        CompletableFuture<?> report = context.peerHealth.refreshReadiness(route, unreadyMask, nowNanos);
        if (report == null) {
            return refuseOrAwaitDemotion(route, aliveMask & ~unreadyMask, refusal);
        }
        context.shard.loop().requireSuccess(report.thenRun(() -> retry(refusal)));
        return null;
    }

    /**
     * Remote replicas check the time themselves, unless none has to answer. A node that counts as cut off asks first too, so
     * that its refusal can say that nothing was sent.
     */
    @Override
    protected boolean needsClockCheck(Route route) {
        if (!needsCurrentTime && clockDependency == ClockDependency.NONE) {
            return false;
        }
        if (route.localSlot != Route.NO_SLOT && route.getPolicy(consistency).isQuorum(1 << route.localSlot)) {
            return true;
        }
        return needsCurrentTime && context.pauseGuard.isCutOff();
    }

    /** See {@link BatchWriteMode#completeHlcTime}. */
    Mutation.Times getCheckedTimes(Mutation.Times times) {
        return times;
    }

    /** See {@link BatchWriteMode#isReplay}. */
    boolean isReplay() {
        return false;
    }

    long getElapsedNanos() {
        return context.shard.getMonotonicNanos() - startNanos;
    }

    long getWallOriginMicros() {
        return wallOriginMicros;
    }

    @Override
    protected boolean dependsOnTime(ReadResult result) {
        return !hasPassedClockCheck();
    }

    @Override
    @Nullable
    protected RequestFailure describeUnconfirmedClock() {
        return clockDependency == ClockDependency.NONE ? null : describeUntrustedClock();
    }

    @Override
    protected RequestFailure describeUntrustedClock() {
        return new RequestFailure.Failed(1, 0, 1, describeShortfall(UNTRUSTED_CLOCK.message()));
    }

    @Override
    protected String describeShortfall(String cause) {
        return "consistency level " + consistency + " was not confirmed: " + cause;
    }
}
