package dev.tutti.cluster.admission;

import dev.tutti.cluster.admission.HolderSurvey.Risk;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.DataLossRecorder;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the removal or replacement of a node unless the replicas that hold its ranges intersect every majority, or the
 * operator accepts the loss. The metadata does not show that: a live replica may be rebuilding, or its disk may be an old
 * copy. Confined to the control loop.
 */
public final class RemovalGuard {
    private static final double QUERY_TIMEOUT_INTERVALS = 2;

    /**
     * One shard's state of its ranges of one keyspace. Both sets are a {@link java.util.BitSet}.
     *
     * @param epoch the shard's, by which it judged that
     * @param ranges those in which it is a current replica and has lost no acknowledged write
     * @param rebuildingRanges those in which it has lost its data. A covered peer may have given it back.
     */
    public record HeldRanges(int keyspaceId, long epoch, byte[] ranges, byte[] rebuildingRanges) {
        public HeldRanges {
            rebuildingRanges = Objects.requireNonNullElse(rebuildingRanges, Bytes.EMPTY);
        }

        static boolean areRebuilt(List<HeldRanges> reports) {
            return reports.stream().allMatch(held -> held.rebuildingRanges().length == 0);
        }
    }

    record Query(UUID clusterId, long diskId) implements MemberContext.Request {}

    record Report(List<HeldRanges> held) {}

    private static final RpcMethod<Query, Report> LIST_HELD_RANGES =
            new RpcMethod<>("cluster.heldRanges", Query.class, Report.class);

    private final MemberContext context;
    private final Proposer proposer;
    private final DataLossRecorder dataLosses;

    /** Per running proposal, the epoch after which its node may be lost. A precondition sees no other change of its entry. */
    private final IdentityHashMap<HolderSurvey, Long> offeredEpochs = new IdentityHashMap<>();

    /** Null until the shards run. */
    private @Nullable Supplier<CompletableFuture<List<HeldRanges>>> heldRangeSource;

    public RemovalGuard(MemberContext context, Proposer proposer, DataLossRecorder dataLosses, long localDiskId) {
        this.context = context;
        this.proposer = proposer;
        this.dataLosses = dataLosses;
        context.register(LIST_HELD_RANGES, (_, query) -> {
            if (query.diskId() != localDiskId) {
                return MemberContext.refuse("the address has diskId=" + localDiskId);
            }
            return heldRangeSource == null
                    ? CompletableFuture.completedFuture(new Report(List.of()))
                    : heldRangeSource.get().thenApply(Report::new);
        });
    }

    /** @param source its future may complete on any thread */
    public void setHeldRangeSource(Supplier<CompletableFuture<List<HeldRanges>>> source) {
        heldRangeSource = source;
    }

    /** Returns whether the shards run and rebuild no range. The future may complete on any thread. */
    CompletableFuture<Boolean> isLocalNodeRebuilt() {
        return heldRangeSource == null
                ? CompletableFuture.completedFuture(false)
                : heldRangeSource.get().thenApply(HeldRanges::areRebuilt);
    }

    /** Like {@link Proposer#propose}. */
    public CompletableFuture<ClusterMetadata> proposeRemoval(
            RingChange.RemoveNode removal, Consumer<ClusterMetadata> precondition) {
        return surveyPeers(removal.nodeId(), false)
                .thenCompose(survey -> propose(removal, survey, removal.acceptsDataLoss(), precondition));
    }

    /** Like {@link Proposer#propose}. */
    CompletableFuture<ClusterMetadata> proposeReplacement(
            NodeInfo replaced,
            RingChange.Candidate candidate,
            boolean acceptsDataLoss,
            Consumer<ClusterMetadata> precondition) {
        var replacement = new RingChange.Replace(replaced.diskId(), candidate);
        return surveyPeers(replaced.id(), true)
                .thenCompose(survey -> propose(replacement, survey, acceptsDataLoss, precondition));
    }

    private CompletableFuture<HolderSurvey> surveyPeers(int nodeId, boolean isReplacement) {
        ClusterMetadata metadata = context.getMetadata();
        var reportsByNodeId = new HashMap<Integer, List<HeldRanges>>();
        List<CompletableFuture<Void>> queries = metadata.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .filter(replicas -> replicas.isCurrent(nodeId))
                .flatMap(replicas -> Arrays.stream(replicas.current()).boxed())
                .distinct()
                .filter(peerId -> peerId != nodeId && context.isAlive(peerId))
                .map(peerId -> listHeldRanges(metadata, peerId).thenAccept(held -> reportsByNodeId.put(peerId, held)))
                .toList();
        return Futures.collect(queries).thenApply(_ -> new HolderSurvey(nodeId, isReplacement, reportsByNodeId));
    }

    /** Returns the reports of a member's shards, which may be this node. There is none if it does not answer. */
    public CompletableFuture<List<HeldRanges>> listHeldRanges(ClusterMetadata metadata, int nodeId) {
        var query =
                new Query(context.getClusterId(), metadata.requireNode(nodeId).diskId());
        return context.callMember(metadata, nodeId, LIST_HELD_RANGES, query, context.toNanos(QUERY_TIMEOUT_INTERVALS))
                .thenApply(Report::held)
                .exceptionally(_ -> List.of());
    }

    /** A known risk fails before the proposal, since even a rejected one tells restarted acceptors not to wait for the node. */
    private CompletableFuture<ClusterMetadata> propose(
            RingChange change, HolderSurvey survey, boolean acceptsDataLoss, Consumer<ClusterMetadata> precondition) {
        ClusterMetadata metadata = context.getMetadata();
        Optional<Risk> risk = findRisk(metadata, survey, Set.of());
        if (risk.isPresent() && !acceptsDataLoss) {
            // A replacement repeats its request until the peers that did not answer are back.
            boolean isFinal = !survey.isReplacement() || risk.get().isConfirmed();
            throw createRefusal(metadata, survey, risk.get(), isFinal ? Reason.UNSAFE : Reason.UNAVAILABLE);
        }
        Consumer<ClusterMetadata> holderCheck = base -> {
            Optional<Risk> laterRisk = findRisk(base, survey, listLostNodeIds(base));
            // A later epoch can have replicas that were not asked, so a repeated request may succeed.
            if (laterRisk.isPresent() && risk.isEmpty()) {
                throw createRefusal(base, survey, laterRisk.get(), Reason.UNAVAILABLE);
            }
            offeredEpochs.put(survey, base.getEpoch());
        };
        CompletableFuture<?> record =
                risk.isPresent() ? recordLoss(change, survey, risk.get()) : CompletableFuture.completedFuture(null);
        return record.thenCompose(_ -> proposer.propose(change, precondition.andThen(holderCheck)))
                .whenComplete((_, _) -> offeredEpochs.remove(survey));
    }

    private Set<Integer> listLostNodeIds(ClusterMetadata base) {
        return offeredEpochs.entrySet().stream()
                .filter(entry -> entry.getValue() == base.getEpoch())
                .map(entry -> entry.getKey().nodeId())
                .collect(Collectors.toSet());
    }

    /** Leaves a node that is unknown or already being removed, and the removal of a live one, to the editor of the change. */
    private Optional<Risk> findRisk(ClusterMetadata metadata, HolderSurvey survey, Set<Integer> lostNodeIds) {
        NodeInfo node = metadata.getNode(survey.nodeId());
        return node == null
                        || node.state() == NodeState.REMOVING
                        || (!survey.isReplacement() && context.isAlive(node.id()))
                ? Optional.empty()
                : survey.findRisk(metadata, lostNodeIds);
    }

    /** Precedes the proposal, whose outcome may stay unknown. A change that its editor rejects leaves no warning. */
    private CompletableFuture<?> recordLoss(RingChange change, HolderSurvey survey, Risk risk) {
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> downNodeIds = context.liveness().getDownNodeIds();
        new MetadataEditor(metadata, metadata.getEpoch() + 1, 0, 0, downNodeIds).applyChange(change);
        return dataLosses.recordLoss(
                survey.isReplacement() ? "tutti node --replace" : "tutti remove-node",
                metadata.requireNode(survey.nodeId()).address(),
                AcceptedDataLoss.describeRanges(risk.rangesByKeyspace()));
    }

    private static ChangeFailedException createRefusal(
            ClusterMetadata metadata, HolderSurvey survey, Risk risk, Reason reason) {
        String address = metadata.requireNode(survey.nodeId()).address();
        String cause;
        if (risk.nonHolders().isEmpty()) {
            cause = "it is their only replica";
        } else if (survey.isReplacement()) {
            cause = "the replicas " + risk.nonHolders() + " are being removed or rebuilt, or have replaced a node and"
                    + " not reported the end of their rebuild. Start those that are down";
        } else {
            cause = "the replicas " + risk.nonHolders() + " are down, rebuilding or unconfirmed. Start those that are"
                    + " down; use --replace for one whose disk is lost, or `tutti trust-disk --not-restored` for a restarted one whose"
                    + " disk is no old copy";
        }
        return new ChangeFailedException(
                reason,
                (survey.isReplacement() ? "replacing" : "removing") + " node " + survey.nodeId() + " at " + address
                        + " could lose acknowledged writes in "
                        + AcceptedDataLoss.describeRanges(risk.rangesByKeyspace())
                        + ", because " + cause + ". Start " + address + " with its own disk if that still exists."
                        + " To give up those writes instead, add --accept-data-loss");
    }
}
