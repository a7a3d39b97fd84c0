package dev.tutti.storage.compaction;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows in key order to bounded files, as {@link FileCutter} cuts them. Methods block; not thread-safe. */
public final class RunWriter implements RowSink {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    private final FileStore store;
    private final int rangeCount;
    private final long fileBytes;
    private final FileOptions options;
    private final List<SortedFile> files = new ArrayList<>();
    private SortedFileWriter writer;
    private FileCutter cutter;
    private @Nullable PartitionKey lastKey;
    private boolean isBuffered;

    /** Does no I/O. With a fileBytes of {@link #UNBOUNDED}, it writes one file. */
    public RunWriter(FileStore store, int rangeCount, long fileBytes, FileOptions options) {
        this.options = options;
        this.store = store;
        this.rangeCount = rangeCount;
        this.fileBytes = fileBytes;
        writer = store.createWriter(options);
        cutter = createCutter();
    }

    private FileCutter createCutter() {
        return new FileCutter(rangeCount, fileBytes, fileBytes, _ -> false);
    }

    /** See {@link dev.tutti.storage.Ingest#setBuffered}. */
    public void setBuffered(boolean isBuffered) {
        this.isBuffered = isBuffered;
        writer.setBuffered(isBuffered);
    }

    @Override
    public void addRow(PartitionKey key, RowCursor row) throws IOException {
        if (fileBytes != UNBOUNDED && !key.equals(lastKey) && cutter.findEnd(key, writer.getOffset()) != null) {
            finishFile();
            cutter = createCutter();
            var _ = cutter.findEnd(key, 0);
        }
        lastKey = key;
        writer.addRow(key, row);
    }

    private void finishFile() throws IOException {
        SortedFile file = writer.finish();
        if (file != null) {
            files.add(file);
        }
        writer = store.createWriter(options);
        writer.setBuffered(isBuffered);
    }

    /** Returns the durable files, which are not in the manifest yet. */
    public List<SortedFile> finish() throws IOException {
        finishFile();
        return files;
    }

    /** Returns the size so far of the file that is being written. */
    long getFileBytes() {
        return writer.getOffset();
    }

    boolean hasWritten(SortedFile file) {
        return files.contains(file);
    }

    /** Deletes what was written. */
    public void abort() throws IOException {
        for (SortedFile file : files) {
            file.delete();
        }
        writer.abort();
    }
}
