package dev.tutti.cluster.paxos;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds evidence of a later epoch for a restarted node that is the only acceptor of its own, and so has no other
 * acceptor to ask. It asks every member instead, since only they can have stored such an epoch or admitted a node that
 * has. Confined to the control loop.
 */
public final class SoleAcceptorGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(SoleAcceptorGuard.class);

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final EpochEvidence evidence;
    private final List<String> seeds;
    private final boolean trustsTimedDiskProofs;
    private final Set<String> askedAddresses = new HashSet<>();
    private final Set<String> answeredAddresses = new HashSet<>();
    private boolean isVoteDamaged;
    private String loggedCause = "";

    public SoleAcceptorGuard(
            MemberContext context,
            EpochFetcher fetcher,
            EpochEvidence evidence,
            ClusterSettings settings,
            boolean isVoteDamaged) {
        this.context = context;
        this.fetcher = fetcher;
        this.evidence = evidence;
        seeds = settings.seeds().stream().distinct().toList();
        trustsTimedDiskProofs = settings.trustsTimedDiskProofs();
        this.isVoteDamaged = isVoteDamaged;
        answeredAddresses.add(context.rpc().getLocalEndpoint().address());
    }

    /** Returns whether this node is the only acceptor of its epoch, and must neither vote nor confirm that epoch. */
    public boolean mayLackLaterEpoch() {
        return findCause().isPresent();
    }

    /** Records that the node at address has no later epoch than this one. */
    public void recordAnswer(String address) {
        answeredAddresses.add(address);
    }

    /** Records that the acceptors have confirmed this node's epoch. */
    void recordConfirmation() {
        evidence.confirmReboot();
        isVoteDamaged = false;
    }

    /** The operator's override. */
    void trustEpoch() {
        recordConfirmation();
        evidence.clearMarkedEpoch();
    }

    /** Returns whether an earlier process has published an epoch that this one lacks. */
    boolean lacksMarkedEpoch() {
        return evidence.getMarkedEpoch() > context.getMetadata().getEpoch();
    }

    boolean isSoleAcceptor(ClusterMetadata metadata) {
        return metadata.getAcceptorIds().equals(List.of(context.localNodeId()));
    }

    /** Fetches from the seeds and members if {@link #mayLackLaterEpoch}. */
    void fetchLaterEpoch() {
        findCause().ifPresent(cause -> {
            if (!cause.equals(loggedCause)) {
                loggedCause = cause;
                LOGGER.warn(
                        "epoch={} may be obsolete, because {}. Start the other nodes, or run"
                                + " `tutti trust-disk --not-restored` if this disk was not restored from a copy",
                        context.getMetadata().getEpoch(),
                        cause);
            }
            Stream.concat(seeds.stream(), streamPeerAddresses())
                    .filter(askedAddresses::add)
                    .forEach(this::askAddress);
        });
    }

    private void askAddress(String address) {
        var _ = fetcher.fetchLatest(address)
                .thenCompose(_ -> context.log().waitUntilPublished())
                .thenRun(() -> recordAnswer(address))
                .whenComplete((_, _) -> askedAddresses.remove(address));
    }

    private Optional<String> findCause() {
        ClusterMetadata metadata = context.getMetadata();
        if (!isSoleAcceptor(metadata)) {
            return Optional.empty();
        }
        if (lacksMarkedEpoch()) {
            return Optional.of("the marker has epoch=" + evidence.getMarkedEpoch());
        }
        // The metadata keeps no former addresses, so only the count shows that some seed has never been a member.
        int admittedCount = metadata.getCheckpoint().topology().nextNodeId() - 1;
        List<String> unknownSeeds =
                listUnanswered(seeds.stream().filter(seed -> metadata.getNodeByAddress(seed) == null));
        if (evidence.isRebootUnconfirmed() && seeds.size() > admittedCount && !unknownSeeds.isEmpty()) {
            return Optional.of("the seeds " + unknownSeeds + " are not members in it and have not answered");
        }
        List<String> unresponsivePeers = listUnanswered(streamPeerAddresses());
        boolean isRebooted = evidence.isRebootUnconfirmed() && !trustsTimedDiskProofs;
        return (isVoteDamaged || isRebooted) && !unresponsivePeers.isEmpty()
                ? Optional.of((isVoteDamaged ? "the vote file is damaged" : "the machine has rebooted")
                        + " and the members " + unresponsivePeers + " have not answered")
                : Optional.empty();
    }

    private Stream<String> streamPeerAddresses() {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getNodes().stream()
                .filter(node -> node.id() != context.localNodeId() && node.state() != NodeState.REMOVING)
                .map(NodeInfo::id)
                .map(nodeId -> context.getControlEndpoint(metadata, nodeId).address());
    }

    private List<String> listUnanswered(Stream<String> addresses) {
        return addresses.filter(address -> !answeredAddresses.contains(address)).toList();
    }
}
