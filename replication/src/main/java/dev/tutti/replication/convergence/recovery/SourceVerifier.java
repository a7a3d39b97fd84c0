package dev.tutti.replication.convergence.recovery;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import dev.tutti.replication.transfer.LocalScan;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.TransferException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has one source of a rebuild read its blocks before the rebuilding copy discards its own atoms, which may be the last
 * intact ones. A source that finds damage stops being whole, and both copies then keep what they have. Confined to the
 * shard's event loop.
 */
final class SourceVerifier {
    /** @param verificationId a request that repeats it polls the same scan */
    record VerifyRequest(long verificationId, int keyspaceId, int[] ranges) {}

    private record Verification(long id, CompletableFuture<Void> scan) {}

    /** Returns false while the scan runs. Fails unless all ranges are complete and intact. */
    private static final RpcMethod<VerifyRequest, Boolean> VERIFY =
            new RpcMethod<>("rebuild.verifySource", VerifyRequest.class, Boolean.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Runnable progressListener;
    private final Set<ReplicaLink> verifiedLinks = new HashSet<>();
    private final Map<Endpoint, Verification> verificationsByRequester = new HashMap<>();
    private boolean isRunning;

    SourceVerifier(ConvergenceContext context, ReplicaTable table, Runnable progressListener) {
        this.context = context;
        this.table = table;
        this.progressListener = progressListener;
    }

    void start() {
        context.rpc().register(VERIFY, this::pollScan);
    }

    /** Returns whether replica must not discard before {@link #startVerification} has succeeded for it. */
    boolean needsVerification(RangeReplica replica) {
        return replica.hasOldRows() && replica.getLinks().stream().noneMatch(verifiedLinks::contains);
    }

    /** Returns whether the peer is reachable, and lacks no row below the watermark unless it has undetected damage. */
    static boolean isCompleteSource(ReplicaLink link) {
        return link.canSupplySnapshot() && link.peer.isReachable() && !link.isReportedAs(SourceFlags.UNMERGED);
    }

    /** Starts to verify one batch of the sources that replicas need, unless one is running. */
    void startVerification(Collection<RangeReplica> replicas) {
        verifiedLinks.removeIf(link -> !link.isCurrent() || !link.replica.isDiscarding() || !isCompleteSource(link));
        if (isRunning) {
            return;
        }
        List<ReplicaLink> sources = replicas.stream()
                .filter(this::needsVerification)
                .flatMap(replica -> replica.getLinks().stream())
                .filter(SourceVerifier::isCompleteSource)
                .toList();
        if (!sources.isEmpty()) {
            // A source that keeps failing must not delay the others.
            ReplicaLink selected = sources.get(context.getRandom().nextInt(sources.size()));
            verifyLinks(sources.stream()
                    .filter(link ->
                            link.peer.equals(selected.peer) && link.replica.keyspace.equals(selected.replica.keyspace))
                    .limit(context.settings().transfer().maxRangeCount())
                    .toList());
        }
    }

    private void verifyLinks(List<ReplicaLink> links) {
        isRunning = true;
        var request = new VerifyRequest(
                context.getRandom().nextLong(),
                links.getFirst().replica.keyspace.keyspaceId,
                links.stream().mapToInt(link -> link.replica.range).toArray());
        context.loop()
                .requireSuccess(Futures.repeatWhile(
                                context.loop(),
                                () -> context.rpc()
                                        .call(links.getFirst().peer.endpoint, VERIFY, request, getTimeoutNanos())
                                        .thenApply(isComplete -> !isComplete))
                        .handle((_, failure) -> failure == null)
                        .thenCompose(isVerified -> {
                            verifiedLinks.addAll(isVerified ? links : List.of());
                            return context.loop()
                                    .delay(isVerified ? 0 : context.settings().getTickNanos());
                        })
                        .thenRun(() -> {
                            isRunning = false;
                            progressListener.run();
                        }));
    }

    private CompletableFuture<Boolean> pollScan(Endpoint requester, VerifyRequest request) {
        Verification verification = verificationsByRequester.get(requester);
        if (verification == null
                || (verification.id() != request.verificationId()
                        && verification.scan().isDone())) {
            verification = new Verification(
                    request.verificationId(),
                    CompletableFuture.completedFuture(request).thenCompose(_ -> scanRanges(requester, request)));
            verificationsByRequester.put(requester, verification);
        }
        // The next poll replaces a scan that the requester has abandoned.
        boolean isRequestedScan = verification.id() == request.verificationId();
        CompletableFuture<Boolean> response = verification.scan().thenApply(_ -> isRequestedScan);
        context.loop().schedule(getTimeoutNanos() / 2, () -> response.complete(false));
        return response;
    }

    private CompletableFuture<Void> scanRanges(Endpoint requester, VerifyRequest request) {
        requireWholeRanges(request);
        var ranges = new BitSet();
        Arrays.stream(request.ranges()).forEach(ranges::set);
        return LocalScan.readRanges(
                        context.transfer(),
                        context.getTableIds(request.keyspaceId()),
                        ranges,
                        () -> choosePurpose(requester, request))
                .thenRun(() -> requireWholeRanges(request));
    }

    /** A peer that reboots during the scan cannot pull the requester, so the quorum may come to depend on the scan. */
    private Purpose choosePurpose(Endpoint requester, VerifyRequest request) {
        boolean isUrgent = Arrays.stream(request.ranges())
                .mapToObj(range -> table.getReplica(request.keyspaceId(), range))
                .anyMatch(replica -> replica != null && !ReadinessRules.hasQuorumWithout(replica, requester));
        return isUrgent ? Purpose.RECOVERY : Purpose.BOOTSTRAP;
    }

    private void requireWholeRanges(VerifyRequest request) {
        for (int range : request.ranges()) {
            RangeReplica replica = table.getReplica(request.keyspaceId(), range);
            if (replica == null
                    || replica.hasMark(RebuildMark.UNMERGED)
                    || (replica.getPhase() != Phase.WHOLE && !replica.hasMark(RebuildMark.HAS_QUORUM_WRITES))) {
                throw new TransferException("range=" + range + " may lack rows");
            }
        }
    }

    private long getTimeoutNanos() {
        return context.settings().transfer().timeout().toNanos();
    }
}
