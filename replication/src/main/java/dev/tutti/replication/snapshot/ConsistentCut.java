package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.SyncedReplica;
import dev.tutti.replication.snapshot.CutProtocol.BeginRequest;
import dev.tutti.replication.snapshot.CutProtocol.BeginResponse;
import dev.tutti.replication.snapshot.CutProtocol.KeyspaceScope;
import dev.tutti.replication.snapshot.CutProtocol.OpenRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.SessionReader;
import dev.tutti.replication.transfer.TransferContext;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.storage.snapshot.ViewFileWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Adds to a part's linked files the recent writes that enough replicas to intersect every quorum had at one moment. Each
 * of these participants freezes a view, and acknowledges nothing until all have. So if a view has a write, some view has
 * every write that was acknowledged at QUORUM before that one began. Confined to the shard's loop.
 */
final class ConsistentCut {
    private final ShardContext shard;
    private final ClusterMetadata metadata;
    private final List<KeyspaceRanges> selection;
    private final List<Table> tables = new ArrayList<>();
    private final Map<Endpoint, List<KeyspaceScope>> scopesByParticipant = new LinkedHashMap<>();
    private final TransferContext transfer;
    private final long cutId;

    /** Those that have failed to begin this cut or an earlier one of its capture. */
    private final Set<Endpoint> failedParticipants;

    /** Call it before the flush whose files are linked, so that those have what the scopes leave out. */
    ConsistentCut(
            ShardContext shard,
            List<KeyspaceRanges> selection,
            List<Table> snapshotTables,
            Set<Endpoint> failedParticipants) {
        this.failedParticipants = failedParticipants;
        this.shard = shard;
        this.selection = selection;
        metadata = shard.metadata().refresh();
        transfer = shard.convergence().getTransferSource().getContext();
        cutId = shard.loop().getRandom().nextLong();
        for (KeyspaceRanges selected : selection) {
            List<Table> keyspaceTables = snapshotTables.stream()
                    .filter(table -> table.keyspace().equals(selected.keyspace()))
                    .toList();
            tables.addAll(keyspaceTables);
            if (!keyspaceTables.isEmpty()) {
                addScopes(selected, keyspaceTables.stream().map(Table::id).toList());
            }
        }
    }

    private void addScopes(KeyspaceRanges selected, List<Integer> tableIds) {
        int keyspaceId =
                SnapshotPlanner.requireKeyspace(metadata, selected.keyspace()).id();
        var replicasByParticipant = new LinkedHashMap<Endpoint, Map<Integer, SyncedReplica>>();
        for (int range : BitSet.valueOf(selected.rangeBits()).stream().toArray()) {
            for (SyncedReplica replica : shard.convergence().selectReadQuorum(keyspaceId, range, failedParticipants)) {
                replicasByParticipant
                        .computeIfAbsent(replica.endpoint(), _ -> new LinkedHashMap<>())
                        .put(range, replica);
            }
        }
        replicasByParticipant.forEach((participant, replicasByRange) -> {
            int[] ranges = replicasByRange.keySet().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            long[] minHlcTimes = replicasByRange.values().stream()
                    .mapToLong(SyncedReplica::syncedHlcTime)
                    .toArray();
            scopesByParticipant
                    .computeIfAbsent(participant, _ -> new ArrayList<>())
                    .add(new KeyspaceScope(
                            keyspaceId,
                            new TransferScope(Purpose.REPAIR, tableIds, ranges, minHlcTimes, null, null),
                            replicasByRange.values().stream()
                                    .map(SyncedReplica::importCheck)
                                    .toList()));
        });
    }

    /**
     * Returns view with the further files, which writer has written.
     *
     * @param suspensionTimeoutNanos for how long a participant defers responses at most
     */
    CompletableFuture<SavedView> addRecentWrites(SavedView view, ViewFileWriter writer, long suspensionTimeoutNanos) {
        return callParticipants(participant -> beginCut(participant, suspensionTimeoutNanos))
                .thenCompose(
                        _ -> callParticipants(participant -> transfer.callPeer(participant, CutProtocol.RESUME, cutId)))
                .thenCompose(this::confirmMetadata)
                .thenCompose(_ -> fetchScopes(view, writer))
                .whenComplete((_, _) -> {
                    var _ = callParticipants(participant -> transfer.callPeer(participant, CutProtocol.CLOSE, cutId));
                });
    }

    private CompletableFuture<Void> beginCut(Endpoint participant, long timeoutNanos) {
        var request = new BeginRequest(
                cutId,
                Objects.requireNonNull(scopesByParticipant.get(participant)),
                timeoutNanos,
                metadata.getBatchRetentionEpoch());
        return shard.rpc()
                .call(participant, CutProtocol.BEGIN, request, timeoutNanos)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        failedParticipants.add(participant);
                    }
                })
                .thenAccept(response -> requestPulls(participant, request, response));
    }

    /** A pull renews the import token, so that a later cut need not copy all writes since a replica went down. */
    private void requestPulls(Endpoint participant, BeginRequest request, BeginResponse response) {
        for (int index = 0; index < request.scopes().size(); index++) {
            int keyspaceId = request.scopes().get(index).keyspaceId();
            BitSet.valueOf(response.loweredRangeBits().get(index)).stream()
                    .forEach(range -> shard.convergence().requestPull(keyspaceId, range, participant));
        }
    }

    /**
     * Fails if other replicas may have formed a quorum, or a participant may have discarded atoms. A cutover needs half of
     * the replicas to know of its move, so the acceptors are asked only if one of the participants knows of a change.
     */
    private CompletableFuture<Void> confirmMetadata(List<Long> participantEpochs) {
        List<ReplicaSet> planned = listReplicaSets(metadata);
        if (participantEpochs.stream().allMatch(epoch -> epoch <= metadata.getEpoch())
                && planned.stream().noneMatch(ReplicaSet::isMoving)) {
            return CompletableFuture.completedFuture(null);
        }
        return LatestMetadata.fetchLatest(shard.cluster())
                .thenAcceptAsync(
                        latest -> {
                            tables.forEach(table -> SnapshotPlanner.requireTable(latest, table));
                            List<ReplicaSet> confirmed = listReplicaSets(latest);
                            for (int index = 0; index < planned.size(); index++) {
                                if (!Arrays.equals(
                                        planned.get(index).current(),
                                        confirmed.get(index).current())) {
                                    throw new SnapshotException("the replicas of a range changed during the capture");
                                }
                            }
                        },
                        shard.loop());
    }

    private List<ReplicaSet> listReplicaSets(ClusterMetadata source) {
        return selection.stream()
                .flatMap(selected -> BitSet.valueOf(selected.rangeBits()).stream()
                        .mapToObj(SnapshotPlanner.requireKeyspace(source, selected.keyspace())
                                .replicaSets()::get))
                .toList();
    }

    /** Fetches one scope at a time, because transfers of large values wait for each other's memory. */
    private CompletableFuture<SavedView> fetchScopes(SavedView view, ViewFileWriter writer) {
        CompletableFuture<SavedView> extended = CompletableFuture.completedFuture(view);
        for (Map.Entry<Endpoint, List<KeyspaceScope>> entry : scopesByParticipant.entrySet()) {
            Endpoint participant = entry.getKey();
            for (int index = 0; index < entry.getValue().size(); index++) {
                TransferScope scope = entry.getValue().get(index).scope();
                var request = new OpenRequest(cutId, index);
                extended = extended.thenCompose(previous -> transfer.callPeer(participant, CutProtocol.OPEN, request)
                        .thenCompose(session ->
                                new SessionReader(transfer, participant, scope, session, writer::addRow).readRows())
                        .thenCompose(_ ->
                                shard.loop().submitBlocking(WorkClass.BACKGROUND, () -> writer.finishFile(previous))));
            }
        }
        return extended;
    }

    private <R> CompletableFuture<List<R>> callParticipants(Function<Endpoint, CompletableFuture<R>> call) {
        return Futures.collect(scopesByParticipant.keySet().stream().map(call).toList());
    }
}
