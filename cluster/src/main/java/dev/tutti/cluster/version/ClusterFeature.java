package dev.tutti.cluster.version;

/**
 * The messages, metadata changes and stored components that the oldest supported release lacks. A node sends or writes one
 * only once the cluster's metadata enables its feature. It accepts one at any time, because nodes apply that epoch at
 * different moments. A constant is deleted, with its fallback, when the compatibility floor reaches its version.
 */
public enum ClusterFeature {
    ;

    private final int minProtocolVersion;

    @SuppressWarnings("UnusedMethod")
    ClusterFeature(int minProtocolVersion) {
        this.minProtocolVersion = minProtocolVersion;
    }

    public boolean isEnabledAt(int protocolVersion) {
        return protocolVersion >= minProtocolVersion;
    }
}
