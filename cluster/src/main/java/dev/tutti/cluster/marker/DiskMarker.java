package dev.tutti.cluster.marker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Named values in a memory-backed file outside the data directory. The file survives the process but not a reboot, and
 * a restore of the data directory does not roll it back. Every position is written here after its sync and before it is
 * exposed, so a disk that has reached all of them has lost nothing. Thread-safe; a write costs no disk access.
 *
 * <p>The file is an array of {@code hash of the name (8), value (8)}, with a zero hash in unused entries. The first
 * entry identifies the format and the kernel's boot.
 */
public final class DiskMarker implements Closeable {
    /** An open marker's file has at least this size, without holes. */
    public static final int INITIAL_FILE_BYTES = 4096;

    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final VarHandle MAPPED_LONGS =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final String ROLLBACK_SLOT = "rollback";
    private static final String STARTED_ELSEWHERE_SLOT = "started-elsewhere";

    /** One value. Confined to one thread at a time. */
    public final class Slot {
        private final byte[] content = new byte[SLOT_BYTES];
        private final long offset;
        private OptionalLong value;

        private Slot(long nameHash, long offset, OptionalLong value) {
            Bytes.putLong(content, 0, nameHash);
            this.offset = offset;
            this.value = value;
        }

        /** Returns the last value that this or an earlier process has set. */
        public OptionalLong getValue() {
            return value;
        }

        public boolean hasValue(long expectedValue) {
            return value.isPresent() && value.getAsLong() == expectedValue;
        }

        /** @throws UncheckedIOException if the file cannot be written, upon which the node must stop */
        public void setValue(long newValue) {
            if (hasValue(newValue)) {
                return;
            }
            ByteBuffer mapped = mapping;
            if (value.isPresent() && mapped != null && offset + SLOT_BYTES <= mapped.capacity()) {
                // One aligned store, which the end of the process cannot tear.
                MAPPED_LONGS.setVolatile(mapped, (int) offset + Long.BYTES, newValue);
            } else {
                Bytes.putLong(content, Long.BYTES, newValue);
                writeBytes(offset, content);
            }
            value = OptionalLong.of(newValue);
        }
    }

    private final @Nullable FileHandle handle;
    private final Map<Long, Slot> slotsByNameHash = new HashMap<>();
    private int nextOffset;
    private volatile @Nullable ByteBuffer mapping;

    private DiskMarker(@Nullable FileHandle handle) {
        this.handle = handle;
    }

    /** Returns a marker that no later process sees, for a machine without memory-backed storage. */
    public static DiskMarker createVolatile() {
        return new DiskMarker(null);
    }

    /** Opens or creates file, and erases it unless it was written since the kernel's boot with kernelBootId. */
    public static DiskMarker open(FileSystem fileSystem, Path file, String kernelBootId) throws IOException {
        FileHandle handle = fileSystem.open(file, FileSystem.Mode.WRITE);
        try {
            var marker = new DiskMarker(handle);
            var content = new byte[Math.toIntExact(handle.getSize())];
            handle.read(0, content, 0, content.length);
            marker.loadSlots(content);
            long origin = computeNameHash(FormatVersion.DISK_MARKER.getCurrent() + "/" + kernelBootId);
            if (!marker.getSlot("origin").hasValue(origin)) {
                marker.eraseFrom(0);
                marker.getSlot("origin").setValue(origin);
            }
            return marker;
        } catch (IOException | UncheckedIOException e) {
            handle.close();
            throw e instanceof UncheckedIOException unchecked ? unchecked.getCause() : (IOException) e;
        }
    }

    /**
     * Lets the first slots change their values without a system call, which would precede each log frame's acknowledgements.
     *
     * @param newMapping a shared memory mapping of the start of the file
     */
    public void setMapping(ByteBuffer newMapping) {
        mapping = newMapping;
    }

    /** Erases the values of any other disk. Call it before any value is read. */
    public synchronized void bindDisk(long diskId) {
        if (!getSlot("disk").hasValue(diskId)) {
            eraseFrom(1);
            getSlot("disk").setValue(diskId);
        }
    }

    public synchronized Slot getSlot(String name) {
        long nameHash = computeNameHash(name);
        Slot slot = slotsByNameHash.get(nameHash);
        if (slot == null) {
            slot = new Slot(nameHash, nextOffset, OptionalLong.empty());
            nextOffset += SLOT_BYTES;
            slotsByNameHash.put(nameHash, slot);
        }
        return slot;
    }

    /**
     * Returns the slot of a position that never decreases on an intact disk, set to recoveredPosition. If it was above
     * that, {@link #hasRollback} is true from now on, for later processes too.
     */
    public synchronized Slot trackPosition(String name, long recoveredPosition) {
        Slot slot = getSlot(name);
        if (slot.getValue().orElse(Long.MIN_VALUE) > recoveredPosition) {
            getSlot(ROLLBACK_SLOT).setValue(1);
        }
        slot.setValue(recoveredPosition);
        return slot;
    }

    public synchronized boolean hasRollback() {
        return getSlot(ROLLBACK_SLOT).hasValue(1);
    }

    /** Records that the disk or a copy of it has started at another address, of which this marker knows nothing. */
    public synchronized void recordStartElsewhere() {
        getSlot(STARTED_ELSEWHERE_SLOT).setValue(1);
    }

    public synchronized boolean hasStartedElsewhere() {
        return getSlot(STARTED_ELSEWHERE_SLOT).hasValue(1);
    }

    /** Call this once the disk has durably recorded any rollback, or start elsewhere. */
    public synchronized void clearRollback() {
        getSlot(ROLLBACK_SLOT).setValue(0);
        getSlot(STARTED_ELSEWHERE_SLOT).setValue(0);
    }

    @Override
    public void close() throws IOException {
        mapping = null;
        if (handle != null) {
            handle.close();
        }
    }

    private void loadSlots(byte[] content) {
        for (int offset = 0; offset + SLOT_BYTES <= content.length; offset += SLOT_BYTES) {
            long nameHash = Bytes.getLong(content, offset);
            if (nameHash != 0) {
                var value = OptionalLong.of(Bytes.getLong(content, offset + Long.BYTES));
                slotsByNameHash.put(nameHash, new Slot(nameHash, offset, value));
                nextOffset = offset + SLOT_BYTES;
            }
        }
    }

    private void eraseFrom(int slotIndex) {
        int offset = SLOT_BYTES * slotIndex;
        writeBytes(offset, new byte[Math.max(nextOffset, INITIAL_FILE_BYTES) - offset]);
        slotsByNameHash.values().removeIf(slot -> slot.offset >= offset);
        nextOffset = offset;
    }

    private void writeBytes(long offset, byte[] content) {
        try {
            if (handle != null) {
                handle.write(offset, content, 0, content.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update the disk marker: " + e.getMessage(), e);
        }
    }

    private static long computeNameHash(String name) {
        return Bytes.computeHash(name.getBytes(UTF_8)) | 1;
    }
}
