package dev.tutti.cluster.admission;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.log.AddressBook;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an epoch record the address, shard count and protocol version with which a member has restarted. The
 * acceptors may have moved too, so such members announce themselves to the seeds and learn of each other there.
 * Confined to the control loop.
 */
public final class Relocator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Relocator.class);
    private static final double ROUND_INTERVALS = 0.5;
    private static final double ENTRY_LIFETIME_INTERVALS = 5;

    /** For this many rounds, only the relocating member with the lowest disk id proposes, on behalf of all. */
    private static final int SOLE_PROPOSER_ROUND_COUNT = 20;

    /** @param sender null if the request only asks who runs at an address */
    record LocateRequest(UUID clusterId, @Nullable Candidate sender) implements MemberContext.Request {}

    /** @param announced the members that have recently announced themselves to the responder */
    record LocateResponse(Candidate responder, long epoch, List<Candidate> announced) {}

    private static final RpcMethod<LocateRequest, LocateResponse> LOCATE =
            new RpcMethod<>("cluster.locate", LocateRequest.class, LocateResponse.class);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final Proposer proposer;
    private final Candidate local;
    private final List<String> seeds;

    /** Only these entries are passed on, so that nodes cannot keep an obsolete one alive among them. */
    private final AddressBook announcements;

    private boolean isProposing;
    private int roundCount;
    private String loggedObstacle = "";

    public Relocator(
            MemberContext context, EpochFetcher fetcher, Proposer proposer, Candidate local, List<String> seeds) {
        this.context = context;
        this.fetcher = fetcher;
        this.proposer = proposer;
        this.local = local;
        this.seeds = seeds;
        announcements = new AddressBook(context.loop().getClock());
        context.register(LOCATE, (_, request) -> CompletableFuture.completedFuture(handleRequest(request)));
    }

    /**
     * Returns whether the shards may not run: the metadata has this member at another address, with another shard
     * count, or with a protocol version that it does not speak.
     */
    public boolean isOutdated(ClusterMetadata metadata) {
        NodeInfo node = metadata.getNodeByDiskId(local.diskId());
        return node != null
                && (!node.runsAt(local.address(), local.shardCount())
                        || node.protocolVersion() > local.protocolVersion());
    }

    /** Fails with {@link MembershipException} if a copy of this data directory runs at the recorded address. */
    public CompletableFuture<Void> requireNoRunningCopy() {
        NodeInfo node = context.getMetadata().getNodeByDiskId(local.diskId());
        if (node == null || node.address().equals(local.address())) {
            return CompletableFuture.completedFuture(null);
        }
        return locate(node.address(), null).thenAccept(response -> {
            if (response.filter(found -> found.responder().diskId() == local.diskId())
                    .isPresent()) {
                throw new MembershipException("the data directory belongs to the node that is running at address="
                        + node.address() + "; stop that node first, or empty the directory to join as a new node");
            }
        });
    }

    /**
     * Completes once {@link #isOutdated} is false, however long the acceptors take to return. A higher protocol version
     * is recorded afterwards, so an upgrade needs no acceptor to start.
     */
    public CompletableFuture<Void> relocate() {
        return runRoundsWhile(this::isOutdated).thenRun(() -> {
            // The only failure is a change of this member, which also stops the node.
            var _ = runRoundsWhile(metadata -> needsRelocation(metadata, local) && !isOutdated(metadata));
        });
    }

    private CompletableFuture<Void> runRoundsWhile(Predicate<ClusterMetadata> condition) {
        return condition.test(context.getMetadata())
                ? Futures.repeatWhile(
                        context.loop(), () -> runRound().thenApply(_ -> condition.test(context.getMetadata())))
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> runRound() {
        record(context.addresses(), local);
        ClusterMetadata metadata = context.getMetadata();
        Stream<String> acceptors = metadata.getAcceptorIds().stream()
                .map(nodeId -> context.getControlEndpoint(metadata, nodeId).address());
        Stream.concat(seeds.stream(), acceptors)
                .distinct()
                .filter(address -> !address.equals(local.address()))
                .forEach(address -> context.loop()
                        .requireSuccess(locate(address, local)
                                .thenAccept(response -> response.ifPresent(this::handleResponse))));
        return CompletableFuture.allOf(requireNoRunningCopy(), context.loop().delay(context.toNanos(ROUND_INTERVALS)))
                .thenRun(this::proposeIfDue);
    }

    private CompletableFuture<Optional<LocateResponse>> locate(String address, @Nullable Candidate sender) {
        var request = new LocateRequest(context.getClusterId(), sender);
        return context.rpc()
                .call(Endpoint.ofControl(address), LOCATE, request, context.intervalNanos())
                .handle((response, _) -> Optional.ofNullable(response));
    }

    private LocateResponse handleRequest(LocateRequest request) {
        Candidate sender = request.sender();
        if (sender != null && sender.diskId() != local.diskId()) {
            record(announcements, sender);
            record(context.addresses(), sender);
        }
        return new LocateResponse(local, context.getMetadata().getEpoch(), announcements.listCandidates());
    }

    private void handleResponse(LocateResponse response) {
        Stream.concat(response.announced().stream(), Stream.of(response.responder()))
                .filter(candidate -> candidate.diskId() != local.diskId())
                .forEach(candidate -> record(context.addresses(), candidate));
        fetcher.noticeEpoch(response.epoch(), response.responder().address());
    }

    private void record(AddressBook book, Candidate candidate) {
        if (context.getMetadata().getNodeByDiskId(candidate.diskId()) != null) {
            book.put(candidate, context.toNanos(ENTRY_LIFETIME_INTERVALS));
        }
    }

    private void proposeIfDue() {
        ClusterMetadata metadata = context.getMetadata();
        NodeStartup.requireProtocolVersion(metadata, local);
        if (isProposing || !needsRelocation(metadata, local)) {
            return;
        }
        List<Candidate> candidates = listRelocatable(metadata);
        if (!candidates.contains(local)) {
            logObstacle("another member has that address; start that member, at any address, or remove it");
        } else if (++roundCount > SOLE_PROPOSER_ROUND_COUNT
                || candidates.getFirst().equals(local)) {
            isProposing = true;
            context.loop()
                    .requireSuccess(proposer.propose(new RingChange.Relocate(candidates))
                            .handle((_, failure) -> {
                                isProposing = false;
                                if (failure != null) {
                                    logObstacle(
                                            "no majority of the metadata acceptors has voted; start them, and name"
                                                    + " their present addresses in --seeds. While one is down, run `tutti trust-disk --not-restored` on the others"
                                                    + " unless their disks may be old copies. If it is lost for good, replace it");
                                }
                                return null;
                            }));
        }
    }

    /** Returns the members, ascending by disk id, whose new addresses are free once all of them have moved. */
    private List<Candidate> listRelocatable(ClusterMetadata metadata) {
        var candidates = new ArrayList<>(context.addresses().listCandidates());
        candidates.removeIf(candidate -> !needsRelocation(metadata, candidate));
        boolean hasConflict;
        do {
            var addressesByDiskId = new HashMap<Long, String>();
            metadata.getNodes().forEach(node -> addressesByDiskId.put(node.diskId(), node.address()));
            candidates.forEach(candidate -> addressesByDiskId.put(candidate.diskId(), candidate.address()));
            var userCounts = new HashMap<String, Integer>();
            addressesByDiskId.values().forEach(address -> userCounts.merge(address, 1, Integer::sum));
            hasConflict = candidates.removeIf(candidate -> userCounts.getOrDefault(candidate.address(), 0) > 1);
        } while (hasConflict);
        return candidates;
    }

    private static boolean needsRelocation(ClusterMetadata metadata, Candidate candidate) {
        NodeInfo node = metadata.getNodeByDiskId(candidate.diskId());
        return node != null
                && candidate.protocolVersion() >= metadata.getProtocolVersion()
                && (!node.runsAt(candidate.address(), candidate.shardCount())
                        || node.protocolVersion() != candidate.protocolVersion());
    }

    private void logObstacle(String obstacle) {
        if (!obstacle.equals(loggedObstacle)) {
            loggedObstacle = obstacle;
            LOGGER.warn(
                    "Waiting to record address={}, shards={} and protocol version {}: {}",
                    local.address(),
                    local.shardCount(),
                    local.protocolVersion(),
                    obstacle);
        }
    }
}
