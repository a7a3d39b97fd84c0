package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Assigns an HLC time to a mutation and checks it against the grace period. Each attempt gets a new HLC time. */
final class WriteRequest extends CoordinatedRequest<WriteAcknowledgement> {
    private final Mutation mutation;
    private final ClockDependency clockDependency;
    private boolean wasSent;

    WriteRequest(
            Coordinator coordinator,
            Mutation mutation,
            ClockDependency clockDependency,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        super(coordinator, mutation.key(), wallOriginMicros, consistency, callback);
        this.clockDependency = clockDependency;
        this.mutation = mutation;
    }

    @Override
    @Nullable
    RequestFailure startAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        if (!coordinator.shard.cluster().getTimeService().getClusterClock().isSet()) {
            return UNTRUSTED_CLOCK;
        }
        QuorumPolicy policy = route.getPolicy(consistency);
        int unreadyMask = coordinator.peerHealth.findUnreadyMask(route, range, aliveMask, nowNanos);
        if (!wasSent && unreadyMask != 0 && !policy.isQuorum(aliveMask & ~unreadyMask)) {
            return awaitReadiness(route, aliveMask, unreadyMask, nowNanos);
        }
        int fullMask = coordinator.peerHealth.findFullDiskMask(route, nowNanos);
        if (fullMask != 0 && !policy.isQuorum(aliveMask & ~fullMask) && !mutation.isDeletion()) {
            // Drivers show the message of this error, but not that of a WriteFailure.
            return new RequestFailure.Overloaded("The disk of replica "
                    + route.getFirstPeer(fullMask).endpoint.address()
                    + " is full, and too few other replicas have space for consistency level " + consistency
                    + ". Deletes, DROP and TRUNCATE still work");
        }
        long hlcTime = coordinator.hybridLogicalClock.generateHlcTime();
        // Storage and hints may still hold the rows of an earlier attempt.
        Mutation timedMutation =
                wasSent ? new Mutation(mutation.key(), mutation.rows().clone()) : mutation;
        Mutation.Times times = timedMutation.assignHlcTime(hlcTime);
        if (table.gracePolicy().isBackdated(times.minTimestamp(), hlcTime)) {
            return new RequestFailure.Invalid(
                    "timestamp " + times.minTimestamp() + " is older than the grace period of table " + table.name()
                            + ". " + table.gracePolicy().explainRefusal(hlcTime));
        }
        wasSent = true;
        new WriteAttempt(this, route, timedMutation, nowNanos).start(times, aliveMask);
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
        CompletableFuture<?> report = coordinator.peerHealth.refreshReadiness(route, unreadyMask, nowNanos);
        if (report == null) {
            return refusal;
        }
        coordinator.shard.loop().requireSuccess(report.thenRun(() -> retry(refusal)));
        return null;
    }

    /**
     * An expiry that is too early would erase the cell's previous value even if the write then fails. A timestamp needs the
     * check only if no remote replica's response has to bring a time.
     */
    @Override
    boolean needsClockCheck(Route route) {
        return clockDependency == ClockDependency.VALUE
                || (clockDependency == ClockDependency.TIMESTAMP
                        && route.localSlot != Route.NO_SLOT
                        && route.getPolicy(consistency).isQuorum(1 << route.localSlot))
                || mutation.hasExpiringAtom();
    }

    @Override
    boolean dependsOnTime(ReadResult result) {
        return !hasPassedClockCheck();
    }

    @Override
    @Nullable
    RequestFailure describeUnconfirmedClock() {
        return clockDependency == ClockDependency.NONE ? null : describeUntrustedClock();
    }

    @Override
    RequestFailure describeUntrustedClock() {
        return new RequestFailure.Failed(1, 0, 1, describeShortfall(UNTRUSTED_CLOCK.message()));
    }

    @Override
    String describeShortfall(String cause) {
        return "consistency level " + consistency + " was not confirmed: " + cause;
    }
}
