package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.transfer.LocalScan;
import dev.tutti.replication.transfer.Purpose;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every block of a replica before a lower replication factor makes it the only copy, so that storage finds damage
 * while the departing replicas can still rebuild it. Confined to the shard's event loop.
 */
final class SoleReplicaVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(SoleReplicaVerifier.class);

    /** Bounds the time for which a scan pins files. */
    private static final int MAX_SCAN_RANGE_COUNT = 64;

    /** A scan holds for one move, and not for the data of a later rebuild. */
    private record ReplicaVersion(RangeReplica replica, long setVersion, int rebuildCount) {
        ReplicaVersion(RangeReplica replica) {
            this(replica, replica.getReplicaSet().version(), replica.getRebuildCount());
        }

        boolean isObsolete() {
            return replica.isRetired() || !equals(new ReplicaVersion(replica));
        }
    }

    private final ConvergenceContext context;
    private final SequencedSet<ReplicaVersion> pendingReplicas = new LinkedHashSet<>();
    private final Set<ReplicaVersion> verifiedReplicas = new HashSet<>();
    private boolean isScanning;

    SoleReplicaVerifier(ConvergenceContext context) {
        this.context = context;
    }

    /** Returns whether a bootstrapped replica must be scanned before it is reported, and if so queues it. */
    boolean queueScanIfNeeded(RangeReplica replica) {
        ReplicaSet set = replica.getReplicaSet();
        if (set.target().length != 1
                || set.current().length <= 1
                || verifiedReplicas.contains(new ReplicaVersion(replica))) {
            return false;
        }
        pendingReplicas.add(new ReplicaVersion(replica));
        return true;
    }

    void onMetadataChanged() {
        verifiedReplicas.removeIf(ReplicaVersion::isObsolete);
    }

    /** Scans the queued replicas in batches, up to the first failure. The replicas of that batch are queued again later. */
    void startScanIfNeeded() {
        if (isScanning) {
            return;
        }
        pendingReplicas.removeIf(ReplicaVersion::isObsolete);
        if (pendingReplicas.isEmpty()) {
            return;
        }
        int keyspaceId = pendingReplicas.getFirst().replica().keyspace.keyspaceId;
        List<ReplicaVersion> batch = pendingReplicas.stream()
                .filter(copy -> copy.replica().keyspace.keyspaceId == keyspaceId)
                .limit(MAX_SCAN_RANGE_COUNT)
                .toList();
        isScanning = true;
        context.requireSuccessUnlessClosed(scanReplicas(keyspaceId, batch)
                .handleAsync(
                        (_, failure) -> {
                            isScanning = false;
                            batch.forEach(pendingReplicas::remove);
                            if (failure == null) {
                                verifiedReplicas.addAll(batch);
                                startScanIfNeeded();
                            } else {
                                LOGGER.debug(
                                        "The scan of keyspace {} before its factor falls to 1 failed: {}",
                                        keyspaceId,
                                        ConvergenceContext.describeTransientFailure(failure));
                            }
                            return failure == null;
                        },
                        context.loop()));
    }

    private CompletableFuture<Void> scanReplicas(int keyspaceId, List<ReplicaVersion> copies) {
        var ranges = new BitSet();
        copies.forEach(copy -> ranges.set(copy.replica().range));
        List<Integer> tableIds = context.getTableIds(keyspaceId);
        return tableIds.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : LocalScan.readRanges(context.transfer(), tableIds, ranges, Purpose.AUDIT);
    }
}
