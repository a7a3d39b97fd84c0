package dev.tutti.replication.request.forward;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.schema.CoordinatorTimestamps;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes each forwarded statement to its handler at most once, although the network may duplicate it. A {@link
 * RequestFailure.NotCoordinating} from here or from a handler makes the forwarder try another replica. Confined to the
 * shard's event loop.
 */
public final class ForwardingServer {
    public static final RequestFailure OUTDATED_PLAN =
            new RequestFailure.OutdatedPlan("the table or the roles have changed since the statement was planned");
    private static final RequestFailure UNREADY =
            new RequestFailure.NotCoordinating(ReplicaStatus.NOT_READY.getDescription());
    /** The message may be a duplicate of one that an earlier start has executed. */
    private static final RequestFailure RESTARTED =
            new RequestFailure.TimedOut(1, 0, "the replica to which the statement was forwarded has restarted");

    private final ShardContext shard;
    private final long sessionId;
    private final CoordinatorTimestamps coordinatorTimestamps;
    private final Map<ForwardedStatement.Kind, ForwardedHandler> handlers =
            new EnumMap<>(ForwardedStatement.Kind.class);
    private final Map<Endpoint, ReplayWindow> windows = new HashMap<>();
    private final ByteWriter message = new ByteWriter();

    public ForwardingServer(ShardContext shard) {
        this.shard = shard;
        sessionId = shard.loop().getRandom().nextLong();
        coordinatorTimestamps = shard.cluster().getSchemaChanges().createCoordinatorTimestamps();
        shard.transport().setHandler(MessageType.FORWARD_REQUEST, this::handleRequest);
        shard.rpc()
                .register(
                        ForwardingProtocol.OPEN,
                        (sender, _) -> CompletableFuture.completedFuture(new ForwardingProtocol.SessionState(
                                sessionId, getWindow(sender).getHighestSequence())));
    }

    public void setHandler(ForwardedStatement.Kind kind, ForwardedHandler handler) {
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
        if (statement.kind().isWrite()
                && !coordinatorTimestamps.admitWrite(
                        sender.address(),
                        statement.key().tableId(),
                        shard.cluster().getTimeService().getClusterClock().getMicros())) {
            responder.onFailure(UNREADY);
        } else if (statement.plannedEpoch() > shard.metadata().refresh().getEpoch()) {
            shard.loop()
                    .requireSuccess(shard.metadata()
                            .fetchEpoch(statement.plannedEpoch(), sender.address())
                            .thenRun(() -> execute(statement, deadlineMicros, responder)));
        } else {
            execute(statement, deadlineMicros, responder);
        }
    }

    void execute(ForwardedStatement statement, long deadlineMicros, RequestCallback<byte[]> callback) {
        ClusterMetadata metadata = shard.metadata().get();
        RequestFailure refusal = statement.plannedEpoch() > metadata.getEpoch() ? UNREADY : checkPlan(shard, statement);
        if (refusal != null) {
            callback.onFailure(refusal);
            return;
        }
        ForwardedHandler handler = handlers.get(statement.kind());
        int keyspaceId =
                requireNonNull(metadata.getTable(statement.key().tableId())).keyspaceId();
        int range = Tokens.getRange(statement.key().token(), metadata.getRangeCount());
        if (handler == null || !shard.eligibility().canVote(keyspaceId, range)) {
            callback.onFailure(UNREADY);
        } else {
            handler.execute(statement, deadlineMicros, callback);
        }
    }

    private final class Responder implements RequestCallback<byte[]> {
        private final Endpoint coordinator;
        private final long requestId;

        Responder(Endpoint coordinator, long requestId) {
            this.coordinator = coordinator;
            this.requestId = requestId;
        }

        @Override
        public void onSuccess(byte[] result) {
            ForwardingProtocol.writeSuccess(beginMessage(), result);
            sendMessage();
        }

        @Override
        public void onFailure(RequestFailure failure) {
            ForwardingProtocol.writeFailure(beginMessage(), failure);
            sendMessage();
        }

        private ByteWriter beginMessage() {
            return message.clear()
                    .writeLong(requestId)
                    .writeVarLong(shard.metadata().getDefinitionEpoch());
        }

        private void sendMessage() {
            var _ = shard.transport().send(coordinator, MessageType.FORWARD_RESPONSE, message);
            message.clear();
        }
    }
}
