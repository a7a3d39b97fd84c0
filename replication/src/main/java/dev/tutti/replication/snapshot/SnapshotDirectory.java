package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.storage.catalog.Manifest.FileEntry;
import dev.tutti.storage.snapshot.SavedView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;

/** The names in a snapshot's directory, which every node and the command see at the same path. */
public record SnapshotDirectory(Path root) {
    /** Describes a complete snapshot. */
    public Path getManifest() {
        return root.resolve("manifest.json");
    }

    /** Describes a snapshot that is being taken. Nodes write only to a directory that has it. */
    public Path getIncompleteManifest() {
        return root.resolve("incomplete.json");
    }

    /** Is locked by the command that takes the snapshot. */
    public Path getLockFile() {
        return root.resolve("lock");
    }

    public Path getFileDirectory() {
        return root.resolve("files");
    }

    public Path getPartDirectory() {
        return root.resolve("parts");
    }

    /** Returns the path of a part's view, which exists once its files are durable. */
    public Path getPart(String partName) {
        if (!partName.matches("[0-9a-z-]+")) {
            throw new SnapshotException("partName=" + partName + " is not the name of a part");
        }
        return getPartDirectory().resolve(partName);
    }

    /** Blocks, and fails if the view is missing, damaged or another part's. */
    SavedView readPart(FileSystem fileSystem, String partName) throws IOException {
        SavedView view = SavedView.read(fileSystem, getPart(partName));
        if (view.name() != null && !view.name().equals(partName)) {
            throw new IOException(getPart(partName) + " has the content of another part, " + view.name());
        }
        return view;
    }

    /**
     * Fails unless the stored view can be that of part. Older views have no name, and after a change of the shard count
     * several parts have the same files, of which each hides the others' ranges.
     */
    SavedView readView(FileSystem fileSystem, Part part) throws IOException {
        SavedView view = readPart(fileSystem, part.name());
        if (!view.fileNames().equals(part.fileNames())
                || view.manifest().files().stream().anyMatch(entry -> hidesAllRanges(entry, part))) {
            throw new IOException(getPart(part.name())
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

    SnapshotException createNotMountedError(Path missingFile) {
        return new SnapshotException("this node cannot see " + missingFile + "; mount " + root
                + " at that path on every node, and let the nodes' user read and write it");
    }
}
