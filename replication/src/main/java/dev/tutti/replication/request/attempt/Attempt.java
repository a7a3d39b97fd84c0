package dev.tutti.replication.request.attempt;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.clock.PauseGuard;
import dev.tutti.replication.request.routing.Route;
import java.util.function.Predicate;

/**
 * One round of messages to a range's replicas on behalf of a request. Confined to the coordinator's event loop.
 */
public abstract class Attempt extends QuorumTracker implements ReplicaResponder {
    /** An attempt is overdue after an eighth of the timeout, so a demotion has five eighths of it left. */
    private static final int DEMOTION_CHECKS_PER_TIMEOUT = 4;

    protected final CoordinatorContext context;
    final CoordinatedRequest<?> request;
    public final Route route;
    public final long startNanos;

    private long id;
    private boolean isActive;

    /** Whether the local replica has answered, and the answer was held for a check of the clock. */
    protected boolean hasUncheckedLocalAnswer;

    private int refusingSlot;
    private ReplicaStatus refusal = ReplicaStatus.UNREACHABLE;

    protected Attempt(
            CoordinatedRequest<?> request, Route route, QuorumPolicy policy, int succeededMask, long nowNanos) {
        super(policy, succeededMask);
        this.context = request.context;
        this.request = request;
        this.route = route;
        startNanos = nowNanos;
    }

    /** Handles the response of an awaited replica, which stays awaited until this records its outcome. */
    protected abstract void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result);

    /** Reads what the attempt has asked a remote replica to append to its response, before that is handled. */
    protected void readTrailer(int slot, ByteReader trailer) {}

    /** Called while the attempt is slow: first at the hedge delay, then once more as overdue. */
    protected void hedge(boolean isOverdue) {}

    /** Replicas may delay a background request on purpose. */
    final void handleLate() {
        if (!request.isBackground) {
            context.slowReplicas.recordSlowReplicas(route, getAwaitedMask());
        }
    }

    final void handleOverdue() {
        context.peerHealth.suspectReplicas(route, getAwaitedMask());
        hedge(true);
        scheduleDemotionCheck();
    }

    private void scheduleDemotionCheck() {
        if (route.isPromoted() && isActive && !request.isFinished()) {
            context.shard.loop().schedule(context.timeoutNanos / DEMOTION_CHECKS_PER_TIMEOUT, this::checkDemotion);
        }
    }

    /** If the current replicas have answered, the request starts over after a demotion, unless it succeeds before. */
    private void checkDemotion() {
        if (isActive && route.needsDemotion(request.consistency, getSucceededMask() | getConditionalMask())) {
            var demotion = context.demotions.demoteIncomingReplicas(route, request.range);
            context.shard.loop().requireSuccess(demotion.thenRun(this::retryIfObsolete));
        } else {
            scheduleDemotionCheck();
        }
    }

    private void retryIfObsolete() {
        if (isActive && !request.isFinished() && !context.isCurrent(route, request.range)) {
            deactivate();
            request.retry(describeTimeout());
        }
    }

    final void deactivateIfActive() {
        if (isActive) {
            deactivate();
        }
    }

    protected final void activate() {
        id = context.attempts.add(this);
        isActive = true;
        request.recordAttempt(this);
    }

    /** Ends the attempt; later responses are ignored. */
    protected void deactivate() {
        isActive = false;
        context.attempts.remove(id);
    }

    /** Returns the key of the active attempt in the coordinator's {@link AttemptTable}. */
    protected final long getId() {
        return id;
    }

    protected final boolean isActive() {
        return isActive;
    }

    protected final boolean isAwaiting(int slot) {
        return isActive && slot < route.peers.length && (getAwaitedMask() & (1 << slot)) != 0;
    }

    protected final void receive(int slot, ReplicaStatus status, long detail, ReadResult result) {
        if (isAwaiting(slot)) {
            if (request.trace != null) {
                request.trace.recordEvent(
                        "Replica " + route.peers[slot].endpoint.address() + " " + status.describeResponse());
            }
            handleResponse(slot, status, detail, result);
        }
    }

    final void failRequestsTo(Predicate<Endpoint> isDisconnected) {
        for (int slot = 0; slot < route.peers.length; slot++) {
            if (isAwaiting(slot) && isDisconnected.test(route.peers[slot].endpoint)) {
                receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
            }
        }
    }

    /** Receives the local replica's response. */
    @Override
    public final void respond(ReplicaStatus status, long detail, ReadResult result) {
        if (status != ReplicaStatus.OK
                || !isAwaiting(route.localSlot)
                || !policy.isQuorum(1 << route.localSlot)
                || !request.dependsOnTime(result)) {
            receive(route.localSlot, status, detail, result);
            return;
        }
        // No other replica has to answer, so none would reveal that the request's time is wrong.
        RequestFailure unconfirmedFailure = request.describeUnconfirmedClock();
        hasUncheckedLocalAnswer = true;
        context.pauseGuard.checkLocalAnswer(request.wallOriginMicros, unconfirmedFailure != null, verdict -> {
            if (verdict == PauseGuard.Verdict.BEHIND) {
                failForUntrustedClock();
            } else if (verdict == PauseGuard.Verdict.UNANSWERED && unconfirmedFailure != null && isActive) {
                request.fail(unconfirmedFailure);
            }
            receive(route.localSlot, status, detail, result);
        });
    }

    protected void failForUntrustedClock() {
        if (isActive) {
            request.fail(request.describeUntrustedClock());
        }
    }

    /** Returns the coordinator's message buffer, holding the header of a request to the slot. */
    protected final ByteWriter beginMessage(int slot) {
        ByteWriter message = context.message.clear().writeLong(id).writeByte(slot);
        route.fence.writeTo(message);
        return message;
    }

    /** Sends and clears the buffer of {@link #beginMessage}, and returns whether the transport took it. */
    protected final boolean sendMessage(int slot, MessageType type) {
        boolean isSent = context.shard.transport().send(route.peers[slot].endpoint, type, context.message);
        context.message.clear();
        if (isSent && request.trace != null) {
            request.trace.recordEvent("Sent " + type + " to " + route.peers[slot].endpoint.address());
        }
        return isSent;
    }

    protected final Status recordRefusal(int slot, ReplicaStatus status) {
        // The request could have succeeded without an absent or unready replica, so its refusal hides no overload.
        boolean isLesserCause = status == ReplicaStatus.UNREACHABLE
                ? refusal != ReplicaStatus.UNREACHABLE
                : status == ReplicaStatus.NOT_READY && refusal == ReplicaStatus.OVERLOADED;
        if (!isLesserCause) {
            refusingSlot = slot;
            refusal = status;
        }
        if (status == ReplicaStatus.OVERLOADED) {
            context.slowReplicas.recordSlowReplicas(route, 1 << slot);
        }
        return recordFailure(slot);
    }

    /** Ends the attempt, and starts another once this shard has the epoch that the replica in slot reported. */
    protected final void retryAtEpoch(int slot, long epoch) {
        recordRefusal(slot, ReplicaStatus.STALE_METADATA);
        deactivate();
        request.enforceDeadline();
        var fetch = context.shard.metadata().fetchEpoch(epoch, route.peers[slot].endpoint.address());
        context.shard.loop().requireSuccess(fetch.thenRun(() -> request.retry(describeFailure())));
    }

    /** Returns the refusal that {@link #describeFailure} names. */
    protected final ReplicaStatus getRefusal() {
        return refusal;
    }

    /** Returns the text for {@link #getRefusal}, which came from slot. */
    protected String describeRefusal(int slot) {
        return refusal.getDescription();
    }

    protected final RequestFailure.Failed describeFailure() {
        String cause = "replica " + route.peers[refusingSlot].endpoint.address() + " " + describeRefusal(refusingSlot);
        QuorumPolicy.Group group = policy.getLimitingGroup(getSucceededMask());
        return new RequestFailure.Failed(
                group.requiredCount(),
                group.countReplicas(getSucceededMask()),
                Integer.bitCount(getFailedMask()),
                request.describeShortfall(cause),
                refusal == ReplicaStatus.OVERLOADED);
    }

    final void expire() {
        deactivateIfActive();
        request.fail(describeTimeout());
    }

    private RequestFailure describeTimeout() {
        QuorumPolicy.Group group = policy.getLimitingGroup(getSucceededMask());
        int requiredCount = group.requiredCount();
        int receivedCount = group.countReplicas(getSucceededMask());
        String cause = receivedCount + " of " + requiredCount + " required replicas answered before the timeout";
        return new RequestFailure.TimedOut(requiredCount, receivedCount, request.describeShortfall(cause));
    }
}
