package dev.tutti.replication.snapshot;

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

    SnapshotException createNotMountedError(Path missingFile) {
        return new SnapshotException("this node cannot see " + missingFile + "; mount " + root
                + " at that path on every node, and let the nodes' user read and write it");
    }
}
