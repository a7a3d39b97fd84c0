package dev.tutti.cli.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.replication.snapshot.SnapshotDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
    @TempDir
    Path root;

    @Test
    void admitsOneCommandAtATimeAndNoneToACompleteSnapshot() throws IOException {
        var directory = new SnapshotDirectory(root);
        try (var _ = DirectoryLock.acquireLock(directory)) {
            Files.createFile(directory.getIncompleteManifest());
            assertThatThrownBy(() -> DirectoryLock.acquireLock(directory))
                    .hasMessageContaining("another tutti snapshot");
        }
        try (var _ = DirectoryLock.acquireLock(directory)) {
            Files.move(directory.getIncompleteManifest(), directory.getManifest());
        }

        assertThatThrownBy(() -> DirectoryLock.acquireLock(directory)).hasMessageContaining("must be new or empty");
        assertThat(directory.getLockFile()).doesNotExist();
    }

    @Test
    void deletesWhatAFailedFirstWriteHasLeft() throws IOException {
        Path partialFile = Files.createTempFile(root, "manifest", ".partial");

        DirectoryLock.acquireLock(new SnapshotDirectory(root)).close();

        assertThat(partialFile).doesNotExist();
    }

    @Test
    void leavesDirectoryWithOtherFilesUnchanged() throws IOException {
        var directory = new SnapshotDirectory(root);
        Files.createFile(root.resolve("notes.txt"));

        assertThatThrownBy(() -> DirectoryLock.acquireLock(directory)).hasMessageContaining("must be new or empty");
        assertThat(directory.getLockFile()).doesNotExist();
    }
}
