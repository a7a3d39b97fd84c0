package dev.tutti.cluster.metadata;

/**
 * The internode protocol versions that a release speaks. Nodes connect if their ranges overlap, and use the messages and
 * file formats of {@link ClusterMetadata#getProtocolVersion}.
 */
public record ProtocolVersions(int oldest, int newest) {
    /** Earlier versions have no range, and their members have no recorded version. */
    public static final int FIRST_NEGOTIATED = 3;

    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(3, 4);

    public boolean contains(int version) {
        return oldest <= version && version <= newest;
    }

    public boolean overlaps(ProtocolVersions other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    @Override
    public String toString() {
        return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
    }
}
