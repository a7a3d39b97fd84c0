package dev.tutti.cql.protocol;

/** Bounds the request bytes that one shard's connections hold. Confined to the shard's loop. */
public final class ByteBudget {
    private final long capacity;
    private long usedByteCount;

    public ByteBudget(long capacity) {
        this.capacity = capacity;
    }

    public boolean tryAcquire(int byteCount) {
        if (usedByteCount + byteCount > capacity) {
            return false;
        }
        usedByteCount += byteCount;
        return true;
    }

    public void release(int byteCount) {
        usedByteCount -= byteCount;
    }

    public CqlException createOverloadedError() {
        return new CqlException(
                ErrorCode.OVERLOADED,
                "Requests in flight hold " + usedByteCount + " of at most " + capacity + " bytes");
    }
}
