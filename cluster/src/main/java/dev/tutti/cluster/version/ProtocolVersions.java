package dev.tutti.cluster.version;

/**
 * The internode protocol versions that a release speaks. Nodes connect if their ranges overlap. A cluster uses the newest
 * version that all of its members speak, which decides whether a {@link ClusterFeature} is enabled.
 */
public record ProtocolVersions(int oldest, int newest) {
    /** The oldest is the compatibility floor: a cluster at an earlier version is stopped to be upgraded. */
    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(5, 6);

    /** Returns the version of a member that was recorded with storedVersion, perhaps by a release below the floor. */
    public static int migrateStoredVersion(int storedVersion) {
        return Math.max(storedVersion, SUPPORTED.oldest);
    }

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
