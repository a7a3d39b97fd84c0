package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.file.FileSummary;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.snapshot.SavedView;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a captured part's own files, and remembers their damage. Methods block; use it from one thread at a time. */
final class PartSource implements Closeable {
    private final FileSystem fileSystem;
    private final LinkStore links;
    private final String partName;

    /** Stays open between slices, because a file of format version 1 can have megabytes of root index. */
    private @Nullable SortedFile file;

    private @Nullable FileSummary damagedFile;
    private boolean hasFoundCorruptFooter;

    PartSource(FileSystem fileSystem, LinkStore links, String partName) {
        this.fileSystem = fileSystem;
        this.links = links;
        this.partName = partName;
    }

    /** Opens the file unless it is open. Call {@link #close} before another fileIndex. */
    SortedFile openFile(SavedView view, int fileIndex) throws IOException {
        try {
            if (file == null) {
                file = view.openFile(fileSystem, getPath(view, fileIndex), fileIndex);
            }
            return file;
        } catch (MalformedDataException e) {
            hasFoundCorruptFooter = true;
            throw createDamageError(view, fileIndex, e);
        }
    }

    /** Calls that cover a file verify all of it. */
    byte[] readVerified(SavedView view, int fileIndex, long offset, int length) throws IOException {
        SortedFile source = openFile(view, fileIndex);
        try {
            view.verifySpan(source, fileIndex, offset, offset + length);
            return source.readBytes(offset, length);
        } catch (MalformedDataException e) {
            damagedFile = source.getSummary();
            throw createDamageError(view, fileIndex, e);
        }
    }

    private Path getPath(SavedView view, int fileIndex) {
        return links.getPath(partName, view.fileNames().get(fileIndex));
    }

    private SnapshotException createDamageError(SavedView view, int fileIndex, MalformedDataException cause) {
        return new SnapshotException("file " + getPath(view, fileIndex) + " is damaged: " + cause.getMessage());
    }

    /** Describes the file in which a read has found a corrupt block, if any. */
    Optional<FileSummary> findDamagedFile() {
        return Optional.ofNullable(damagedFile);
    }

    /** Returns whether one of the files is too corrupt to be opened again. */
    boolean hasFoundCorruptFooter() {
        return hasFoundCorruptFooter;
    }

    /** Closes the current file. */
    @Override
    public void close() throws IOException {
        SortedFile openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
        }
    }
}
