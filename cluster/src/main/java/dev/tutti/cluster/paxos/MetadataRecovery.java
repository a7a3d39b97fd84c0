package dev.tutti.cluster.paxos;

import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import dev.tutti.core.bytes.Cbor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@code tutti recover-metadata}: starts an epoch with live acceptors, without Paxos. Confined to the control loop. */
public record MetadataRecovery(MemberContext context, EpochBroadcaster broadcaster, SoleAcceptorGuard guard) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataRecovery.class);

    /** A forced epoch skips this many, to outrank any that only the lost nodes knew. */
    private static final long RECOVERY_EPOCH_GAP = 1_000_000;

    private static final double WRITE_TIMEOUT_INTERVALS = 4;

    /** Refused while Paxos can work, or this node is behind. */
    public CompletableFuture<OverrideReport> recoverMetadata(boolean acceptsDataLoss) {
        ClusterMetadata base = context.getMetadata();
        return requireWritableLog()
                .thenCompose(_ -> PaxosProtocol.inquireAcceptors(context, base))
                .thenCompose(responses -> {
                    requireLostMajority(base, responses);
                    String affectedData = describeAffectedData(base);
                    if (!acceptsDataLoss) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.UNSAFE,
                                "recover-metadata may lose " + affectedData + ". Start those nodes, or if they are lost"
                                        + " for good, repeat the command with --accept-data-loss");
                    }
                    var loss = new AcceptedDataLoss(
                            "tutti recover-metadata",
                            context.rpc().getLocalEndpoint().address(),
                            affectedData,
                            context.loop().getClock().getWallMicros());
                    return forceEpoch(base, loss).thenApply(recovered -> createReport(recovered, affectedData));
                });
    }

    /** The forced epoch itself records the loss, since the next may select a full node as an acceptor and be the last. */
    private CompletableFuture<ClusterMetadata> forceEpoch(ClusterMetadata base, AcceptedDataLoss loss) {

        // The node id keeps two simultaneous recoveries from producing equal epochs.
        long epoch = base.getEpoch() + RECOVERY_EPOCH_GAP * context.localNodeId();
        ClusterMetadata recovered = MetadataEditor.recover(
                base, epoch, context.liveness().getDownNodeIds(), context.localNodeId(), List.of(loss));
        LOGGER.warn("forcing epoch {} with acceptors {}", epoch, recovered.getAcceptorIds());
        // The lost members will never answer a node that becomes the sole acceptor.
        guard.trustEpoch();
        context.log().installCheckpoint(Cbor.encode(recovered.getCheckpoint()));
        return context.log()
                .waitUntilPublished()
                .thenCompose(_ -> broadcaster.broadcast(epoch))
                .thenApply(_ -> recovered);
    }

    private String describeAffectedData(ClusterMetadata base) {
        return "any change of the schema, the roles or the ring after epoch " + base.getEpoch() + " that only "
                + listAddresses(base, context.liveness().getDownNodeIds()) + " stored"
                + describeRanges(base, replicaIds -> countDownNodes(replicaIds) > 0)
                        .map(ranges -> ", and so writes to " + ranges)
                        .orElse("");
    }

    private OverrideReport createReport(ClusterMetadata recovered, String affectedData) {
        return new OverrideReport(
                List.of(
                        "appointed the acceptors " + listAddresses(recovered, recovered.getAcceptorIds()),
                        "accepted the loss of " + affectedData),
                describeRanges(recovered, replicaIds -> 2 * countDownNodes(replicaIds) >= replicaIds.length)
                        .map(ranges -> ranges + ": there is no quorum until the lost nodes are replaced")
                        .stream()
                        .toList());
    }

    private long countDownNodes(int[] nodeIds) {
        return Arrays.stream(nodeIds).filter(id -> !context.isAlive(id)).count();
    }

    private static List<String> listAddresses(ClusterMetadata metadata, List<Integer> nodeIds) {
        return metadata.getNodes().stream()
                .filter(node -> nodeIds.contains(node.id()))
                .map(NodeInfo::address)
                .toList();
    }

    private static Optional<String> describeRanges(ClusterMetadata metadata, Predicate<int[]> replicaFilter) {
        var rangesByKeyspace = new TreeMap<String, BitSet>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            for (int range = 0; range < metadata.getRangeCount(); range++) {
                if (replicaFilter.test(keyspace.replicaSets().get(range).current())) {
                    rangesByKeyspace
                            .computeIfAbsent(keyspace.name(), _ -> new BitSet())
                            .set(range);
                }
            }
        }
        return Optional.of(AcceptedDataLoss.describeRanges(rangesByKeyspace)).filter(ranges -> !ranges.isEmpty());
    }

    /** Peers would fetch a forced epoch that this node cannot store, and it may name this node as the only acceptor. */
    private CompletableFuture<Void> requireWritableLog() {
        CompletableFuture<Void> write = context.log().rewriteHead();
        return CompletableFuture.anyOf(write, context.loop().delay(context.toNanos(WRITE_TIMEOUT_INTERVALS)))
                .thenRun(() -> {
                    if (!write.isDone()) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.UNAVAILABLE,
                                "this node cannot store metadata; free space on its disk, or use another node");
                    }
                });
    }

    private void requireLostMajority(ClusterMetadata base, List<VoteResponse> responses) {
        boolean isBehind = context.log().getHeadEpoch() > base.getEpoch()
                || responses.stream().anyMatch(response -> response.headEpoch() > base.getEpoch());
        long liveCount = base.getAcceptorIds().stream().filter(context::isAlive).count();
        if (isBehind || liveCount != responses.size()) {
            throw new ChangeFailedException(
                    ChangeFailedException.Reason.UNAVAILABLE,
                    "metadata or liveness is still changing; try again in 15 seconds");
        }
        long votingCount =
                responses.stream().filter(response -> !response.isFenced()).count();
        if (votingCount >= PaxosProtocol.getMajority(base)
                || liveCount == base.getAcceptorIds().size()) {
            throw new ChangeFailedException(
                    ChangeFailedException.Reason.INVALID,
                    "liveAcceptorCount=" + liveCount + " of "
                            + base.getAcceptorIds().size() + " needs no recovery");
        }
    }
}
