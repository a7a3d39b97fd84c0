package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.catalog.Manifest.FileEntry;
import dev.tutti.storage.file.BlockVerifier;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.storage.snapshot.TableFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Does in a snapshot's directory what a node of release b18cc03 omits when it saves a part. Methods block; use it from
 * one thread at a time.
 */
public record SavedParts(FileSystem fileSystem, SnapshotDirectory directory) {
    private static final int VERIFIED_SPAN_BYTES = 4 << 20;

    /**
     * Fails unless the stored view can be that of part. Older views have no name, and after a change of the shard count
     * several parts have the same files, of which each hides the others' ranges.
     */
    SavedView readView(Part part) throws IOException {
        SavedView view = directory.readPart(fileSystem, part.name());
        if (!view.fileNames().equals(part.fileNames())
                || view.manifest().files().stream().anyMatch(entry -> hidesAllRanges(entry, part))) {
            throw new IOException(directory.getPart(part.name())
                    + " has the content of another part: its files or ranges are not those in the manifest");
        }
        return view;
    }

    private static boolean hidesAllRanges(FileEntry entry, Part part) {
        var ranges = new BitSet();
        part.ranges().forEach(selected -> ranges.or(BitSet.valueOf(selected.rangeBits())));
        ranges.andNot(BitSet.valueOf(Objects.requireNonNullElse(entry.foreignRangeBits(), Bytes.EMPTY)));
        return ranges.isEmpty();
    }

    /** Reads all files of a part, and returns the names of those that are missing or damaged. */
    public List<String> findUnusableFiles(String partName) throws IOException {
        SavedView view = directory.readPart(fileSystem, partName);
        var unusableNames = new ArrayList<String>();
        for (int index = 0; index < view.fileNames().size(); index++) {
            String name = view.fileNames().get(index);
            try {
                verifyFile(view, index);
            } catch (IOException | MalformedDataException _) {
                unusableNames.add(name);
            }
        }
        return unusableNames;
    }

    private void verifyFile(SavedView view, int index) throws IOException {
        Path path = directory.getFileDirectory().resolve(view.fileNames().get(index));
        SortedFile file = view.openFile(fileSystem, path, index);
        try {
            for (long offset = 0; offset < file.getSizeBytes(); offset += VERIFIED_SPAN_BYTES) {
                BlockVerifier.verifySpan(
                        file,
                        offset,
                        offset + VERIFIED_SPAN_BYTES,
                        view.manifest().files().get(index).damagedBlocks());
            }
        } finally {
            file.close();
        }
    }

    /**
     * Returns part if its files hold only tables, and otherwise saves one that does under another name. The directory must
     * have no unfinished file of an earlier call.
     *
     * @param randomId makes the names of the new files unique
     */
    public Part excludeOtherTables(Part part, List<Table> tables, long randomId) throws IOException {
        SavedView view = readView(part);
        List<ScanRequest> scans =
                part.ranges().stream().map(ranges -> createScan(ranges, tables)).toList();
        try (var filter = new TableFilter(fileSystem, directory.getFileDirectory(), view, scans, randomId)) {
            var _ = filter.openFiles();
            if (filter.getView().fileNames().equals(view.fileNames())) {
                return part;
            }
            boolean hasMore = true;
            while (hasMore) {
                hasMore = filter.rewriteSlice();
            }
            SavedView filtered = filter.getView();
            String name = part.name() + "-filtered";
            fileSystem.syncDirectory(directory.getFileDirectory());
            filtered.withName(name).write(fileSystem, directory.getPart(name));
            return new Part(name, part.address(), part.ranges(), filtered.fileNames(), filtered.getSizeBytes());
        }
    }

    /** Selects the ranges in those of tables that are in their keyspace. */
    static ScanRequest createScan(KeyspaceRanges ranges, List<Table> tables) {
        List<Integer> tableIds = tables.stream()
                .filter(table -> table.keyspace().equals(ranges.keyspace()))
                .map(Table::id)
                .toList();
        return new ScanRequest(tableIds, BitSet.valueOf(ranges.rangeBits()), ScanRequest.ALL_STAMPS, null);
    }
}
