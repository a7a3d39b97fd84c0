package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class FileReclaimerTest {
    private final FileReclaimer reclaimer = new FileReclaimer();
    private final byte[] content = new byte[3 * FileReclaimer.STEP_BYTES];

    @TempDir
    private Path directory;

    private Path file;

    @BeforeEach
    void writeFile() throws IOException {
        new Random(1).nextBytes(content);
        file = Files.write(directory.resolve("data"), content);
    }

    @Test
    void removesTheNameAtOnce() throws IOException, InterruptedException {
        reclaimer.deleteFile(file);

        assertThat(file).doesNotExist();
        reclaimer.deleteFile(file);
        waitUntilIdle();
    }

    @Test
    void keepsContentThatHasAnotherName() throws IOException, InterruptedException {
        Path link = Files.createLink(directory.resolve("snapshot"), file);

        reclaimer.deleteFile(file);
        waitUntilIdle();

        assertThat(link).hasBinaryContent(content);
    }

    @Test
    void keepsContentThatIsOpenUnderAnotherDeletedName() throws IOException, InterruptedException {
        Path link = Files.createLink(directory.resolve("snapshot"), file);
        try (InputStream reader = Files.newInputStream(link)) {
            Files.delete(link);

            reclaimer.deleteFile(file);
            waitUntilIdle();

            assertThat(reader.readAllBytes()).isEqualTo(content);
        }
    }

    private void waitUntilIdle() throws InterruptedException {
        while (reclaimer.getPendingCount() > 0) {
            Thread.sleep(10);
        }
    }
}
