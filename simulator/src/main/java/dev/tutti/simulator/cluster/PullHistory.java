package dev.tutti.simulator.cluster;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.pull.RangePull;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Samples the pulls during one step of recovery, and tells those that the protocol needs from repetitions. A replica
 * must pull each peer once per version of the range's replica set, and it pulls one peer at a time.
 */
final class PullHistory {
    /** The pulls that follow ordinary writes are shorter than this. */
    private static final Duration MIN_LONG_PULL_DURATION = Duration.ofSeconds(10);

    /** One repetition may be needed, as when the first pull preceded the check of its source's disk. */
    private static final int MAX_LONG_PULL_COUNT = 2;

    /** A pull, or a cluster, that transfers no page for this long is stalled. */
    static final Duration MAX_PAGE_INTERVAL = Duration.ofSeconds(10);

    /** A pull that has received a page within MAX_PAGE_INTERVAL. */
    record ActivePull(ShardContext receiver, RangePull pull) {}

    private record Pair(SimulatedNode receiver, Endpoint source, long replicaId, long version) {}

    private static final class PairPulls {
        private int pullCount;
        private int longPullCount;
        private long lastStartNanos;
        private long lastDurationNanos;
        private long lastRowCount;
        private long lastPageNanos;
    }

    private final SimulatedCluster cluster;
    private final Map<Pair, PairPulls> pullsByPair = new HashMap<>();
    private long sampleNanos;
    private long firstPullNanos;
    private boolean hasExcessPull;

    PullHistory(SimulatedCluster cluster) {
        this.cluster = cluster;
        sampleNanos = cluster.getSimulation().getNowNanos();
    }

    /** Returns for how long the first pull of any pair was running, or 0 once a pair has exceeded MAX_LONG_PULL_COUNT. */
    long getNeededPullNanos() {
        return hasExcessPull ? 0 : firstPullNanos;
    }

    List<ActivePull> samplePulls() {
        long elapsedNanos = cluster.getSimulation().getNowNanos() - sampleNanos;
        sampleNanos += elapsedNanos;
        var activePulls = new ArrayList<ActivePull>();
        boolean hasFirstPull = false;
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            for (int index = 0; index < node.getDataNode().getDataServices().size(); index++) {
                ShardContext shard = node.getDataNode().getShard(index);
                for (RangePull pull : shard.convergence().listRunningPulls()) {
                    PairPulls pulls = recordPull(node, pull, elapsedNanos);
                    if (sampleNanos - pulls.lastPageNanos <= MAX_PAGE_INTERVAL.toNanos()) {
                        activePulls.add(new ActivePull(shard, pull));
                        hasFirstPull |= pulls.pullCount == 1;
                    }
                }
            }
        }
        firstPullNanos += hasFirstPull ? elapsedNanos : 0;
        return activePulls;
    }

    private PairPulls recordPull(SimulatedNode receiver, RangePull pull, long elapsedNanos) {
        PairPulls pulls = pullsByPair.computeIfAbsent(
                new Pair(receiver, pull.source(), pull.replicaId(), pull.version()), _ -> new PairPulls());
        if (pulls.pullCount == 0 || pulls.lastStartNanos != pull.startNanos()) {
            pulls.pullCount++;
            pulls.lastStartNanos = pull.startNanos();
            pulls.lastDurationNanos = 0;
            pulls.lastRowCount = 0;
        }
        if (pulls.lastRowCount != pull.sourceRowCount()) {
            pulls.lastRowCount = pull.sourceRowCount();
            pulls.lastPageNanos = sampleNanos;
        }
        boolean wasLong = pulls.lastDurationNanos >= MIN_LONG_PULL_DURATION.toNanos();
        pulls.lastDurationNanos += elapsedNanos;
        if (!wasLong && pulls.lastDurationNanos >= MIN_LONG_PULL_DURATION.toNanos()) {
            pulls.longPullCount++;
            hasExcessPull |= pulls.longPullCount > MAX_LONG_PULL_COUNT;
        }
        return pulls;
    }
}
