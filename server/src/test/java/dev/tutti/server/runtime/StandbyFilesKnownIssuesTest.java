package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.testkit.junit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyFilesKnownIssuesTest {
    @Test
    @ExpectedFailure("replacement without free space")
    void replacesFileThatOutgrowsStandbyFiles(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("metadata"), "original");
        var standbyFiles = new StandbyFiles(new DiskFileSystem(), directory, 1);
        standbyFiles.allocateFiles();

        assertThat(standbyFiles.tryReplace(target, StandbyFilesTest.encodeValue(new byte[1 << 20])))
                .as("replacement without free space")
                .isTrue();
    }
}
