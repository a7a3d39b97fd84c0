package dev.tutti.cql;

import org.jspecify.annotations.Nullable;

/** The reads and writes of one connection since the last {@link #takeUsage}. Confined to the connection's loop. */
public final class ClientCounter {
    /**
     * @param role null without a login
     * @param byteCount the uncompressed size of the requests and their responses
     */
    public record Usage(String address, @Nullable String role, long requestCount, long byteCount) {}

    private final String address;
    private @Nullable String role;
    private long requestCount;
    private long byteCount;

    public ClientCounter(String address) {
        this.address = address;
    }

    public void setRole(String newRole) {
        role = newRole;
    }

    /** Returns whether this is the first request since {@link #takeUsage}. */
    public boolean recordRequest(long requestByteCount) {
        byteCount += requestByteCount;
        return requestCount++ == 0;
    }

    public Usage takeUsage() {
        var usage = new Usage(address, role, requestCount, byteCount);
        requestCount = 0;
        byteCount = 0;
        return usage;
    }
}
