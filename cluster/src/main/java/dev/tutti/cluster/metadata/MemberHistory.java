package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What the metadata keeps about departures, replacements and overrides. Each list is in the order of its additions.
 *
 * @param deadDiskIds the disks that were removed or replaced, as opposed to decommissioned
 * @param lastReplicas those of the dead disks
 * @param rebuiltDiskIds the replacements that have rebuilt all ranges that they took over
 * @param certificates those that present and former members have used
 * @param handoverPeriods those of the latest dead disks
 */
public record MemberHistory(
        List<Long> deadDiskIds,
        List<LastReplica> lastReplicas,
        List<Long> rebuiltDiskIds,
        List<Certificate> certificates,
        List<AcceptedDataLoss> dataLosses,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<HandoverPeriod> handoverPeriods) {
    public static final MemberHistory EMPTY =
            new MemberHistory(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

    private static final int MAX_DISK_COUNT = 4096;
    private static final int MAX_CERTIFICATE_COUNT = 8192;
    private static final int MAX_HANDOVER_PERIOD_COUNT = 64;
    private static final int MAX_DATA_LOSS_COUNT = 64;

    /** A dead disk had a range of the keyspace whose other replicas were all empty or dead, if it had any. */
    public record LastReplica(long diskId, int keyspaceId) {}

    /** @param fingerprint the SHA-256 hash of the certificate, in hexadecimal */
    public record Certificate(int nodeId, String address, String fingerprint) {}

    public MemberHistory {
        lastReplicas = Objects.requireNonNullElse(lastReplicas, List.of());
        handoverPeriods = Objects.requireNonNullElse(handoverPeriods, List.of());
    }

    public static MemberHistory of(ClusterMetadata metadata) {
        return Objects.requireNonNullElse(metadata.getCheckpoint().history(), EMPTY);
    }

    /** Returns whether node took the range over with an empty disk, and may still lack its data. */
    public boolean mayBeRebuilding(NodeInfo node, ReplicaSet replicas) {
        return mayBeRebuilding(node) && replicas.getAdmissionEpoch(node.id()) == node.incarnationEpoch();
    }

    /** Returns whether the members may lack even the repaired data that a dead disk has of keyspace. */
    public boolean wasLastReplica(long diskId, KeyspaceMetadata keyspace) {
        // A disk that was declared dead during an upgrade has no record.
        return deadDiskIds.contains(diskId)
                ? lastReplicas.contains(new LastReplica(diskId, keyspace.id()))
                : keyspace.replication().factor() == 1;
    }

    /** Returns whether node started empty, and may still lack writes that its predecessor acknowledged. */
    public boolean mayBeRebuilding(NodeInfo node) {
        return node.isReplacement() && !rebuiltDiskIds.contains(node.diskId());
    }

    /**
     * Returns whether only former members have used the certificate. A replacement at the same address keeps the node
     * id, and so the certificate. Several nodes may share one that names all their addresses.
     */
    public boolean isOfFormerMember(String fingerprint, ClusterMetadata metadata) {
        List<Certificate> uses = certificates.stream()
                .filter(use -> use.fingerprint().equals(fingerprint))
                .toList();
        return !uses.isEmpty()
                && uses.stream().noneMatch(use -> {
                    NodeInfo user = metadata.getNode(use.nodeId());
                    return user != null
                            && user.state() != NodeState.REMOVING
                            && user.address().equals(use.address());
                });
    }

    public MemberHistory withDeadDisk(long diskId) {
        return new MemberHistory(
                append(deadDiskIds, diskId, MAX_DISK_COUNT),
                lastReplicas,
                rebuiltDiskIds,
                certificates,
                dataLosses,
                handoverPeriods);
    }

    public MemberHistory withHandoverPeriod(HandoverPeriod period) {
        return new MemberHistory(
                deadDiskIds,
                lastReplicas,
                rebuiltDiskIds,
                certificates,
                dataLosses,
                append(handoverPeriods, period, MAX_HANDOVER_PERIOD_COUNT));
    }

    public MemberHistory withLastReplica(LastReplica replica) {
        return new MemberHistory(
                deadDiskIds,
                append(lastReplicas, replica, MAX_DISK_COUNT),
                rebuiltDiskIds,
                certificates,
                dataLosses,
                handoverPeriods);
    }

    public MemberHistory withRebuiltDisk(long diskId) {
        return new MemberHistory(
                deadDiskIds,
                lastReplicas,
                append(rebuiltDiskIds, diskId, MAX_DISK_COUNT),
                certificates,
                dataLosses,
                handoverPeriods);
    }

    public MemberHistory withCertificate(Certificate certificate) {
        return new MemberHistory(
                deadDiskIds,
                lastReplicas,
                rebuiltDiskIds,
                append(certificates, certificate, MAX_CERTIFICATE_COUNT),
                dataLosses,
                handoverPeriods);
    }

    public MemberHistory withDataLoss(AcceptedDataLoss loss) {
        return dataLosses.stream().anyMatch(loss::isSameLoss)
                ? this
                : new MemberHistory(
                        deadDiskIds,
                        lastReplicas,
                        rebuiltDiskIds,
                        certificates,
                        append(dataLosses, loss, MAX_DATA_LOSS_COUNT),
                        handoverPeriods);
    }

    public MemberHistory withoutDataLosses() {
        List<HandoverPeriod> periods = dataLosses.isEmpty()
                ? handoverPeriods
                : handoverPeriods.stream()
                        .map(HandoverPeriod::withClearedDataLoss)
                        .toList();
        return new MemberHistory(deadDiskIds, lastReplicas, rebuiltDiskIds, certificates, List.of(), periods);
    }

    /** Adds item unless it is present, and drops the oldest items beyond maxCount. */
    private static <T> List<T> append(List<T> items, T item, int maxCount) {
        return items.contains(item)
                ? items
                : Stream.concat(items.stream(), Stream.of(item))
                        .skip(Math.max(0, items.size() + 1 - maxCount))
                        .toList();
    }
}
