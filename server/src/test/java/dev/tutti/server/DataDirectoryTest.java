package dev.tutti.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @Test
    void locksDirectoryAlthoughModeOfMetadataDirectoryCannotBeChanged(@TempDir Path directory) throws IOException {
        // Others may read this directory, and chmod fails with EPERM even for root.
        Path link = Files.createSymbolicLink(directory.resolve("cluster"), Path.of("/proc/self"));

        try (DataDirectory locked = DataDirectory.lock(new DiskFileSystem(), directory)) {
            assertThat(locked.getPath()).isEqualTo(directory.toRealPath());
        } finally {
            Files.delete(link);
        }
    }
}
