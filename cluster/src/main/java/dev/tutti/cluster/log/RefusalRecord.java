package dev.tutti.cluster.log;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.WorkClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The epoch that this node could not store, and before which it has promised to serve no statement; 0 if there is none. It is
 * kept in the name of an empty file, which needs no free block, and in the marker. See
 * journal/bugs/disk-faults/full-node-forgets-truncate.md. Confined to the control loop, but for {@link #getEpoch}.
 */
public final class RefusalRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(RefusalRecord.class);
    private static final String FILE_PREFIX = "refused-epoch-";
    private static final Pattern FILE_NAME = Pattern.compile(FILE_PREFIX + "[0-9]{1,18}");

    private final EventLoop loop;
    private final FileSystem fileSystem;
    private final Path directory;
    private final DiskMarker.Slot slot;
    private volatile long epoch;
    private long storedEpoch;
    private boolean isWriting;

    /** @param storedEpoch the result of {@link #readEpoch} */
    public RefusalRecord(EventLoop loop, FileSystem fileSystem, Path directory, long storedEpoch, DiskMarker marker) {
        this.loop = loop;
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.storedEpoch = storedEpoch;
        slot = marker.getSlot("refused-epoch");
        epoch = Math.max(storedEpoch, slot.getValue().orElse(0));
    }

    /** Returns the epoch that an earlier process has recorded in directory. Blocks. */
    public static long readEpoch(FileSystem fileSystem, Path directory) throws IOException {
        return listFileNames(fileSystem, directory).stream()
                .mapToLong(name -> Long.parseLong(name.substring(FILE_PREFIX.length())))
                .max()
                .orElse(0);
    }

    long getEpoch() {
        return epoch;
    }

    /** Returns whether {@link #getEpoch} survives a power loss. */
    boolean isDurable() {
        return !isWriting && storedEpoch == epoch;
    }

    /** Takes effect at once. Repeat the call until {@link #isDurable}, since a full disk may refuse even an empty file. */
    void setEpoch(long newEpoch) {
        slot.setValue(newEpoch);
        epoch = newEpoch;
        if (!isWriting && storedEpoch != newEpoch) {
            isWriting = true;
            loop.requireSuccess(
                    loop.submitBlocking(WorkClass.LOG, () -> tryStore(newEpoch)).thenAccept(isStored -> {
                        isWriting = false;
                        // A failed attempt may have deleted the former file.
                        storedEpoch = isStored ? newEpoch : -1;
                    }));
        }
    }

    private boolean tryStore(long newEpoch) throws IOException {
        String newName = FILE_PREFIX + newEpoch;
        try {
            if (newEpoch != 0) {
                fileSystem
                        .open(directory.resolve(newName), FileSystem.Mode.WRITE)
                        .close();
                fileSystem.syncDirectory(directory);
            }
            for (String name : listFileNames(fileSystem, directory)) {
                if (!name.equals(newName)) {
                    fileSystem.delete(directory.resolve(name));
                }
            }
            fileSystem.syncDirectory(directory);
            return true;
        } catch (DiskFullException e) {
            LOGGER.debug("cannot create {} yet: {}", directory.resolve(newName), e.getMessage());
            return false;
        }
    }

    private static List<String> listFileNames(FileSystem fileSystem, Path directory) throws IOException {
        return fileSystem.list(directory).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .toList();
    }
}
