package dev.tutti.replication.request.forward;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.schema.CoordinatorTimestamps;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestFailure;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes each forwarded statement to its handler at most once, although the network may duplicate it. A {@link
 * RequestFailure.NotCoordinating} from here or from a handler makes the forwarder try another replica. Confined to the
 * shard's event loop.
 */
public final class ForwardingServer {
    public static final RequestFailure OUTDATED_PLAN =
            new RequestFailure.OutdatedPlan("the table or the roles have changed since the statement was planned");
    /** The update has had no effect, and the coordinator sends it again if it still waits. */
    public static final RequestFailure UNCONFIRMED = new RequestFailure.Overloaded(
            "the statement was not executed: its coordinator has not confirmed it in time");

    private static final RequestFailure UNREADY =
            new RequestFailure.NotCoordinating(ReplicaStatus.NOT_READY.getDescription());
    private static final RequestFailure HUNG_DISK = new RequestFailure.NotCoordinating("its disk hangs");
    /** The message may be a duplicate of one that an earlier start has executed. */
    static final RequestFailure RESTARTED =
            new RequestFailure.TimedOut(1, 0, "the replica to which the statement was forwarded has restarted");

    private static final RequestFailure NO_MEMORY = new RequestFailure.Overloaded(
            "the replica to which the statement was forwarded has no memory for further statements");

    /** About the size of the objects that hold a statement in a handler's queue. */
    private static final int STATEMENT_OVERHEAD_BYTES = 512;

    private static final long MAX_RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext shard;
    private final long sessionId;
    private final CoordinatorTimestamps coordinatorTimestamps;
    private final Map<ForwardedStatement.Kind, ConfirmingHandler> handlers =
            new EnumMap<>(ForwardedStatement.Kind.class);
    private final Map<Endpoint, ReplayWindow> windows = new HashMap<>();
    private final Long2ObjectHashMap<Consumer<Boolean>> listenersByConfirmationId = new Long2ObjectHashMap<>();
    private final ByteWriter message = new ByteWriter();

    /** Starts at a random value, so that a response to an earlier start of this node confirms nothing. */
    private long nextConfirmationId;

    public ForwardingServer(ShardContext shard) {
        this.shard = shard;
        sessionId = shard.loop().getRandom().nextLong();
        nextConfirmationId = sessionId;
        coordinatorTimestamps = shard.cluster().getSchemaChanges().createCoordinatorTimestamps();
        shard.transport().setHandler(MessageType.FORWARD_REQUEST, this::handleRequest);
        shard.transport().setHandler(MessageType.ORIGIN_RESPONSE, this::handleConfirmation);
        shard.rpc()
                .register(
                        ForwardingProtocol.OPEN,
                        (sender, _) -> CompletableFuture.completedFuture(new ForwardingProtocol.SessionState(
                                sessionId, getWindow(sender).getHighestSequence())));
    }

    public void setHandler(ForwardedStatement.Kind kind, ForwardedHandler handler) {
        handlers.put(kind, handler::execute);
    }

    public void setConfirmingHandler(ForwardedStatement.Kind kind, ConfirmingHandler handler) {
        handlers.put(kind, handler);
    }

    /** Returns the refusal of a write whose plan this shard knows to be outdated, or null. */
    public static @Nullable RequestFailure checkPlan(ShardContext shard, ForwardedStatement statement) {
        TableMetadata table = shard.metadata().get().getTable(statement.key().tableId());
        return table == null
                        || (statement.kind().isWrite()
                                && Math.max(
                                                table.modificationEpoch(),
                                                shard.metadata().getRolesEpoch())
                                        > statement.plannedEpoch())
                ? OUTDATED_PLAN
                : null;
    }

    private ReplayWindow getWindow(Endpoint sender) {
        return windows.computeIfAbsent(sender, _ -> new ReplayWindow());
    }

    private void handleRequest(Endpoint sender, ByteReader payload) {
        var responder = new Responder(sender, payload.readLong());
        if (payload.readLong() != sessionId) {
            responder.onFailure(RESTARTED);
            return;
        }
        if (!getWindow(sender).tryAdmit(payload.readLong())) {
            return;
        }
        long deadlineMicros = payload.readLong();
        ForwardedStatement statement = ForwardedStatement.readFrom(payload);
        responder.needsConfirmation = payload.hasRemaining() && payload.readBoolean();
        // A handler holds the body and its decoded form. Those that wait for a hung disk may have taken all the memory.
        if (needsHungDisk(statement)) {
            responder.onFailure(HUNG_DISK);
        } else if (!responder.reservation.tryResize(STATEMENT_OVERHEAD_BYTES + 2L * statement.body().length)) {
            responder.onFailure(NO_MEMORY);
        } else if (statement.kind().isWrite()
                && !coordinatorTimestamps.admitWrite(
                        sender.address(),
                        statement.key().tableId(),
                        shard.cluster().getTimeService().getClusterClock().getMicros())) {
            responder.onFailure(UNREADY);
        } else {
            startAtPlannedEpoch(statement, deadlineMicros, responder, sender.address());
        }
    }

    private void startAtPlannedEpoch(
            ForwardedStatement statement, long deadlineMicros, StatementOrigin callback, String coordinatorAddress) {
        if (statement.plannedEpoch() > shard.metadata().refresh().getEpoch()) {
            shard.loop()
                    .requireSuccess(shard.metadata()
                            .fetchEpoch(statement.plannedEpoch(), coordinatorAddress)
                            .thenRun(() -> startStatement(statement, deadlineMicros, callback)));
        } else {
            startStatement(statement, deadlineMicros, callback);
        }
    }

    /** Another replica can execute such a statement. A read that needs no new epoch may do without this node's disk. */
    private boolean needsHungDisk(ForwardedStatement statement) {
        return (statement.kind().isWrite()
                        || statement.plannedEpoch() > shard.metadata().get().getEpoch())
                && shard.diskHealth().isHung();
    }

    private void handleConfirmation(Endpoint sender, ByteReader payload) {
        Consumer<Boolean> listener = listenersByConfirmationId.remove(payload.readLong());
        if (listener != null) {
            listener.accept(payload.readBoolean());
        }
    }

    /** Executes a statement of this shard's own forwarder. */
    void execute(ForwardedStatement statement, long deadlineMicros, StatementOrigin callback) {
        if (needsHungDisk(statement)) {
            callback.onFailure(HUNG_DISK);
        } else {
            startAtPlannedEpoch(
                    statement,
                    deadlineMicros,
                    callback,
                    shard.transport().getLocalEndpoint().address());
        }
    }

    private void startStatement(ForwardedStatement statement, long deadlineMicros, StatementOrigin callback) {
        ClusterMetadata metadata = shard.metadata().get();
        RequestFailure refusal = statement.plannedEpoch() > metadata.getEpoch() ? UNREADY : checkPlan(shard, statement);
        if (refusal != null) {
            callback.onFailure(refusal);
            return;
        }
        ConfirmingHandler handler = handlers.get(statement.kind());
        int keyspaceId =
                requireNonNull(metadata.getTable(statement.key().tableId())).keyspaceId();
        int range = Tokens.getRange(statement.key().token(), metadata.getRangeCount());
        if (handler != null && shard.eligibility().canVote(keyspaceId, range)) {
            handler.execute(statement, deadlineMicros, callback);
        } else if (shard.eligibility().isDiskCheckPending(keyspaceId, range)) {
            shard.loop()
                    .requireSuccess(shard.eligibility()
                            .waitForDiskCheck()
                            .thenRun(() -> startStatement(statement, deadlineMicros, callback)));
        } else {
            callback.onFailure(UNREADY);
        }
    }

    private final class Responder implements StatementOrigin {
        private final Endpoint coordinator;
        private final long requestId;
        private final Reservation reservation = shard.loop().getMemory().createReservation(MemoryPool.FORWARDED);
        /** False while the cluster has a coordinator that cannot confirm. Only the deadline then stops a late update. */
        private boolean needsConfirmation;

        private long confirmationId = nextConfirmationId++;

        Responder(Endpoint coordinator, long requestId) {
            this.coordinator = coordinator;
            this.requestId = requestId;
        }

        @Override
        public void confirmWaiting(Consumer<Boolean> listener) {
            if (!needsConfirmation) {
                listener.accept(true);
                return;
            }
            listenersByConfirmationId.remove(confirmationId);
            confirmationId = nextConfirmationId++;
            listenersByConfirmationId.put(confirmationId, listener);
            message.clear().writeLong(requestId).writeLong(confirmationId);
            var _ = shard.transport().send(coordinator, MessageType.ORIGIN_REQUEST, message);
        }

        @Override
        public void onSuccess(byte[] result) {
            sendResult(result, shard.getMonotonicNanos() + MAX_RESEND_NANOS);
        }

        /** The connection may have no room for a large result until it has sent earlier ones. */
        private void sendResult(byte[] result, long deadlineNanos) {
            ForwardingProtocol.writeSuccess(beginMessage(), result);
            if (trySendMessage()
                    || shard.getMonotonicNanos() - deadlineNanos > 0
                    || !reservation.tryResize(STATEMENT_OVERHEAD_BYTES + result.length)) {
                release();
            } else {
                shard.loop()
                        .schedule(
                                ReplicaServer.computeResendDelayNanos(result.length),
                                () -> sendResult(result, deadlineNanos));
            }
        }

        @Override
        public void onFailure(RequestFailure failure) {
            ForwardingProtocol.writeFailure(beginMessage(), failure);
            var _ = trySendMessage();
            release();
        }

        private ByteWriter beginMessage() {
            return message.clear()
                    .writeLong(requestId)
                    .writeVarLong(shard.metadata().getDefinitionEpoch());
        }

        private boolean trySendMessage() {
            boolean isSent = shard.transport().send(coordinator, MessageType.FORWARD_RESPONSE, message);
            message.clear();
            return isSent;
        }

        private void release() {
            listenersByConfirmationId.remove(confirmationId);
            reservation.release();
        }
    }
}
