package dev.tutti.replication.convergence.round;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.replication.convergence.round.RoundProtocol.DiskEvidence;
import dev.tutti.replication.convergence.round.RoundProtocol.ReplicaReport;
import dev.tutti.replication.convergence.round.RoundProtocol.RoundRequest;
import dev.tutti.replication.convergence.round.RoundProtocol.RoundResponse;
import dev.tutti.replication.convergence.round.RoundProtocol.Times;
import dev.tutti.replication.convergence.round.RoundProtocol.TotalsRequest;
import dev.tutti.replication.convergence.round.RoundProtocol.TotalsResponse;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers peers' rounds from memory. Confined to the shard's event loop. */
public final class RoundResponder {
    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final ResponderContext shard;

    public RoundResponder(ResponderContext shard) {
        this.shard = shard;
        context = shard.context();
        table = shard.table();
    }

    /** Call this once the start is durable. roundStarter is told of each peer that a round should visit now. */
    public void start(Consumer<PeerShard> roundStarter) {
        context.rpc().register(RoundProtocol.ROUND, (sender, request) -> {
            if (!table.isReceiver(request.receiverDiskId())) {
                return CompletableFuture.failedFuture(new RpcException("the address has diskId=" + table.getDiskId()));
            }
            shard.rollbacks().recordContact(sender.address());
            PeerShard peer = findPeer(sender, request);
            if (peer != null && peer.endpoint.equals(sender)) {
                peer.recordIncarnation(request.incarnation());
                peer.setRepairing(request.isRepairing());
                if (!peer.advanceObservedPosition(request.position())
                        || request.asksForRound()
                        || !peer.isReachable()) {
                    roundStarter.accept(peer);
                }
            }
            return context.callInBackground(
                    "round page", () -> CompletableFuture.completedFuture(createResponse(sender, request)));
        });
        context.rpc()
                .register(
                        RoundProtocol.GET_TOTALS,
                        (sender, request) -> CompletableFuture.completedFuture(getTotals(sender, request)));
    }

    /** Returns the sender, which this shard's epoch may have at another address. */
    private @Nullable PeerShard findPeer(Endpoint sender, RoundRequest request) {
        return table.getPeerByDisk(request.senderDiskId(), sender.shard());
    }

    private RoundResponse createResponse(Endpoint sender, RoundRequest request) {
        PeerShard peer = findPeer(sender, request);
        List<ReplicaLink> remaining = peer == null || !peer.endpoint.equals(sender)
                ? List.of()
                : peer.getLinks()
                        .subList(
                                peer.findLinkIndex(request.firstReplicaId()),
                                peer.getLinks().size());
        int pageRangeCount = Math.max(table.getStepRangeCount(), request.minPageRangeCount());
        List<ReplicaLink> links = remaining.subList(0, Math.min(remaining.size(), pageRangeCount));
        long nextReplicaId = links.size() < remaining.size()
                ? remaining.get(links.size()).replica.getId()
                : RoundProtocol.NO_REPLICA_ID;
        long hlcTime = shard.closedTimestampPublisher().chooseCommonHlcTime(request.closedTimestamp());
        int groupSize = RoundProtocol.GROUP_SIZE;
        var groupSums = new long[Math.ceilDiv(links.size(), groupSize)];
        for (int index = 0; index < links.size(); index++) {
            groupSums[index / groupSize] += links.get(index).replica.total.getValue(hlcTime);
        }
        byte[] replicas = ReplicaReport.encode(links, shard);
        context.transfer().counters().addSentDigestBytes(replicas.length + (long) Long.BYTES * groupSums.length);

        var disk = new DiskEvidence(
                table.getIncarnation(),
                shard.rollbacks().getDurablePosition(),
                peer == null ? null : peer.getObservedPosition(),
                peer != null && peer.hasCheckedDisk(),
                table.getRestarts().getToken(),
                peer != null && peer.isObservedPositionUnlogged());
        var times = new Times(
                context.closedTimestampClock().getEstimateMicros(),
                shard.closedTimestampPublisher().getClosedTimestamp(),
                shard.purgeRules().getFenceHlcTime());
        return new RoundResponse(
                disk,
                times,
                context.getMetadata().getEpoch(),
                context.getSchemaEpoch(),
                hlcTime,
                replicas,
                groupSums,
                nextReplicaId,
                table.getExclusions().getEnforcedEpoch());
    }

    private TotalsResponse getTotals(Endpoint sender, TotalsRequest request) {
        var totals = new long[request.replicaIds().length];
        for (int index = 0; index < totals.length; index++) {
            ReplicaLink link = table.getLink(request.replicaIds()[index], sender);
            if (link != null && link.replica.keyspace.sums.hasTotalAt(request.hlcTime())) {
                totals[index] = link.replica.total.getValue(request.hlcTime());
            }
        }
        context.transfer().counters().addSentDigestBytes(2L * Long.BYTES * totals.length);
        return new TotalsResponse(totals);
    }
}
