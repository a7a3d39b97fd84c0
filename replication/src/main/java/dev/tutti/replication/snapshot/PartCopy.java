package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.snapshot.SavedView;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a captured part to a snapshot's directory, in slices, and verifies every file there, also those that were linked
 * from an earlier snapshot or copied by another replica. Another instance continues at this one's {@link CopyPosition};
 * from the start, it verifies again but copies only what is missing. Methods block; use it from one thread at a time.
 */
final class PartCopy implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartCopy.class);

    /** Each slice is synced, so that the copy never leaves the disk a burst of dirty pages. */
    private static final int SLICE_BYTES = 1 << 20;

    private static final int VERIFIED_SLICE_BYTES = 4 << 20;

    private final FileSystem fileSystem;
    private final LinkStore links;
    private final PartSource source;
    private final SnapshotDirectory directory;
    private final String partName;
    private final Path partFile;
    private @Nullable SavedView view;

    /** Whether the snapshot already had the part, whose links are then gone. */
    private boolean wasSaved;

    private CopyPosition position;

    /** Stays open between slices, because a file of format version 1 can have megabytes of root index. */
    private @Nullable SortedFile savedFile;

    /** How much of the current file's copy is durable; negative until that is known. */
    private long durableBytes = -1;

    private long copiedBytes;
    private boolean isComplete;

    PartCopy(
            FileSystem fileSystem,
            LinkStore links,
            SnapshotDirectory directory,
            String partName,
            CopyPosition position) {
        this.fileSystem = fileSystem;
        this.links = links;
        this.directory = directory;
        this.partName = partName;
        this.position = position;
        partFile = directory.getPart(partName);
        source = new PartSource(fileSystem, links, partName);
    }

    /** Returns whether more remains. */
    boolean copySlice() throws IOException {
        if (view == null) {
            wasSaved = fileSystem.exists(partFile);
            view = wasSaved ? directory.readPart(fileSystem, partName) : links.usePart(partName);
        }
        if (position.fileIndex() < view.fileNames().size()) {
            advanceFile(view, view.fileNames().get(position.fileIndex()));
            return true;
        }
        if (!wasSaved) {
            fileSystem.syncDirectory(directory.getFileDirectory());
            view.withName(partName).write(fileSystem, partFile);
        }
        links.deletePart(partName);
        isComplete = true;
        return false;
    }

    private void advanceFile(SavedView savedView, String name) throws IOException {
        Path file = directory.getFileDirectory().resolve(name);
        // Two replicas may have the same file, so each part has a partial copy of its own.
        Path partialFile = file.resolveSibling(name + "." + partName);
        if (wasSaved || (fileSystem.exists(file) && !fileSystem.exists(partialFile))) {
            try {
                verifyFileSlice(savedView, file);
                return;
            } catch (IOException | MalformedDataException e) {
                if (wasSaved || position.isCopied()) {
                    throw new SnapshotException("snapshot file " + file + " is unusable: " + e);
                }
                LOGGER.warn("Copying {} again, because it is unusable: {}", file, e.toString());
            }
        }
        copyFileSlice(savedView, name, partialFile);
    }

    private void verifyFileSlice(SavedView savedView, Path file) throws IOException {
        if (savedFile == null) {
            savedFile = savedView.openFile(fileSystem, file, position.fileIndex());
        }
        long endOffset = position.verifiedBytes() + VERIFIED_SLICE_BYTES;
        savedView.verifySpan(savedFile, position.fileIndex(), position.verifiedBytes(), endOffset);
        if (endOffset < savedFile.getSizeBytes()) {
            position = new CopyPosition(position.fileIndex(), endOffset, position.isCopied());
        } else {
            position = new CopyPosition(position.fileIndex() + 1, 0, false);
            close();
        }
    }

    private void copyFileSlice(SavedView savedView, String name, Path partialFile) throws IOException {
        long sizeBytes = source.openFile(savedView, position.fileIndex()).getSizeBytes();
        try (FileHandle target = fileSystem.open(partialFile, FileSystem.Mode.WRITE)) {
            if (durableBytes < 0) {
                // A crash may have extended the file by a slice without its content.
                durableBytes = Math.max(0, target.getSize() - SLICE_BYTES);
            } else if (target.getSize() < durableBytes) {
                // Another replica may have completed the snapshot, whose file the rename would replace.
                throw new SnapshotException("the partial copy " + partialFile + " was deleted or truncated meanwhile");
            }
            int length = (int) Math.min(SLICE_BYTES, sizeBytes - durableBytes);
            target.write(
                    durableBytes,
                    source.readVerified(savedView, position.fileIndex(), durableBytes, length),
                    0,
                    length);
            target.sync();
            durableBytes += length;
            copiedBytes += length;
        }
        if (durableBytes == sizeBytes) {
            close();
            fileSystem.rename(partialFile, directory.getFileDirectory().resolve(name));
            position = new CopyPosition(position.fileIndex(), 0, true);
            durableBytes = -1;
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
        if (savedFile != null) {
            savedFile.close();
            savedFile = null;
        }
    }

    PartSource getSource() {
        return source;
    }

    CopyProgress getProgress() {
        return new CopyProgress(copiedBytes, isComplete, position);
    }
}
