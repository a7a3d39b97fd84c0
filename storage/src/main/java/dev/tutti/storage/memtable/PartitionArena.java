package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Stores a memtable's partitions, and names each by a nonzero <i>address</i>. The first write of a small partition is
 * appended to a shared array, a slab, so that the garbage collector has no object to trace or move for it. Any other partition is an
 * object of its own, which each write replaces. See journal/design/memtable-arena.md.
 *
 * <p>The loop writes. Any thread may read an address that was published to it.
 */
final class PartitionArena {
    /** Bounds the space that a slab loses when a partition is written again. */
    private static final int MAX_SLAB_ENTRY_BYTES = 256;

    /** Slabs double up to this size. A snapshot of one partition retains its whole slab. */
    private static final int MAX_SLAB_BYTES = 64 << 10;

    // An address is the object's index (32), the offset in a slab (16), and the length there (16) or OWN_OBJECT.
    private static final int FIELD_BITS = 16;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final int OWN_OBJECT = FIELD_MASK;

    private static final int OBJECTS_PER_CHUNK = 256;
    private static final VarHandle OBJECTS = MethodHandles.arrayElementVarHandle(Object[].class);

    /** Slabs, heads that have all their rows, and partitions that have a tree. In chunks, so that growth copies none. */
    private volatile Object[][] chunks = new Object[1][];

    private int objectCount;
    private byte[] slab = Bytes.EMPTY;
    private int slabIndex;
    private int slabOffset;
    private long obsoleteBytes;

    /** Returns the address of a new partition. */
    long addPartition(PartitionKey key, byte[] rows, RowTreeEditor editor) {
        int length = MemtablePartition.getHeadLength(key, rows);
        if (length > MAX_SLAB_ENTRY_BYTES || !editor.fitsLeaf(rows.length)) {
            return addOwnObject(MemtablePartition.create(key, rows, editor));
        }
        if (length > slab.length - slabOffset) {
            slab = new byte[Math.clamp(2L * slab.length, MAX_SLAB_ENTRY_BYTES, MAX_SLAB_BYTES)];
            slabIndex = addObject(slab);
            slabOffset = 0;
        }
        MemtablePartition.writeHead(key, rows, slab, slabOffset);
        slabOffset += length;
        return createAddress(slabIndex, slabOffset - length, length);
    }

    /** Merges rows into the partition at address, and returns its address from now on. */
    long mergeRows(long address, byte[] rows, RowTreeEditor editor) {
        MemtablePartition merged = getPartition(address).merge(rows, editor);
        if (getLength(address) == OWN_OBJECT) {
            setObject(getIndex(address), toObject(merged));
            return address;
        }
        obsoleteBytes += getLength(address);
        return addOwnObject(merged);
    }

    MemtablePartition getPartition(long address) {
        Object object = getObject(getIndex(address));
        if (getLength(address) != OWN_OBJECT) {
            int offset = (int) address >>> FIELD_BITS;
            return new MemtablePartition((byte[]) object, offset, offset + getLength(address), null);
        }
        return object instanceof byte[] head ? new MemtablePartition(head, null) : (MemtablePartition) object;
    }

    /** Loads the start of the partition at address into the processor's cache, and returns a value that depends on it. */
    int touchPartition(long address) {
        return getObject(getIndex(address)) instanceof byte[] array ? array[(int) address >>> FIELD_BITS] : 0;
    }

    /** Returns the size of the slab entries that later writes have replaced. */
    long getObsoleteBytes() {
        return obsoleteBytes;
    }

    private long addOwnObject(MemtablePartition partition) {
        return createAddress(addObject(toObject(partition)), 0, OWN_OBJECT);
    }

    private static Object toObject(MemtablePartition partition) {
        return partition.tree() == null ? partition.array() : partition;
    }

    /** Returns the object's index. */
    private int addObject(Object object) {
        if (objectCount % OBJECTS_PER_CHUNK == 0) {
            int chunkIndex = objectCount / OBJECTS_PER_CHUNK;
            Object[][] newChunks = chunkIndex < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkIndex);
            newChunks[chunkIndex] = new Object[OBJECTS_PER_CHUNK];
            chunks = newChunks;
        }
        setObject(objectCount, object);
        return objectCount++;
    }

    private void setObject(int index, Object object) {
        OBJECTS.setRelease(chunks[index / OBJECTS_PER_CHUNK], index % OBJECTS_PER_CHUNK, object);
    }

    private Object getObject(int index) {
        return OBJECTS.getAcquire(chunks[index / OBJECTS_PER_CHUNK], index % OBJECTS_PER_CHUNK);
    }

    private static long createAddress(int index, int offset, int length) {
        return (long) index << Integer.SIZE | (long) offset << FIELD_BITS | length;
    }

    private static int getIndex(long address) {
        return (int) (address >>> Integer.SIZE);
    }

    private static int getLength(long address) {
        return (int) address & FIELD_MASK;
    }
}
