package dev.tutti.replication.convergence.pull;

import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Audits each {@link RebuildMark#UNMERGED} replica against its peers, and then clears that mark. Rounds cannot do that, since
 * the missing rows are below the watermark. Confined to the shard's event loop.
 */
public final class ReplicaMerger {
    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Auditor auditor;
    private boolean isRunning;

    public ReplicaMerger(ConvergenceContext context, ReplicaTable table, Auditor auditor) {
        this.context = context;
        this.table = table;
        this.auditor = auditor;
    }

    /** Merges the replicas whose peers are all ready, unless a merge is running. Call it at every tick. */
    public void startMergeIfNeeded() {
        if (isRunning) {
            return;
        }
        var batches = new ArrayList<List<RangeReplica>>();
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            keyspace.streamMarkedReplicas(RebuildMark.UNMERGED)
                    .filter(ReplicaMerger::canMerge)
                    .gather(Gatherers.windowFixed(Auditor.MAX_BATCH_RANGE_COUNT))
                    .forEach(batches::add);
        }
        if (!batches.isEmpty()) {
            isRunning = true;
            context.requireSuccessUnlessClosed(
                    auditor.runForEach(batches, this::mergeBatch).thenRun(() -> isRunning = false));
        }
    }

    private static boolean canMerge(RangeReplica replica) {
        return replica.isReady()
                && listSources(replica).stream()
                        .allMatch(link -> link.peer.isReachable() && link.isReportedAs(SourceFlags.CONFIRMED));
    }

    /** An incoming replica waits for a merged source, so no merge can wait for it. */
    private static List<ReplicaLink> listSources(RangeReplica replica) {
        return replica.getLinks().stream()
                .filter(link -> replica.getReplicaSet().isCurrent(link.peer.nodeId) && !link.peer.isDeclaredDead())
                .toList();
    }

    /** A replica whose audit fails keeps its mark. A rebuild replaces its links, so an earlier audit does not count for it. */
    private CompletableFuture<?> mergeBatch(List<RangeReplica> replicas) {
        var linksByPeer = new LinkedHashMap<PeerShard, List<ReplicaLink>>();
        replicas.stream()
                .filter(ReplicaMerger::canMerge)
                .flatMap(replica -> listSources(replica).stream())
                .forEach(link -> linksByPeer
                        .computeIfAbsent(link.peer, _ -> new ArrayList<>())
                        .add(link));
        Set<ReplicaLink> auditedLinks = new HashSet<>();
        return auditor.runForEach(
                        linksByPeer.values(),
                        links -> auditor.auditBatch(links)
                                .thenRun(() -> auditedLinks.addAll(links))
                                .exceptionally(failure -> {
                                    links.getFirst().peer.recordFailure(failure);
                                    return null;
                                }))
                .thenRun(() -> replicas.stream()
                        .filter(replica -> replica.isReady() && auditedLinks.containsAll(listSources(replica)))
                        .forEach(RangeReplica::finishMerge));
    }
}
