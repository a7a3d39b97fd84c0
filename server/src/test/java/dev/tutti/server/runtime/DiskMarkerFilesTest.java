package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tutti.cluster.marker.DiskMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class DiskMarkerFilesTest {
    private final DiskFileSystem fileSystem = new DiskFileSystem();

    @TempDir(factory = MemoryBackedFactory.class)
    Path directory;

    static final class MemoryBackedFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "tutti-test-");
        }
    }

    @Test
    void runsWithoutMarkerInDirectoryThatIsNotMemoryBacked() throws IOException {
        Path diskDirectory = Files.createTempDirectory(Path.of("target"), "marker-");
        assumeThat(Files.getFileStore(diskDirectory).type()).isNotIn("tmpfs", "ramfs");

        assertThat(replaceValue(diskDirectory, "data", 1)).isEmpty();
        assertThat(replaceValue(diskDirectory, "data", 2)).isEmpty();
    }

    @Test
    void keepsValuesForSameDataDirectoryOnly() throws IOException {
        assertThat(replaceValue(directory, "data", 1)).isEmpty();
        assertThat(replaceValue(directory, "clone", 2)).isEmpty();
        assertThat(replaceValue(directory, "data", 3)).hasValue(1);
    }

    @Test
    void keepsLastValueOfSlotsWithinAndBeyondMapping() throws IOException {
        int slotCount = 300;
        for (long base : new long[] {0, 1_000}) {
            try (DiskMarker marker = DiskMarkerFiles.openMarker(fileSystem, directory, "127.0.0.1", directory)) {
                for (int index = 0; index < slotCount; index++) {
                    DiskMarker.Slot slot = marker.getSlot("slot-" + index);
                    assertThat(slot.getValue()).isEqualTo(base == 0 ? OptionalLong.empty() : OptionalLong.of(index));
                    slot.setValue(-1);
                    slot.setValue(base + index);
                }
            }
        }
    }

    @Test
    void runsWithoutMarkerThatCannotBeCreated() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));

        assertThat(replaceValue(file, "data", 1)).isEmpty();
        assertThat(replaceValue(file, "data", 2)).isEmpty();
    }

    @Test
    void refusesMarkerThatOtherUsersCanReplace() throws IOException {
        replaceValue(directory, "data", 1);
        Files.setPosixFilePermissions(
                directory.resolve("tutti-" + System.getProperty("user.name")),
                PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThatIOException()
                .isThrownBy(() -> replaceValue(directory, "data", 2))
                .withMessageContaining("writable by the node's user alone");
    }

    @Test
    void tellsCopiedFileFromRenamedOne(@TempDir Path dataDirectory) throws IOException {
        Path file = Files.writeString(dataDirectory.resolve("identity"), "content");
        long identity = fileSystem.getFileIdentity(file);
        Path copy = Files.copy(file, dataDirectory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);

        assertThat(fileSystem.getFileIdentity(copy)).isNotEqualTo(identity);
        assertThat(fileSystem.getFileIdentity(Files.move(file, dataDirectory.resolve("renamed"))))
                .isEqualTo(identity);
    }

    /** Returns the previous value. */
    private OptionalLong replaceValue(Path markerDirectory, String dataDirectoryName, long value) throws IOException {
        try (DiskMarker marker = DiskMarkerFiles.openMarker(
                fileSystem, markerDirectory, "127.0.0.1", directory.resolve(dataDirectoryName))) {
            OptionalLong previous = marker.getSlot("position").getValue();
            marker.getSlot("position").setValue(value);
            return previous;
        }
    }
}
