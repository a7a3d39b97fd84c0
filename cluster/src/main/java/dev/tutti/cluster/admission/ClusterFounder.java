package dev.tutti.cluster.admission;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionResponse;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides whether an empty node whose seeds are all empty may found a cluster, and does so. Confined to the control loop. */
final class ClusterFounder {
    /** A reachable cluster with a member at this address probes it within this time. Its first probe may only connect. */
    private static final double PROBE_WAIT_INTERVALS = 3;

    /** Lets an operator found a cluster this long after stopping the nodes of an obsolete one. */
    private static final double PROBE_EXPIRY_INTERVALS = 10;

    private static final double CALL_TIMEOUT_INTERVALS = 2;

    private record EmptySeed(AdmissionResponse response, long receiptNanos) {}

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterSettings settings;
    private final Candidate candidate;

    /** The members of the cluster to which this machine belonged before it lost its disk, but for the seeds. */
    private final List<String> formerMemberAddresses;

    private final Map<String, EmptySeed> emptySeedsByAddress = new TreeMap<>();
    private @Nullable String proberAddress;
    private long probeNanos;
    private List<String> unresponsiveAddresses = List.of();
    private long probeWaitStartNanos;

    ClusterFounder(
            EventLoop loop,
            Rpc rpc,
            ClusterSettings settings,
            Candidate candidate,
            List<String> formerMemberAddresses) {
        this.loop = loop;
        this.rpc = rpc;
        this.settings = settings;
        this.candidate = candidate;
        this.formerMemberAddresses = formerMemberAddresses.stream()
                .filter(address -> !settings.confirmations().isNodeStopped()
                        && !address.equals(candidate.address())
                        && !settings.seeds().contains(address))
                .toList();
        probeWaitStartNanos = getNowNanos();
    }

    List<String> getSeeds() {
        return settings.seeds().isEmpty() ? List.of(candidate.address()) : settings.seeds();
    }

    /** Returns whether this node founds the cluster without an operator's request. */
    boolean isAutomatic() {
        return settings.autoFound() && getSeeds().getFirst().equals(candidate.address());
    }

    void recordEmptySeed(String address, AdmissionResponse response) {
        emptySeedsByAddress.put(address, new EmptySeed(response, getNowNanos()));
    }

    /** Records that the cluster of the node at senderAddress has a member at this node's address. */
    void recordProbe(String senderAddress) {
        // One sender suffices for the remedy, and the description of the wait stays the same.
        proberAddress = findExistingCluster().isEmpty() ? senderAddress : proberAddress;
        probeNanos = getNowNanos();
    }

    /** Finds the former members that could not probe this node although they may be running. */
    CompletableFuture<Void> callFormerMembers() {
        return Futures.collect(formerMemberAddresses.stream()
                        .map(address -> isUnresponsive(address)
                                .thenApply(
                                        isUnresponsive -> Optional.of(address).filter(_ -> isUnresponsive)))
                        .toList())
                .thenAccept(addresses -> {
                    List<String> previous = unresponsiveAddresses;
                    unresponsiveAddresses =
                            addresses.stream().flatMap(Optional::stream).toList();
                    if (!previous.isEmpty()) {
                        probeWaitStartNanos = getNowNanos();
                    }
                });
    }

    /** Any response will do, so the method is one without an effect. */
    private CompletableFuture<Boolean> isUnresponsive(String address) {
        return rpc.call(
                        Endpoint.ofControl(address),
                        AdmissionProtocol.CONFIRM_DISK,
                        candidate.diskId(),
                        settings.toNanos(CALL_TIMEOUT_INTERVALS))
                .handle((_, failure) -> failure != null
                        && !(Futures.unwrap(failure) instanceof RpcException exception && exception.isResponse())
                        && !rpc.isConnectionRefused(address));
    }

    Optional<String> findUnresponsiveMember() {
        return unresponsiveAddresses.stream()
                .findFirst()
                .map(
                        address ->
                                "the cluster may still exist: this node was a member before it lost its disk, and the member "
                                        + address
                                        + " does not answer. Make it reachable, and start this node with --replace and --seeds "
                                        + address
                                        + ". If that cluster is obsolete, stop its nodes and start this one with --node-is-stopped");
    }

    /**
     * Returns whether {@link #findExistingCluster} would know of a cluster that can reach this node, or of the one to which
     * it belonged. An automatic founding waits only for the latter.
     */
    boolean hasWaitedForProbes() {
        return (isAutomatic() && formerMemberAddresses.isEmpty())
                || (unresponsiveAddresses.isEmpty()
                        && getNowNanos() - probeWaitStartNanos >= settings.toNanos(PROBE_WAIT_INTERVALS));
    }

    Optional<String> findExistingCluster() {
        return Optional.ofNullable(proberAddress)
                .filter(_ -> getNowNanos() - probeNanos < settings.toNanos(PROBE_EXPIRY_INTERVALS))
                .map(address -> "the cluster already exists: " + address + " belongs to it, and counts this address as"
                        + " a member. Start this node with --replace and --seeds " + address
                        + ", or stop that cluster if it is obsolete");
    }

    /** Two founders exclude each other only if each asks the other, so every seed must name the founder. */
    Optional<String> findSeedMismatch() {
        if (!getSeeds().contains(candidate.address())) {
            return Optional.of("this node is not among its seeds " + getSeeds() + "; pass one of them as --host");
        }
        return emptySeedsByAddress.entrySet().stream()
                .filter(entry -> !entry.getValue().response().seeds().contains(candidate.address()))
                .findFirst()
                .map(entry -> "seed " + entry.getKey() + " does not name this node in its --seeds;"
                        + " give every node the same seeds and the same release");
    }

    /** Returns the encoded first epoch of a new cluster. */
    byte[] foundCluster() {
        var identity = new ClusterIdentity(
                new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()),
                settings.clusterName(),
                settings.dataCenter(),
                settings.rangeCount(),
                settings.minGraceSeconds(),
                computeMajorityWallMicros());
        return Cbor.encode(MetadataEditor.found(identity, candidate).getCheckpoint());
    }

    /** Returns the latest time that more than half of the seeds have reached. The cluster clock starts from it. */
    private long computeMajorityWallMicros() {
        long[] sorted = LongStream.concat(
                        LongStream.of(loop.getClock().getWallMicros()),
                        emptySeedsByAddress.values().stream()
                                .mapToLong(seed -> seed.response().wallMicros()
                                        + TimeUnit.NANOSECONDS.toMicros(getNowNanos() - seed.receiptNanos())))
                .sorted()
                .toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }
}
