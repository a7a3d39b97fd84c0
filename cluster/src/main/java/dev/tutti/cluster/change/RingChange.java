package dev.tutti.cluster.change;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tutti.cluster.metadata.AcceptedDataLoss;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.version.ProtocolVersions;
import java.util.List;

/** A change of membership or placement. Once decided, it proceeds without its proposer. */
public sealed interface RingChange extends MetadataChange {
    /** A process with a data directory that is not a member yet. */
    record Candidate(String address, String rack, int shardCount, long diskId, int protocolVersion) {
        private static final int MAX_SHARD_COUNT = 1024;

        public Candidate {
            requireNonNull(address, "address");
            requireNonNull(rack, "rack");
            if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
                throw new IllegalArgumentException(
                        "shardCount=" + shardCount + " must be from 1 to " + MAX_SHARD_COUNT);
            }
            protocolVersion = ProtocolVersions.migrateStoredVersion(protocolVersion);
        }

        public Candidate(String address, String rack, int shardCount, long diskId) {
            this(address, rack, shardCount, diskId, ProtocolVersions.SUPPORTED.newest());
        }
    }

    /** The version of a range's replica set at which a bootstrap was done. */
    record BootstrappedRange(int keyspaceId, int range, long version) {}

    /** Admits a new node, which gets ranges at once only while no keyspace exists. Idempotent per diskId. */
    record Join(Candidate candidate) implements RingChange {}

    /** Gives ranges to those of the nodes that are ADMITTED. */
    record Activate(List<Integer> nodeIds) implements RingChange {}

    /** Gives the identity of the member whose disk is replacedDiskId to the candidate. Idempotent per diskId. */
    record Replace(long replacedDiskId, Candidate candidate) implements RingChange {}

    /**
     * Records the addresses, shard counts and protocol versions with which members have restarted. Other disk ids, and
     * versions below the cluster's, are ignored.
     */
    record Relocate(List<Candidate> candidates) implements RingChange {}

    /** Corrects a member's rack, and moves the copies that then share one. */
    record SetRack(int nodeId, String rack) implements RingChange {}

    /** Moves a live node's ranges to the others, after which it stops. */
    record Decommission(int nodeId) implements RingChange {}

    /**
     * Declares a node dead for good, and rebuilds its ranges from the other replicas. It cannot be cancelled.
     *
     * @param acceptsDataLoss whether one live replica per range suffices, which may lack writes acknowledged at QUORUM
     */
    record RemoveNode(int nodeId, boolean acceptsDataLoss) implements RingChange {
        public RemoveNode(int nodeId) {
            this(nodeId, false);
        }
    }

    /** Reverses a decommission, or turns a join into one. Repeating it has no effect. */
    record CancelMove(int nodeId) implements RingChange {}

    /** Reports completed bootstrap tasks. Entries with an obsolete version are ignored. Send many ranges at once. */
    @JsonTypeName("ReportFilled")
    record ReportBootstrapped(int nodeId, List<BootstrappedRange> ranges) implements RingChange {}

    /** Makes the nodes learners again in the ranges in which they are promoted. It is rejected if there is none. */
    record DemoteNodes(List<Integer> nodeIds) implements RingChange {}

    /**
     * Excludes those of the nodes that are down or among unreadyNodeIds from the majorities of their ranges. It skips the ranges in which they are
     * no minority, and those with another member that is down or among unreadyNodeIds.
     */
    record ExcludeNodes(List<Integer> nodeIds, List<Integer> unreadyNodeIds) implements RingChange {}

    /** @param ranges as by {@link java.util.BitSet#toByteArray} */
    record IncludedRanges(int keyspaceId, byte[] ranges) {}

    /** Ends the exclusion of a node from the ranges. That is always safe, since the node itself decides when it answers. */
    record IncludeNode(int nodeId, List<IncludedRanges> keyspaces) implements RingChange {}

    /** Does nothing but start an epoch, each of which replaces the acceptors that are down, and derives the moves' phases. */
    record RefreshAcceptors() implements RingChange {}

    /** Reports that a replacement has rebuilt all ranges that it took over. */
    record ReportRebuilt(long diskId) implements RingChange {}

    record RecordCertificate(MemberHistory.Certificate certificate) implements RingChange {}

    record RecordDataLoss(AcceptedDataLoss loss) implements RingChange {}

    /** Ends the warnings of all data loss that is recorded so far. */
    record ClearDataLosses() implements RingChange {}
}
