package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.snapshot.SavedView;
import java.io.IOException;
import java.nio.file.Path;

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

    SnapshotException createNotMountedError(Path missingFile) {
        return new SnapshotException("this node cannot see " + missingFile + "; mount " + root
                + " at that path on every node, and let the nodes' user read and write it");
    }
}
