package dev.tutti.replication.handover;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.recovery.RestoredWrites;
import dev.tutti.replication.convergence.state.StoredWatermarks;
import dev.tutti.storage.StorageEngine;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handover of a member whose disk was rolled back. Confined to the shard's event loop. */
public record RollbackHandover(
        EventLoop loop, Rpc rpc, StorageEngine storage, ClusterService cluster, NodeSettings settings)
        implements RestoredWrites.Sender {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackHandover.class);

    @Override
    public CompletableFuture<Void> handOverRanges(
            int keyspaceId, long[] watermarks, BitSet pendingRanges, BooleanSupplier shouldYield) {
        ClusterMetadata metadata = cluster.getMetadata();
        List<Integer> tableIds =
                metadata.getTables(keyspaceId).stream().map(TableMetadata::id).toList();
        if (tableIds.isEmpty()) {
            pendingRanges.clear();
            return CompletableFuture.completedFuture(null);
        }
        // A decommissioned node is no longer in the metadata, and has no handover period that its disk id could select.
        NodeInfo localNode = metadata.getNode(cluster.getLocalNodeId());
        long diskId = localNode == null ? 0 : localNode.diskId();
        // A receiver of protocol version 5 writes at QUORUM, which may need the replica that waits for this handover.
        HandoverClient client = localNode == null || metadata.isEnabled(ClusterFeature.HANDOVERS_OF_MEMBERS)
                ? new HandoverClient(loop, rpc, metadata, diskId, settings)
                : new HandoverClient(
                        loop,
                        rpc,
                        metadata,
                        diskId,
                        settings,
                        List.of(rpc.getLocalEndpoint().address()));
        var selection = new UnrepairedScan.Selection(
                tableIds, () -> Map.of(keyspaceId, new StoredWatermarks(watermarks.clone(), new BitSet())), true);
        var handover = new ShardHandover(loop, loop, storage, pendingRanges, selection, client);
        return ShardHandover.runUntilComplete(loop, client, List.of(handover), shouldYield)
                .whenComplete((_, _) -> {
                    List<String> retained = handover.getReport().listRetainedData();
                    if (!retained.isEmpty()) {
                        LOGGER.warn(
                                "Shard {} of the rolled-back disk discards what it could not hand over: {}",
                                rpc.getLocalEndpoint(),
                                String.join("; ", retained));
                    }
                });
    }
}
