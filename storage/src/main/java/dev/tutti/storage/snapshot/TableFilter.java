package dev.tutti.storage.snapshot;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces those files of a {@link SavedView} that also hold unselected tables by one new file per scan, which has only
 * what that scan selects in them. Methods block; use it from one thread at a time.
 */
public final class TableFilter implements Closeable {
    private static final int SLICE_BYTES = 1 << 20;

    private final FileSystem fileSystem;
    private final Path directory;
    private final List<ScanRequest> scans;
    private final ViewFileWriter writer;
    private final Queue<PartitionScanner> scanners = new ArrayDeque<>();
    private SavedView view;
    private @Nullable SavedViewReader reader;
    private boolean isInPartition;

    /**
     * Does not block.
     *
     * @param directory holds the files under their {@link SavedView#fileNames}, and gets the new ones
     * @param scans each names its tables
     * @param writer writes to directory, and is closed with this filter
     */
    public TableFilter(
            FileSystem fileSystem, Path directory, SavedView view, List<ScanRequest> scans, ViewFileWriter writer) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.view = view;
        this.scans = scans;
        this.writer = writer;
    }

    /** Finds the files to replace, and returns the bytes of memory that {@link #rewriteSlice} needs. */
    public long openFiles() throws IOException {
        Set<Integer> tableIds = scans.stream()
                .flatMap(scan -> Objects.requireNonNull(scan.tableIds()).stream())
                .collect(Collectors.toSet());
        Set<Long> replacedIds;
        try (var allFiles = new SavedViewReader(fileSystem, directory, view)) {
            replacedIds = allFiles.findFilesWithOtherTables(tableIds);
        }
        var replacedFiles = new SavedViewReader(fileSystem, directory, view.selectFiles(replacedIds::contains));
        reader = replacedFiles;
        view = view.selectFiles(id -> !replacedIds.contains(id));
        scans.forEach(scan -> scanners.add(replacedFiles.openScanner(scan)));
        return SLICE_BYTES
                + scanners.stream()
                        .mapToLong(PartitionScanner::estimateMemoryBytes)
                        .max()
                        .orElse(0);
    }

    /** Returns whether more remains. */
    public boolean rewriteSlice() throws IOException {
        PartitionScanner scanner = scanners.element();
        for (long byteCount = 0; byteCount < SLICE_BYTES; ) {
            if (!isInPartition && !scanner.nextPartition()) {
                view = writer.finishFile(view);
                scanners.remove().close();
                break;
            }
            isInPartition = scanner.nextRow();
            if (isInPartition) {
                writer.addRow(scanner.getPartitionKey(), scanner.getRow());
                byteCount += scanner.getRow().rowLength();
            }
        }
        return !scanners.isEmpty();
    }

    /** Returns the filtered view, once {@link #rewriteSlice} has returned false. Does not block. */
    public SavedView getView() {
        return view;
    }

    @Override
    public void close() throws IOException {
        scanners.forEach(PartitionScanner::close);
        if (reader != null) {
            reader.close();
        }
        writer.close();
    }
}
