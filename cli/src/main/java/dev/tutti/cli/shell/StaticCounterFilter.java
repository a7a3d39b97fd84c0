package dev.tutti.cli.shell;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers the static counters that an import has added. Every exported row repeats those of its partition, with the
 * value that they had at its page, and a parallel export interleaves the partitions. It keeps a hash of 127 bits for each
 * counter, whatever the size of its key.
 */
final class StaticCounterFilter {
    private static final long MISSING_VALUE = 0;

    private final MessageDigest digest;

    /** Maps the first half of each hash, or the next free key, to the second half. */
    private final Long2LongHashMap hashes = new Long2LongHashMap(MISSING_VALUE);

    StaticCounterFilter() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Records the counter, and returns whether this is its first occurrence. */
    boolean tryAddCounter(List<ByteBuffer> partitionKey, int columnIndex) {
        addInteger(columnIndex);
        for (ByteBuffer value : partitionKey) {
            addInteger(value.remaining());
            digest.update(value.duplicate());
        }
        ByteBuffer hash = ByteBuffer.wrap(digest.digest());
        long key = hash.getLong();
        long value = hash.getLong() | 1;
        while (hashes.get(key) != MISSING_VALUE && hashes.get(key) != value) {
            key++;
        }
        return hashes.put(key, value) == MISSING_VALUE;
    }

    private void addInteger(int value) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(value).flip());
    }
}
