package dev.tutti.replication.convergence.recovery;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.transfer.LocalScan;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows above the watermark, which a rebuild keeps, once after damage. Each further damaged block starts the
 * rebuild again, and ends the pulls from it. If pulls found those blocks, each would cost a pass over a backlog. Confined to
 * the shard's event loop.
 */
final class RetainedRowVerifier {
    private final ConvergenceContext context;
    private final ReplicaTable table;

    /** Includes those of the running scan, so that the damage which it finds does not start it over. */
    private final Set<RangeReplica> unverifiedReplicas = new LinkedHashSet<>();

    private @Nullable PartitionKey lastVerifiedKey;

    RetainedRowVerifier(ConvergenceContext context, ReplicaTable table) {
        this.context = context;
        this.table = table;
    }

    /** Call this once damage is acknowledged. A report of all tables is not of a block, and suggests no further one. */
    void verifyRanges(DamageReport damage) {
        if (damage.tableIds() == null) {
            return;
        }
        BitSet damagedRanges = damage.getRanges();
        boolean isRunning = !unverifiedReplicas.isEmpty();
        table.getReplicas().stream()
                .filter(replica -> damagedRanges.get(replica.range) && replica.hasOldRows())
                .forEach(unverifiedReplicas::add);
        if (!isRunning) {
            verifyNextKeyspace();
        }
    }

    private void verifyNextKeyspace() {
        if (unverifiedReplicas.isEmpty()) {
            return;
        }
        KeyspaceReplicas keyspace = unverifiedReplicas.iterator().next().keyspace;
        List<RangeReplica> replicas = unverifiedReplicas.stream()
                .filter(replica -> replica.keyspace.equals(keyspace))
                .toList();
        lastVerifiedKey = null;
        context.requireSuccessUnlessClosed(Futures.repeatWhile(context.loop(), () -> readUntilDamage(replicas))
                .thenRun(() -> {
                    replicas.forEach(unverifiedReplicas::remove);
                    verifyNextKeyspace();
                }));
    }

    /** Returns whether damage has stopped the scan, which can then continue after lastVerifiedKey. */
    private CompletableFuture<Boolean> readUntilDamage(List<RangeReplica> replicas) {
        var ranges = new BitSet();
        replicas.forEach(replica -> ranges.set(replica.range));
        long watermark =
                replicas.stream().mapToLong(RangeReplica::getWatermark).min().orElseThrow();
        var request = new ScanRequest(
                context.getTableIds(replicas.getFirst().keyspace.keyspaceId), ranges, watermark, lastVerifiedKey);
        return LocalScan.readRows(context.transfer(), request, () -> Purpose.BOOTSTRAP, key -> lastVerifiedKey = key)
                .handle((_, failure) -> failure != null
                        && Futures.unwrap(failure) instanceof StorageException cause
                        && cause.getReason() == StorageException.Reason.DAMAGED)
                // Storage refuses the ranges until the new rebuild is durable.
                .thenCompose(isDamaged -> context.loop()
                        .delay(isDamaged ? context.settings().getTickNanos() : 0)
                        .thenApply(_ -> isDamaged));
    }
}
