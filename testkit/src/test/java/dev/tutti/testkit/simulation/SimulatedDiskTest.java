package dev.tutti.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.FileSystem.Mode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatedDiskTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final Path FILE = DIRECTORY.resolve("file");
    private static final byte[] OLD_CONTENT = createContent(1);
    private static final byte[] NEW_CONTENT = createContent(2);

    private final SimulatedDisk disk = new SimulatedDisk(new Simulation(1));

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "SYNCHRONOUS"})
    void dropsKeepsOrTearsUnsyncedWrites(Mode mode) throws IOException {
        var outcomes = new HashSet<String>();
        for (int attempt = 0; attempt < 100; attempt++) {
            FileHandle handle = mountWithOldContent().open(FILE, mode);
            // A direct write reaches the device's volatile cache first.
            disk.interruptAfter(1, disk::losePower);
            assertThatThrownBy(() -> {
                        handle.write(0, NEW_CONTENT, 0, NEW_CONTENT.length);
                        handle.sync();
                    })
                    .isInstanceOf(ProcessEndedError.class);
            byte[] content = disk.readFile(FILE);
            outcomes.add(
                    Arrays.equals(content, OLD_CONTENT) ? "old" : Arrays.equals(content, NEW_CONTENT) ? "new" : "torn");
        }
        assertThat(outcomes).containsExactlyInAnyOrder("old", "new", "torn");
    }

    @Test
    void replacesFileAtomicallyWhereverPowerIsLost() throws IOException {
        for (int attempt = 0; attempt < 120; attempt++) {
            FileSystem fileSystem = mountWithOldContent();
            disk.interruptAfter(attempt % 6, disk::losePower);
            assertThatThrownBy(() -> fileSystem.replaceAtomically(FILE, NEW_CONTENT))
                    .isInstanceOf(ProcessEndedError.class);
            assertThat(disk.readFile(FILE)).isIn(OLD_CONTENT, NEW_CONTENT);
        }
    }

    @Test
    void losesWritesOfFailedSyncDespiteRetry() throws IOException {
        FileHandle handle = mountWithOldContent().open(FILE, Mode.WRITE);
        handle.write(0, NEW_CONTENT, 0, NEW_CONTENT.length);
        disk.failNextSync();
        assertThatThrownBy(handle::sync).isInstanceOf(IOException.class);
        handle.sync();
        disk.losePower();
        assertThat(disk.readFile(FILE)).isEqualTo(OLD_CONTENT);
    }

    @Test
    void refusesGrowthButNotOverwritesWhenFull() throws IOException {
        FileHandle handle = mountWithOldContent().open(FILE, Mode.WRITE);
        disk.setCapacityBytes(0);
        handle.write(0, NEW_CONTENT, 0, NEW_CONTENT.length);
        assertThatThrownBy(() -> handle.write(1, NEW_CONTENT, 0, NEW_CONTENT.length))
                .isInstanceOf(DiskFullException.class);
    }

    private FileSystem mountWithOldContent() throws IOException {
        FileSystem fileSystem = disk.mount();
        fileSystem.createDirectories(DIRECTORY);
        fileSystem.replaceAtomically(FILE, OLD_CONTENT);
        return fileSystem;
    }

    private static byte[] createContent(int value) {
        var content = new byte[4096];
        Arrays.fill(content, (byte) value);
        return content;
    }
}
