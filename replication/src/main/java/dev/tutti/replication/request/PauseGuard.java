package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator that was paused with all its clocks, as a virtual machine can be, from answering by the old time.
 * Only a peer can reveal such a pause. Every remote replica's response carries a time, and the requests that get none
 * share one exchange with a peer. Confined to the shard's event loop.
 */
final class PauseGuard {
    interface Waiter {
        void handleVerdict(boolean isClockBehind);
    }

    /** Returns {@link dev.tutti.cluster.gossip.ClusterClock#getMinWallMicros}. */
    private static final RpcMethod<Boolean, Long> READ_CLOCK =
            new RpcMethod<>("replica.clock", Boolean.class, Long.class);

    /** Within a request's timeout, this many nodes can be asked in turn. */
    private static final int STEPS_PER_TIMEOUT = 40;

    /** After half of that, the node counts as cut off. */
    private static final int MAX_AWAITED_STEP_COUNT = STEPS_PER_TIMEOUT / 2;

    private final ShardContext shard;
    private final long timeoutNanos;
    private final long maxLagMicros;

    /** They came after the running check began, whose answer may be from before a pause. */
    private List<Waiter> nextWaiters = new ArrayList<>();

    private @Nullable Check runningCheck;
    private int nodeIndex;

    PauseGuard(ShardContext shard, long timeoutNanos, long maxClockOffsetMicros) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        // Each of two trusted clocks may be off by the allowed offset.
        maxLagMicros = 2 * maxClockOffsetMicros;
        nodeIndex = shard.cluster().getLocalNodeId();
        shard.rpc()
                .register(
                        READ_CLOCK,
                        (_, _) -> CompletableFuture.completedFuture(
                                shard.cluster().getClock().getMinWallMicros()));
    }

    /** Returns whether a peer's trusted time, which is Long.MIN_VALUE if it has none, refutes the local wall clock. */
    boolean isClockBehind(long peerMinWallMicros) {
        return peerMinWallMicros > shard.getWallMicros() + maxLagMicros;
    }

    /** Returns whether there is a peer to wait for. A node that is cut off answers without one. */
    boolean canCheckClock() {
        return shard.metadata().get().getNodes().size() > 1 && (runningCheck == null || !runningCheck.isCutOff);
    }

    /** Calls waiter once a peer has answered a request that was sent after this call, or the node counts as cut off. */
    void checkClock(Waiter waiter) {
        nextWaiters.add(waiter);
        startCheckIfNeeded();
    }

    private void startCheckIfNeeded() {
        if (runningCheck == null && !nextWaiters.isEmpty()) {
            runningCheck = new Check();
            runningCheck.start();
        }
    }

    private List<Waiter> takeNextWaiters() {
        List<Waiter> waiters = nextWaiters;
        nextWaiters = new ArrayList<>();
        return waiters;
    }

    /** Returns the live peer at or after nodeIndex, and moves that index to it. */
    private @Nullable NodeInfo selectLivePeer(List<NodeInfo> nodes) {
        for (int count = 0; count < nodes.size(); count++, nodeIndex++) {
            NodeInfo node = nodes.get(Math.floorMod(nodeIndex, nodes.size()));
            if (node.id() != shard.cluster().getLocalNodeId() && shard.cluster().isAlive(node.id())) {
                return node;
            }
        }
        return null;
    }

    /** Asks one more node per step until one answers, also after it has released its waiters. */
    private final class Check {
        private final List<Waiter> waiters = takeNextWaiters();
        private Cancellable nextStep = () -> {};
        private int stepCount;
        private boolean isCutOff;
        private boolean isAnswered;

        /** Asks two peers, so that a slow one delays no request. The next check asks the same two. */
        void start() {
            askNode();
            int firstIndex = nodeIndex++;
            sendRequest();
            nodeIndex = firstIndex;
        }

        /** Returns false if no peer is alive. */
        boolean sendRequest() {
            ClusterMetadata metadata = shard.metadata().get();
            NodeInfo node = selectLivePeer(metadata.getNodes());
            if (node != null) {
                // The range with the shard's own index belongs to this shard, and spreads the shards over the peer's.
                int range = shard.rpc().getLocalEndpoint().shard();
                shard.loop()
                        .requireSuccess(shard.rpc()
                                .call(metadata.getEndpoint(node.id(), range), READ_CLOCK, true, timeoutNanos)
                                .exceptionally(_ -> Long.MIN_VALUE)
                                .thenAccept(this::handleAnswer));
            }
            return node != null;
        }

        void askNode() {
            nextStep = shard.loop().schedule(timeoutNanos / STEPS_PER_TIMEOUT, () -> {
                nodeIndex++;
                askNode();
            });
            boolean isSent = sendRequest();
            if (!isCutOff && (!isSent || stepCount++ == MAX_AWAITED_STEP_COUNT)) {
                isCutOff = true;
                waiters.addAll(takeNextWaiters());
                shard.loop().execute(() -> releaseWaiters(false));
            }
        }

        private void handleAnswer(long peerMinWallMicros) {
            if (!isAnswered && peerMinWallMicros != Long.MIN_VALUE) {
                isAnswered = true;
                nextStep.cancel();
                runningCheck = null;
                releaseWaiters(isClockBehind(peerMinWallMicros));
                startCheckIfNeeded();
            }
        }

        private void releaseWaiters(boolean isClockBehind) {
            List<Waiter> released = List.copyOf(waiters);
            waiters.clear();
            released.forEach(waiter -> waiter.handleVerdict(isClockBehind));
        }
    }
}
