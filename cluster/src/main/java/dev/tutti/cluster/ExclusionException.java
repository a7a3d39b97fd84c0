package dev.tutti.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;

/**
 * An epoch on this node's disk no longer has that disk as a member's. A start that finds such an epoch hands over the
 * node's writes, so a process that learns of it later starts again.
 */
public final class ExclusionException extends MembershipException {
    private static final long serialVersionUID = 1;

    private final transient ClusterMetadata metadata;
    private final long diskId;

    /** @param isLearnedAfterStart whether the process has run as a member */
    public ExclusionException(ClusterMetadata metadata, long diskId, boolean isLearnedAfterStart) {
        super(
                "this node was removed from cluster " + metadata.getIdentity().name() + " or replaced, by epoch="
                        + metadata.getEpoch(),
                isLearnedAfterStart);
        this.metadata = metadata;
        this.diskId = diskId;
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    public long getDiskId() {
        return diskId;
    }
}
