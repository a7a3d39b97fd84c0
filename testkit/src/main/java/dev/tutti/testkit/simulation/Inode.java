package dev.tutti.testkit.simulation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file's content in the page cache and on the medium. Sectors reach the medium atomically, in any order. */
final class Inode {
    private static final int SECTOR_BYTES = 512;

    private final BitSet dirtySectors = new BitSet();
    private byte[] cachedContent;
    private byte[] durableContent;
    private int size;
    private int durableSize;
    private int linkCount;

    /** Creates a file whose content is durable. */
    Inode(byte[] content) {
        cachedContent = Arrays.copyOf(content, roundUpToSector(content.length));
        durableContent = cachedContent.clone();
        size = content.length;
        durableSize = size;
    }

    int getSize() {
        return size;
    }

    int getLinkCount() {
        return linkCount;
    }

    void addLinks(int count) {
        linkCount += count;
    }

    byte[] copyContent() {
        return Arrays.copyOf(cachedContent, size);
    }

    void read(int position, byte[] target, int offset, int length) {
        System.arraycopy(cachedContent, position, target, offset, length);
    }

    void write(int position, byte[] source, int offset, int length) {
        if (length == 0) {
            return;
        }
        int end = position + length;
        if (end > cachedContent.length) {
            int capacity = Math.max(roundUpToSector(end), cachedContent.length * 2);
            cachedContent = Arrays.copyOf(cachedContent, capacity);
            durableContent = Arrays.copyOf(durableContent, capacity);
        }
        System.arraycopy(source, offset, cachedContent, position, length);
        dirtySectors.set(position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
        size = Math.max(size, end);
    }

    /** Makes the bytes in [start, end) durable. */
    void sync(int start, int end) {
        int sector = dirtySectors.nextSetBit(start / SECTOR_BYTES);
        for (; sector >= 0 && sector * SECTOR_BYTES < end; sector = dirtySectors.nextSetBit(sector + 1)) {
            persistSector(sector);
        }
        durableSize = Math.max(durableSize, end);
    }

    /** Marks all sectors clean without writing them, as Linux does when fsync fails. */
    void failSync() {
        dirtySectors.clear();
    }

    /** Keeps each unsynced sector with survivalProbability, and empties the page cache. */
    void losePower(RandomGenerator random, double survivalProbability) {
        for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
            if (random.nextDouble() < survivalProbability) {
                persistSector(sector);
            }
        }
        dirtySectors.clear();
        if (random.nextDouble() >= survivalProbability) {
            size = random.nextBoolean() ? durableSize : random.nextInt(durableSize, size + 1);
        }
        durableSize = size;
        Arrays.fill(durableContent, size, durableContent.length, (byte) 0);
        cachedContent = durableContent.clone();
    }

    void flipBit(int position, int bitIndex) {
        cachedContent[position] ^= (byte) (1 << bitIndex);
        durableContent[position] ^= (byte) (1 << bitIndex);
    }

    private void persistSector(int sector) {
        System.arraycopy(cachedContent, sector * SECTOR_BYTES, durableContent, sector * SECTOR_BYTES, SECTOR_BYTES);
        dirtySectors.clear(sector);
    }

    private static int roundUpToSector(int byteCount) {
        return Math.ceilDiv(byteCount, SECTOR_BYTES) * SECTOR_BYTES;
    }
}
