package dev.tutti.cluster.log;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this node may plan statements by the schema and roles of its planning view. A statement that changes them waits
 * only so long for an unresponsive member, so the lease must end within that time unless the node can receive the
 * announcement and publish its epoch. Renewal is local and sends nothing. It stops in five cases:
 *
 * <ul>
 *   <li>The node knows a later schema or later roles than it can plan by, as with a full disk.
 *   <li>Its disk hangs, and it knows other members or replica sets than it has stored. Replicas would fence its requests,
 *       which would then time out. Drivers send a refused statement to another node instead.
 *   <li>An earlier process has recorded an epoch for which it refused statements, and the node has not fetched it again.
 *   <li>The first peer that this process reached has a later epoch, which a full disk may have made the node forget.
 *   <li>The lease has expired, as after a pause. The node then first fetches from a majority of the acceptors. If they
 *       stay unreachable it carries on, and replicas fence its requests; see journal/design/stale-metadata.md.
 * </ul>
 *
 * Confined to the control loop, but for {@link #isValid}, {@link #extendToStallStart} and {@link #getRefusedEpoch}.
 */
public final class MetadataLease {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLease.class);

    /** A pause just short of one lease, and then one lease without a durable epoch, end before the statement does. */
    private static final double LEASE_INTERVALS = 0.47 * EpochBroadcaster.MEMBER_WAIT_INTERVALS;

    private static final double RENEWAL_INTERVALS = 0.2;
    private static final double CONFIRMATION_TIMEOUT_INTERVALS = 2;
    private static final double MAX_WAIT_INTERVALS = 2.5;

    /** The time after a stall in which the shards read the requests that arrived during it. */
    private static final double BACKLOG_INTERVALS = 1;

    /** Exceeds any pause that the monotonic clock does not show. */
    private static final long MAX_UNMEASURED_PAUSE_NANOS = TimeUnit.DAYS.toNanos(365);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final StallHistory stalls = new StallHistory();
    private final RefusalRecord refusal;
    private volatile long expiryNanos;
    private long lastTickNanos;
    private @Nullable Confirmation confirmation;

    /** Shared by all callers that wait for the lease. */
    private @Nullable CompletableFuture<Boolean> renewal;

    private boolean isRefusing;

    /** The epoch of the first peer that this process reached, or 0. */
    private long firstPeerEpoch;

    /**
     * Unless refusal has an epoch, the lease starts valid, since a starting node exchanges epochs with its
     * neighbours before it serves.
     */
    public MetadataLease(MemberContext context, EpochFetcher fetcher, RefusalRecord refusal) {
        this.context = context;
        this.fetcher = fetcher;
        this.refusal = refusal;
        boolean lacksEpoch = refusal.getEpoch() > context.getMetadata().getEpoch();
        lastTickNanos = context.getNowNanos();
        expiryNanos = lastTickNanos + context.toNanos(lacksEpoch ? -LEASE_INTERVALS : LEASE_INTERVALS);
        context.loop().scheduleRepeatedly(context.toNanos(RENEWAL_INTERVALS), this::tick);
    }

    public boolean isValid(long nowNanos) {
        return nowNanos - expiryNanos < 0;
    }

    /** Completes with true once the lease is valid, or with false if that takes too long. */
    public CompletableFuture<Boolean> waitUntilValid() {
        if (isValid(context.getNowNanos()) || isRefusing) {
            return CompletableFuture.completedFuture(!isRefusing);
        }
        if (renewal == null) {
            var newRenewal = new CompletableFuture<Boolean>();
            renewal = newRenewal;
            context.loop().schedule(context.toNanos(MAX_WAIT_INTERVALS), () -> refuseIfWaiting(newRenewal));
        }
        return renewal;
    }

    /** Call it for each answer of a peer, before that answer can confirm the clock and so let the node coordinate. */
    public void recordPeerEpoch(long epoch) {
        if (firstPeerEpoch == 0) {
            firstPeerEpoch = epoch;
            if (epoch > context.getMetadata().getEpoch()) {
                expiryNanos = context.getNowNanos() - context.toNanos(LEASE_INTERVALS);
            }
        }
    }

    /** Returns whether this node plans no statement by a schema or roles from before epoch, even after a reboot. */
    boolean tryRefuseUntil(long epoch) {
        if (context.log().getHeadEpoch() < epoch) {
            return false;
        }
        if (context.log().hasStoredSchemaAndRoles()) {
            return true;
        }
        // An expired lease is renewed only once the node plans by the schema and roles of the head.
        if (isValid(context.getNowNanos()) && !plansByHead()) {
            return false;
        }
        refusal.setEpoch(Math.max(refusal.getEpoch(), epoch));
        return refusal.isDurable();
    }

    private boolean plansByHead() {
        return context.log().getHead().hasSameSchemaAndRoles(context.log().getPlanningMetadata());
    }

    /** See {@link dev.tutti.cluster.MetadataView#getRefusedEpoch}. */
    public long getRefusedEpoch() {
        return refusal.getEpoch();
    }

    /** Returns whether the node refuses statements until it has an epoch that it has heard of. */
    public boolean lacksKnownEpoch() {
        return context.log().getHeadEpoch() < getRequiredEpoch();
    }

    /** The operator's override: stops waiting for epochs after the head, whose holders may be lost. */
    public void trustHead() {
        long headEpoch = context.log().getHeadEpoch();
        refusal.setEpoch(Math.min(refusal.getEpoch(), headEpoch));
        firstPeerEpoch = Math.min(firstPeerEpoch, headEpoch);
    }

    private long getRequiredEpoch() {
        return Math.max(firstPeerEpoch, refusal.getEpoch());
    }

    /** Ends the lease after a pause that the monotonic clock does not show. */
    public void expire() {
        recordStall(context.getNowNanos() - MAX_UNMEASURED_PAUSE_NANOS);
        expiryNanos = context.getNowNanos() - context.toNanos(LEASE_INTERVALS);
        confirmation = new Confirmation(context.getNowNanos());
        tick();
    }

    /** Returns the start of a stall during which a request that was read at readNanos may have arrived, or else readNanos. */
    public long getEarliestArrivalNanos(long readNanos) {
        if (hasStalled(context.getNowNanos())) {
            recordStall(lastTickNanos);
        }
        return extendToStallStart(readNanos);
    }

    /** Equals {@link #getEarliestArrivalNanos} if the lease has been valid since readNanos, because a renewal follows the record of a stall. */
    public long extendToStallStart(long readNanos) {
        return stalls.extendToStallStart(readNanos);
    }

    private void recordStall(long startNanos) {
        stalls.recordStall(startNanos, context.getNowNanos() + context.toNanos(BACKLOG_INTERVALS));
    }

    private void refuseIfWaiting(CompletableFuture<Boolean> awaitedRenewal) {
        if (!awaitedRenewal.isDone()) {
            LOGGER.warn(
                    "refusing statements until epoch {} is confirmed and durable",
                    Math.max(context.log().getHeadEpoch(), getRequiredEpoch()));
            isRefusing = true;
            renewal = null;
            awaitedRenewal.complete(false);
        }
    }

    private void tick() {
        long nowNanos = context.getNowNanos();
        if (hasStalled(nowNanos)) {
            recordStall(lastTickNanos);
            confirmation = new Confirmation(nowNanos);
        }
        lastTickNanos = nowNanos;
        context.log().advancePlanningEpoch();
        if (confirmation != null) {
            confirmation.askAcceptors();
        }
        tryRenew();
    }

    private boolean hasStalled(long nowNanos) {
        return nowNanos - lastTickNanos >= context.toNanos(LEASE_INTERVALS);
    }

    private void tryRenew() {
        long nowNanos = context.getNowNanos();
        if (hasStalled(nowNanos) || (confirmation != null && !confirmation.hasEnded(nowNanos))) {
            return;
        }
        confirmation = null;
        if (lacksKnownEpoch() || !plansByHead()) {
            return;
        }
        if (hasUnstorableRoutes()) {
            return;
        }
        expiryNanos = lastTickNanos + context.toNanos(LEASE_INTERVALS);
        isRefusing = false;
        if (context.log().hasStoredSchemaAndRoles()) {
            refusal.setEpoch(0);
        }
        CompletableFuture<Boolean> completedRenewal = renewal;
        renewal = null;
        if (completedRenewal != null) {
            completedRenewal.complete(true);
        }
    }

    private boolean hasUnstorableRoutes() {
        MetadataLog log = context.log();
        return log.isDiskHung()
                && log.getHeadEpoch() > log.getPlanningMetadata().getEpoch();
    }

    /** The fetches that follow one stall. */
    private final class Confirmation {
        private final long startNanos;
        private final Set<Integer> askedIds = new HashSet<>();
        private final Set<Integer> answeredIds = new HashSet<>(Set.of(context.localNodeId()));

        Confirmation(long startNanos) {
            this.startNanos = startNanos;
        }

        /** Repeats the fetches that failed, since peers may have closed their connections during the stall. */
        void askAcceptors() {
            ClusterMetadata head = context.log().getHead();
            for (int nodeId : head.getAcceptorIds()) {
                if (!answeredIds.contains(nodeId) && askedIds.add(nodeId)) {
                    var fetch = fetcher.fetchLatest(
                            context.getControlEndpoint(head, nodeId).address());
                    context.loop().requireSuccess(fetch.handle((_, failure) -> recordResult(nodeId, failure == null)));
                }
            }
        }

        private boolean recordResult(int nodeId, boolean isAnswered) {
            askedIds.remove(nodeId);
            if (isAnswered) {
                answeredIds.add(nodeId);
                context.loop().requireSuccess(context.log().waitUntilPublished().thenRun(MetadataLease.this::tryRenew));
            }
            return isAnswered;
        }

        boolean hasEnded(long nowNanos) {
            var acceptorIds = context.log().getHead().getAcceptorIds();
            return QuorumPolicy.isMajority(
                            acceptorIds.stream().filter(answeredIds::contains).count(), acceptorIds.size())
                    || nowNanos - startNanos >= context.toNanos(CONFIRMATION_TIMEOUT_INTERVALS);
        }
    }
}
