package dev.tutti.replication.request.forward;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.attempt.SequenceTable;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import dev.tutti.replication.request.routing.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each statement to a live replica of its partition. It turns to another only if the first has certainly not
 * executed the statement, or if that is a read. A conditional update is not executed before this class has confirmed that
 * it still waits. Other silence is an unknown outcome, which is reported once the statement's deadline has passed on every
 * correct clock. Confined to the shard's event loop.
 */
public final class StatementForwarder {
    /** A replica is asked whether it still answers after this part of the timeout. */
    static final int OVERDUE_DIVISOR = 8;

    /** A power of two. Partitions that share a slot only seem busier than they are, which costs a hop. */
    private static final int PARTITION_SLOT_COUNT = 4096;

    /**
     * With this many statements in flight, a partition's next one goes to the common replica, which combines those of all
     * coordinators. See journal/design/counters.md.
     */
    private static final int BUSY_STATEMENT_COUNT = 3;

    /** A round answers all statements at once, so their count alone would make a busy partition seem idle. */
    private static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final long[] busyEndNanosBySlot = new long[PARTITION_SLOT_COUNT];
    private final int[] inFlightCountsBySlot = new int[PARTITION_SLOT_COUNT];
    private final CoordinatorContext context;
    private final ShardContext shard;
    private final ForwardingServer localServer;
    private final long overdueNanos;
    private final long deadlineDelayMicros;
    private final long maxWaitNanos;
    private final SequenceTable<Request> requests;
    private final Map<Endpoint, ForwardingSession> sessions = new HashMap<>();
    private final ByteWriter message = new ByteWriter();
    private boolean isSweepScheduled;

    public StatementForwarder(CoordinatorContext context, ForwardingServer localServer, long maxClockOffsetMicros) {
        this.context = context;
        this.localServer = localServer;
        shard = context.shard;
        overdueNanos = context.timeoutNanos / OVERDUE_DIVISOR;
        // The cluster clock of the replica may be ahead of this one, or behind it, by the allowed offset.
        deadlineDelayMicros = TimeUnit.NANOSECONDS.toMicros(context.timeoutNanos) + maxClockOffsetMicros;
        maxWaitNanos = context.timeoutNanos + TimeUnit.MICROSECONDS.toNanos(2 * maxClockOffsetMicros);
        requests = new SequenceTable<>(shard.loop().getRandom().nextLong(Long.MAX_VALUE / 2));
        shard.transport().setHandler(MessageType.FORWARD_RESPONSE, this::handleResponse);
        shard.transport().setHandler(MessageType.ORIGIN_REQUEST, this::handleOriginRequest);
        shard.transport().addDisconnectListener(endpoint -> {
            ForwardingSession session = sessions.get(endpoint);
            if (session != null) {
                session.close();
            }
        });
    }

    public ForwardingServer getLocalServer() {
        return localServer;
    }

    /** See {@link dev.tutti.replication.request.DataService#forward}. */
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        long nowMicros = shard.cluster().getTimeService().getClusterClock().getMicros();
        if (nowMicros == ClusterClock.UNKNOWN) {
            callback.onFailure(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
        } else if (requests.size() >= context.settings.maxInFlightCount()) {
            callback.onFailure(new RequestFailure.Overloaded(
                    "the coordinator has reached its limit of " + requests.size() + " forwarded statements in flight"));
        } else {
            scheduleSweep();
            long remainingMicros = deadlineDelayMicros - TimeUnit.NANOSECONDS.toMicros(ageNanos);
            new Request(statement, nowMicros + remainingMicros, remainingMicros, callback).dispatch();
        }
    }

    private void handleOriginRequest(Endpoint sender, ByteReader payload) {
        Request request = requests.get(payload.readLong());
        message.clear().writeLong(payload.readLong()).writeBoolean(request != null && request.tryConfirm());
        var _ = shard.transport().send(sender, MessageType.ORIGIN_RESPONSE, message);
    }

    private void handleResponse(Endpoint sender, ByteReader payload) {
        Request request = requests.get(payload.readLong());
        if (request == null) {
            return;
        }
        // The caller compares its plan with this node's metadata, which must be as recent as the replica's.
        long definitionEpoch = payload.readVarLong();
        if (definitionEpoch <= shard.metadata().refresh().getEpoch()) {
            ForwardingProtocol.readOutcome(payload, request);
            return;
        }
        long id = request.id;
        var outcome = new ByteReader(payload.readBytes(payload.remaining()));
        shard.loop()
                .requireSuccess(shard.metadata()
                        .fetchEpoch(definitionEpoch, sender.address())
                        .thenAccept(isFetched -> {
                            if (requests.get(id) != null
                                    && (isFetched || request.statement.kind().isWrite())) {
                                ForwardingProtocol.readOutcome(outcome, request);
                            }
                        }));
    }

    private void scheduleSweep() {
        if (!isSweepScheduled) {
            isSweepScheduled = true;
            shard.loop().schedule(overdueNanos / 2, () -> shard.loop().runAfterBatch(this::sweepRequests));
        }
    }

    private void sweepRequests() {
        isSweepScheduled = false;
        long nowNanos = shard.getMonotonicNanos();
        for (long id = requests.getOldestId(), endId = requests.getNextId(); id < endId; id++) {
            Request request = requests.get(id);
            if (request != null) {
                request.checkAge(nowNanos - request.startNanos);
            }
        }
        if (requests.size() > 0) {
            scheduleSweep();
        }
    }

    private ForwardingSession getSession(Endpoint endpoint) {
        ForwardingSession session = sessions.get(endpoint);
        if (session == null) {
            session = new ForwardingSession(shard, endpoint, overdueNanos);
            sessions.put(endpoint, session);
        }
        return session;
    }

    /** Has a new id for each replica that it tries, so that a duplicate of one's refusal is not taken for the next's. */
    private final class Request implements StatementOrigin {
        private final ForwardedStatement statement;
        private final long deadlineMicros;
        /** The time from startNanos to the deadline. */
        private final long remainingMicros;

        private final RequestCallback<byte[]> callback;
        private final long startNanos = shard.getMonotonicNanos();
        private final int partitionSlot;
        private final boolean prefersLocalReplica;
        private long id;
        private List<Endpoint> refusingReplicas = List.of();
        private String lastRefusal = "";
        private @Nullable Endpoint target;
        /** Null unless the statement was sent to another node. */
        private @Nullable ForwardingSession session;

        private boolean hasCheckedSession;
        /** Whether target cannot have executed the statement, and never will once this request has another id. */
        private boolean awaitsConfirmation;
        /** The refusal of a replica that reaches too few others, or null. */
        private @Nullable RequestFailure unavailability;

        Request(
                ForwardedStatement statement,
                long deadlineMicros,
                long remainingMicros,
                RequestCallback<byte[]> callback) {
            this.remainingMicros = remainingMicros;
            this.statement = statement;
            this.deadlineMicros = deadlineMicros;
            this.callback = callback;
            partitionSlot = statement.key().hashCode() & (PARTITION_SLOT_COUNT - 1);
            if (inFlightCountsBySlot[partitionSlot]++ >= BUSY_STATEMENT_COUNT) {
                busyEndNanosBySlot[partitionSlot] = startNanos + BUSY_PERIOD_NANOS;
            }
            long remainingBusyNanos = busyEndNanosBySlot[partitionSlot] - startNanos;
            boolean isBusy = remainingBusyNanos > 0 && remainingBusyNanos <= BUSY_PERIOD_NANOS;
            prefersLocalReplica = !isBusy && !statement.needsCommonReplica();
        }

        void dispatch() {
            id = requests.add(this);
            target = null;
            session = null;
            hasCheckedSession = false;
            ClusterMetadata metadata = shard.metadata().refresh();
            awaitsConfirmation = statement.kind() == ForwardedStatement.Kind.CONDITIONAL_UPDATE
                    && metadata.isEnabled(ClusterFeature.ORIGIN_CONFIRMATIONS);
            Route route = findRoute(metadata);
            if (route == null) {
                fail(ForwardingServer.OUTDATED_PLAN);
                return;
            }
            int aliveMask = context.peerHealth.findAliveMask(route);
            int slot = selectReplica(route, aliveMask);
            if (slot == Route.NO_SLOT) {
                int requiredCount = route.getPolicy(ConsistencyLevel.QUORUM)
                        .getLimitingGroup(0)
                        .requiredCount();
                String description = "No live replica of the partition can execute the statement" + lastRefusal;
                fail(
                        unavailability == null
                                ? new RequestFailure.Unavailable(requiredCount, 0, description)
                                : unavailability);
                return;
            }
            target = route.peers[slot].endpoint;
            RequestTrace trace = callback.getTrace();
            if (trace != null) {
                trace.recordEvent("Replica " + target.address() + " is chosen to execute it" + lastRefusal);
            }
            if (slot == route.localSlot) {
                localServer.execute(statement, deadlineMicros, this);
            } else {
                send(getSession(target));
            }
        }

        /** Returns null if the table no longer exists. */
        private @Nullable Route findRoute(ClusterMetadata metadata) {
            TableMetadata table = metadata.getTable(statement.key().tableId());
            return table == null
                    ? null
                    : context.routes.getRoute(
                            table.keyspaceId(), Tokens.getRange(statement.key().token(), metadata.getRangeCount()));
        }

        private boolean reachesQuorum() {
            Route route = findRoute(shard.metadata().get());
            return route != null
                    && route.checkAvailability(ConsistencyLevel.QUORUM, context.peerHealth.findAliveMask(route))
                            == null;
        }

        /**
         * The token chooses where the order of the replicas starts, which spreads the partitions over them. One that is
         * starting or draining comes after the others, and an unresponsive one last.
         */
        private int selectReplica(Route route, int aliveMask) {
            int firstSlot = route.localSlot != Route.NO_SLOT && prefersLocalReplica
                    ? route.localSlot
                    : Math.floorMod(statement.key().token(), route.peers.length);
            int notServingSlot = Route.NO_SLOT;
            int unresponsiveSlot = Route.NO_SLOT;
            for (int index = 0; index < route.peers.length; index++) {
                int slot = (firstSlot + index) % route.peers.length;
                CoordinatorPeer peer = route.peers[slot];
                if ((aliveMask & (1 << slot)) == 0
                        || route.isIncoming(slot)
                        || refusingReplicas.contains(peer.endpoint)) {
                    continue;
                }
                if (slot != route.localSlot && getSession(peer.endpoint).isUnresponsive()) {
                    var _ = getSession(peer.endpoint).open();
                    unresponsiveSlot = unresponsiveSlot == Route.NO_SLOT ? slot : unresponsiveSlot;
                } else if (shard.cluster().getLiveness().getNodeStatus(peer.nodeId) == NodeStatus.SERVING) {
                    return slot;
                } else {
                    notServingSlot = notServingSlot == Route.NO_SLOT ? slot : notServingSlot;
                }
            }
            // Waiting for an unresponsive replica would turn a prompt refusal into a timeout.
            return notServingSlot == Route.NO_SLOT && unavailability == null ? unresponsiveSlot : notServingSlot;
        }

        private void send(ForwardingSession targetSession) {
            if (!targetSession.isOpen()) {
                awaitSession(targetSession);
                return;
            }
            targetSession.writeHeader(message.clear().writeLong(id));
            statement.writeTo(message.writeLong(deadlineMicros));
            if (awaitsConfirmation) {
                message.writeBoolean(true);
            }
            boolean isSent = shard.transport().send(targetSession.endpoint, MessageType.FORWARD_REQUEST, message);
            message.clear();
            if (isSent) {
                session = targetSession;
            } else {
                tryNextReplica(ReplicaStatus.UNREACHABLE.getDescription());
            }
        }

        private void awaitSession(ForwardingSession targetSession) {
            boolean wasUnresponsive = targetSession.isUnresponsive();
            shard.loop().requireSuccess(targetSession.open().thenRun(() -> {
                if (isFinished()) {
                    return;
                }
                if (wasUnresponsive && targetSession.isUnresponsive()) {
                    tryNextReplica(ReplicaStatus.UNREACHABLE.getDescription());
                } else {
                    dispatchAgain();
                }
            }));
        }

        private void tryNextReplica(String refusal) {
            Endpoint refusingReplica = requireNonNull(target);
            lastRefusal = ": replica " + refusingReplica.address() + " refused it with: " + refusal;
            refusingReplicas = Stream.concat(refusingReplicas.stream(), Stream.of(refusingReplica))
                    .toList();
            dispatchAgain();
        }

        private void dispatchAgain() {
            requests.remove(id);
            dispatch();
        }

        /** Returns whether the statement may be sent again although target has not refused it. */
        private boolean isRepeatable() {
            return awaitsConfirmation || !statement.kind().isWrite();
        }

        /** The deadline is judged by this node's monotonic clock too, so that it holds if the replica's clock is behind. */
        boolean tryConfirm() {
            awaitsConfirmation = false;
            return !isFinished()
                    && TimeUnit.NANOSECONDS.toMicros(shard.getMonotonicNanos() - startNanos) <= remainingMicros;
        }

        @Override
        public void confirmWaiting(Consumer<Boolean> listener) {
            listener.accept(tryConfirm());
        }

        void checkAge(long ageNanos) {
            if (ageNanos >= overdueNanos && session != null && !hasCheckedSession) {
                hasCheckedSession = true;
                session.close();
                var _ = session.open();
            }
            if (ageNanos >= maxWaitNanos) {
                onFailure(new RequestFailure.TimedOut(
                        1,
                        0,
                        "replica " + requireNonNull(target).address()
                                + ", which executes the statement, has not answered before the timeout"));
            } else if (session != null && session.isUnresponsive() && awaitsConfirmation) {
                dispatchAgain();
            } else if (session != null && session.isUnresponsive() && isRepeatable()) {
                tryNextReplica(ReplicaStatus.UNREACHABLE.getDescription());
            }
        }

        private void finish() {
            requests.remove(id);
            inFlightCountsBySlot[partitionSlot]--;
        }

        private boolean isFinished() {
            return requests.get(id) == null;
        }

        @Override
        public void onSuccess(byte[] result) {
            if (!isFinished()) {
                finish();
                callback.onSuccess(result);
            }
        }

        @Override
        public void onFailure(RequestFailure failure) {
            if (isFinished()) {
                return;
            }
            if (failure instanceof RequestFailure.NotCoordinating) {
                tryNextReplica(failure.message());
                return;
            }
            if (failure instanceof RequestFailure.Unavailable && reachesQuorum()) {
                unavailability = failure;
                tryNextReplica(failure.message());
                return;
            }
            // The replica may have restarted without a disconnect that this shard has noticed.
            if (session != null && failure.isOutcomeUnknown()) {
                session.close();
            }
            if (failure.equals(ForwardingServer.UNCONFIRMED)
                    || (failure.equals(ForwardingServer.RESTARTED) && isRepeatable())) {
                dispatchAgain();
            } else {
                fail(failure);
            }
        }

        private void fail(RequestFailure failure) {
            finish();
            callback.onFailure(failure);
        }
    }
}
