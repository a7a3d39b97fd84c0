package dev.tutti.cluster.metadata;

import dev.tutti.cluster.version.ProtocolVersions;
import java.util.Collection;
import java.util.UUID;

/**
 * A member of the cluster. A replacement keeps id, hostId and rack, and changes the other fields.
 *
 * @param id positive and never reused
 * @param diskId random per data directory; a process with another diskId is not this member
 * @param incarnationEpoch the epoch that admitted diskId
 * @param isReplacement whether diskId took over from an earlier disk, and so started empty while owning ranges
 * @param protocolVersion the newest version that the node has offered
 * @param isMoveCancelled whether state results from a cancellation, which a repeated one must not reverse
 */
public record NodeInfo(
        int id,
        UUID hostId,
        String address,
        String rack,
        int shardCount,
        NodeState state,
        long diskId,
        long incarnationEpoch,
        boolean isReplacement,
        int protocolVersion,
        boolean isMoveCancelled) {
    public NodeInfo {
        protocolVersion = ProtocolVersions.migrateStoredVersion(protocolVersion);
    }

    public boolean runsAt(String actualAddress, int actualShardCount) {
        return address.equals(actualAddress) && shardCount == actualShardCount;
    }

    public NodeInfo withProcess(String newAddress, int newShardCount, int newProtocolVersion) {
        return copyWith(newAddress, rack, newShardCount, state, newProtocolVersion, isMoveCancelled);
    }

    public NodeInfo withRack(String newRack) {
        return copyWith(address, newRack, shardCount, state, protocolVersion, isMoveCancelled);
    }

    public NodeInfo withState(NodeState newState) {
        return withState(newState, false);
    }

    public NodeInfo withState(NodeState newState, boolean isCancellation) {
        return copyWith(address, rack, shardCount, newState, protocolVersion, isCancellation);
    }

    private NodeInfo copyWith(
            String address, String rack, int shardCount, NodeState state, int version, boolean isCancelled) {
        return new NodeInfo(
                id,
                hostId,
                address,
                rack,
                shardCount,
                state,
                diskId,
                incarnationEpoch,
                isReplacement,
                version,
                isCancelled);
    }

    /** Returns the lowest version among nodes, or zero if there is none. */
    public static int findCommonProtocolVersion(Collection<NodeInfo> nodes) {
        return nodes.stream().mapToInt(NodeInfo::protocolVersion).min().orElse(0);
    }
}
