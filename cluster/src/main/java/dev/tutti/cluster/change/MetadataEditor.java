package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MetadataCheckpoint;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.Schema;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.metadata.Topology;
import dev.tutti.cluster.placement.AcceptorSelector;
import dev.tutti.cluster.placement.RingPlanner;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds one epoch from the one before. Every node computes the same result from the same inputs. */
public final class MetadataEditor {
    private final MetadataBuilder builder;

    /** @param downNodeIds ascending */
    public MetadataEditor(
            ClusterMetadata base, long epoch, long wallMicros, long clusterMicros, List<Integer> downNodeIds) {
        builder = new MetadataBuilder(base.getCheckpoint(), epoch, wallMicros, clusterMicros, downNodeIds);
    }

    /** Returns epoch 1 of a cluster whose only member is the founder. */
    public static ClusterMetadata found(ClusterIdentity identity, RingChange.Candidate founder) {
        RangeTable<int[]> ring = RingPlanner.createEmptyRing(identity.rangeCount());
        var empty = new MetadataCheckpoint(
                identity,
                0,
                new Topology(List.of(), 1, List.of(), ring, ring, 0),
                new Schema(
                        List.of(), List.of(), List.of(), 1, 1, 0, List.of(), List.of(), List.of(), List.of(),
                        List.of()),
                List.of(),
                null);
        return apply(new ClusterMetadata(empty), new RingChange.Join(founder), identity.foundingMicros());
    }

    /** Returns base as a later epoch, all of whose acceptors are alive, and which records the losses. */
    public static ClusterMetadata recover(
            ClusterMetadata base,
            long epoch,
            List<Integer> downNodeIds,
            int localNodeId,
            List<AcceptedDataLoss> losses) {
        var builder = new MetadataBuilder(base.getCheckpoint(), epoch, 0, 0, downNodeIds);
        losses.forEach(loss -> new MembershipEditor(builder).apply(new RingChange.RecordDataLoss(loss)));
        List<NodeInfo> liveNodes = base.getNodes().stream()
                .filter(node -> node.state() != NodeState.REMOVING && !builder.isDown(node))
                .toList();
        MetadataBuilder.require(!liveNodes.isEmpty(), ChangeFailedException.Reason.UNAVAILABLE, "no member is alive");
        builder.acceptorIds = new AcceptorSelector(builder.base.topology(), builder::isDown)
                .selectRecoveryAcceptors(liveNodes, localNodeId);
        return new ClusterMetadata(builder.toSnapshot());
    }

    /**
     * Applies changes in their order to a copy of base. downNodeIds is ascending.
     *
     * @throws ChangeFailedException if one of them would be rejected
     */
    public static void checkChanges(
            ClusterMetadata base, List<? extends MetadataChange> changes, List<Integer> downNodeIds) {
        changes.forEach(new MetadataEditor(base, base.getEpoch() + 1, 0, 0, downNodeIds)::applyChange);
    }

    /** Returns the schema and roles that change would give, or base if it would be rejected. Placement is not derived. */
    public static ClusterMetadata previewChange(ClusterMetadata base, MetadataChange change, long wallMicros) {
        var editor = new MetadataEditor(base, base.getEpoch() + 1, wallMicros, 0, List.of());
        try {
            editor.applyChange(change);
        } catch (ChangeFailedException _) {
            return base;
        }
        return new ClusterMetadata(editor.builder.toSnapshot());
    }

    /**
     * Returns whether change would invalidate writes if it followed base, and all members know {@link ChangeIntent}.
     */
    public static boolean needsIntent(ClusterMetadata base, SchemaChange change, long wallMicros) {
        return ChangeScope.of(change).mayInvalidate()
                && previewChange(base, change, wallMicros).getCheckpoint().schema().pendingChanges().stream()
                        .anyMatch(pending -> pending.epoch() > base.getEpoch());
    }

    /** Returns whether any epoch after base would promote or demote a learner. downNodeIds is ascending. */
    public static boolean changesMovePhase(ClusterMetadata base, List<Integer> downNodeIds) {
        return base.countRanges(replicas -> replicas.movePhase() != null) > 0
                && new MovePhaseEditor(
                                new MetadataBuilder(base.getCheckpoint(), base.getEpoch() + 1, 0, 0, downNodeIds))
                        .needsPhaseChange();
    }

    /** Returns the next epoch after one change, with every node alive. */
    public static ClusterMetadata apply(ClusterMetadata base, MetadataChange change, long wallMicros) {
        return apply(base, new LogEntry(0, base.getEpoch() + 1, wallMicros, List.of(), List.of(change)));
    }

    /** @throws ChangeFailedException if a change is rejected, which those of a decided entry never are */
    public static ClusterMetadata apply(ClusterMetadata base, LogEntry entry) {
        return apply(base, entry, null);
    }

    /**
     * Applies the entry, and derives placement, node states and acceptors once for all of its changes.
     *
     * @param plannedRing the target ring that another node got for the same entry, which saves planning it; or null
     */
    public static ClusterMetadata apply(ClusterMetadata base, LogEntry entry, @Nullable RangeTable<int[]> plannedRing) {
        var editor =
                new MetadataEditor(base, entry.epoch(), entry.wallMicros(), entry.clusterMicros(), entry.downNodeIds());
        entry.changes().forEach(editor::applyChange);
        new RingReconciler(editor.builder).reconcile(plannedRing);

        return new ClusterMetadata(editor.builder.toSnapshot());
    }

    public List<StatementRecord> getStatementRecords() {
        return builder.statementRecords;
    }

    /**
     * Applies and returns the change that records a statement, if it succeeded .
     *
     * @param rejection of the statement's own change, or null if that has just been applied
     */
    public Optional<RecordStatement> recordStatement(StatementOrder order, @Nullable ChangeFailedException rejection) {
        Optional<RecordStatement> change = order.createChange(builder.statementRecords, rejection);
        change.ifPresent(this::applyChange);
        return change;
    }

    boolean hasTable(String keyspaceName, String tableName) {
        return SchemaEditor.findKeyspace(builder, keyspaceName)
                .flatMap(keyspace -> new SchemaEditor(builder).findTable(keyspace, tableName))
                .isPresent();
    }

    /** @throws ChangeFailedException if the change is rejected, which leaves the editor as it was */
    public void applyChange(MetadataChange change) {
        switch (change) {
            case SchemaChange schemaChange -> new SchemaEditor(builder).apply(schemaChange);
            case RoleChange roleChange -> new RoleEditor(builder).apply(roleChange);
            case RingChange ringChange -> new MembershipEditor(builder).apply(ringChange);
            case RetainBatches retention -> retention.applyTo(builder);
            case RecordStatement(var records) -> StatementRecordEditor.addRecords(builder, records);
            case IntentChange.BeginIntent(var id, var ownerId, var paths) ->
                builder.intents.add(new ChangeIntent(id, ownerId, paths, builder.epoch));
            case IntentChange.EndIntent(long id) ->
                MetadataBuilder.require(
                        builder.intents.removeIf(intent -> intent.id() == id),
                        ChangeFailedException.Reason.NOT_FOUND,
                        "intentId=" + id + " has ended");
            case ConfirmEpochApplied(long epoch) ->
                MetadataBuilder.require(
                        builder.pendingChanges.removeIf(pending -> pending.epoch() <= epoch),
                        ChangeFailedException.Reason.NOT_FOUND,
                        "no change up to epoch=" + epoch + " is pending");
        }
    }
}
