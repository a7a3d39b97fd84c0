package dev.tutti.replication.request.repeat;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.repeat.AttemptRegistry.AttemptId;
import dev.tutti.replication.request.routing.Route;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a statement that is not idempotent may be a driver's repetition of an earlier attempt. Each attempt
 * registers its fingerprint at a quorum of its partition's replicas before it writes, so of two equal attempts at least
 * one learns of the other. See journal/design/repeated-statements.md. Confined to the shard's event loop.
 */
public final class RepeatDetector {
    /** A registration is sent again to the silent replicas this many times within the timeout. */
    private static final int TRANSMISSION_COUNT = 8;

    /** A client's repetition can arrive before its close of the first connection does. */
    private static final long CLOSE_DETECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final CoordinatorContext context;
    private final ShardContext shard;
    private final RegistryServer localServer;
    private final AttemptLog log;
    private final Long2ObjectHashMap<Registration> registrationsBySequence = new Long2ObjectHashMap<>();
    private final ByteWriter message = new ByteWriter();

    public RepeatDetector(CoordinatorContext context) {
        this.context = context;
        shard = context.shard;
        localServer = new RegistryServer(shard);
        log = new AttemptLog(shard, context.timeoutNanos / 2);
        shard.transport().setHandler(MessageType.REGISTRATION_RESPONSE, (_, payload) -> handleResponse(payload));
    }

    /** See {@link dev.tutti.replication.request.DataService#detectRepeat}. */
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        ClusterMetadata metadata = shard.metadata().refresh();
        TableMetadata table = metadata.getTable(key.tableId());
        if (table == null || !metadata.isEnabled(ClusterFeature.REPEAT_DETECTION)) {
            callback.onSuccess(false);
            return;
        }
        Route route =
                context.routes.getRoute(table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()));
        RequestFailure refusal = route.checkAvailability(consistency, context.peerHealth.findAliveMask(route));
        if (refusal == null) {
            new Registration(route, fingerprint, attempt, consistency, callback).start();
        } else {
            callback.onFailure(refusal);
        }
    }

    private void handleResponse(ByteReader payload) {
        Registration registration = registrationsBySequence.get(payload.readLong());
        if (registration != null) {
            registration.recordReply(payload.readUnsignedByte(), RegistryServer.Reply.readFrom(payload));
            registration.maybeFinish();
        }
    }

    private final class Registration {
        private final Route route;
        private final long fingerprint;
        private final ClientAttempt attempt;
        private final ConsistencyLevel consistency;
        private final RequestCallback<Boolean> callback;
        private final long sequence;
        private final Set<AttemptId> equalAttempts = new LinkedHashSet<>();
        private int answeredMask;
        private int completeMask;
        private int transmissionCount;
        private @Nullable Cancellable timer;

        Registration(
                Route route,
                long fingerprint,
                ClientAttempt attempt,
                ConsistencyLevel consistency,
                RequestCallback<Boolean> callback) {
            this.route = route;
            this.fingerprint = fingerprint;
            this.attempt = attempt;
            this.consistency = consistency;
            this.callback = callback;
            sequence = log.add(attempt);
        }

        void start() {
            registrationsBySequence.put(sequence, this);
            if (route.localSlot != Route.NO_SLOT) {
                var id = new AttemptId(shard.transport().getLocalEndpoint(), sequence);
                recordReply(route.localSlot, localServer.register(fingerprint, id));
            }
            transmit();
        }

        private void transmit() {
            int targetMask = context.peerHealth.findAliveMask(route) & ~answeredMask;
            for (int slot = 0; slot < route.peers.length; slot++) {
                if ((targetMask & (1 << slot)) != 0) {
                    message.clear().writeLong(sequence).writeByte(slot).writeLong(fingerprint);
                    var _ = shard.transport()
                            .send(route.peers[slot].endpoint, MessageType.REGISTRATION_REQUEST, message);
                }
            }
            transmissionCount++;
            timer = shard.loop().schedule(context.timeoutNanos / TRANSMISSION_COUNT, this::transmit);
            maybeFinish();
        }

        void recordReply(int slot, RegistryServer.Reply reply) {
            answeredMask |= 1 << slot;
            completeMask |= reply.isComplete() ? 1 << slot : 0;
            equalAttempts.addAll(reply.equalAttempts());
        }

        /** Without a quorum of complete replies, it waits briefly for all live replicas, and then needs only the statement's level. */
        void maybeFinish() {
            if (route.getPolicy(ConsistencyLevel.QUORUM).isQuorum(completeMask)) {
                finish(null);
            } else if (transmissionCount > 1
                    || (context.peerHealth.findAliveMask(route) & route.voterMask & ~answeredMask) == 0) {
                RequestFailure refusal = route.checkAvailability(consistency, answeredMask);
                if (refusal == null || transmissionCount > TRANSMISSION_COUNT) {
                    finish(refusal);
                }
            }
        }

        private void finish(@Nullable RequestFailure refusal) {
            registrationsBySequence.remove(sequence);
            if (timer != null) {
                timer.cancel();
            }
            if (refusal != null) {
                callback.onFailure(refusal);
            } else if (equalAttempts.isEmpty() || equalAttempts.size() >= RegistryServer.MAX_EQUAL_ATTEMPT_COUNT) {
                callback.onSuccess(!equalAttempts.isEmpty());
            } else {
                shard.loop().schedule(CLOSE_DETECTION_DELAY_NANOS, this::compareAttempts);
            }
        }

        private void compareAttempts() {
            shard.loop()
                    .requireSuccess(equalAttempts.stream()
                            .map(other -> log.isIndependent(attempt, other))
                            .reduce(
                                    CompletableFuture.completedFuture(true),
                                    (first, second) -> first.thenCombine(second, Boolean::logicalAnd))
                            .thenAccept(isIndependent -> callback.onSuccess(!isIndependent)));
        }
    }
}
