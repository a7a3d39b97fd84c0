package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyFilesKnownIssuesTest {
    @Test
    @ExpectedFailure("replacement without free space")
    void replacesFileThatGrowsBlockByBlock(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("metadata"), "original");
        var standbyFiles = new StandbyFiles(new DiskFileSystem(), directory);
        standbyFiles.allocateFiles();

        for (int blockCount = 1; blockCount <= 20; blockCount++) {
            assertThat(standbyFiles.tryReplace(target, new byte[blockCount * 4096]))
                    .as("replacement without free space")
                    .isTrue();
        }
    }
}
