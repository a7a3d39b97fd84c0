package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.MirroredFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyFilesTest {
    private static final MirroredFormat FORMAT = new MirroredFormat(2);

    private final DiskFileSystem fileSystem = new DiskFileSystem();

    @Test
    void replacesRepeatedlyWithoutCreatingFileOrOverwritingLinkedOne(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("manifest"), "original");
        Path backup = Files.createLink(directory.resolve("backup"), target);
        var standbyFiles = new StandbyFiles(fileSystem, directory, 1);
        standbyFiles.allocateFiles();
        Set<Long> initialIdentities = collectIdentities(directory);

        for (int index = 0; index < 20; index++) {
            var content = new byte[index % 2 == 0 ? 10_000 : 100];
            content[0] = (byte) index;

            assertThat(standbyFiles.tryReplace(target, encodeValue(content))).isTrue();
            assertThat(readValue(target)).isEqualTo(content);
        }

        assertThat(collectIdentities(directory)).isEqualTo(initialIdentities);
        assertThat(backup).hasContent("original");
        assertThat(standbyFiles.tryReplace(target, new byte[2 << 20])).isFalse();
    }

    @Test
    void replacesGrowingFilesWithoutChangingTheSizeOfAny(@TempDir Path directory) throws IOException {
        int shardCount = 8;
        var targets = new ArrayList<Path>();
        for (int index = 0; index < shardCount + 3; index++) {
            targets.add(Files.write(directory.resolve("target" + index), encodeValue(new byte[1])));
        }
        var standbyFiles = new StandbyFiles(fileSystem, directory, shardCount);
        standbyFiles.allocateFiles();
        List<Long> expectedSizes = collectSizes(directory);

        for (int step = 0; step < 10; step++) {
            for (Path target : targets) {
                var value = new byte[1000 + step * 4096];
                assertThat(standbyFiles.tryReplace(target, encodeValue(value))).isTrue();
                assertThat(readValue(target)).isEqualTo(value);
            }
            assertThat(collectSizes(directory)).isEqualTo(expectedSizes);
        }
        assertThat(standbyFiles.isOccupiedBy(targets.getFirst())).isTrue();
        standbyFiles.allocateFiles();
        assertThat(standbyFiles.isOccupiedBy(targets.getFirst())).isFalse();
    }

    @Test
    void replacesFileThatOutgrowsInitialStandbyFiles(@TempDir Path directory) throws IOException {
        Path target = directory.resolve("metadata");
        fileSystem.createStandbyFiles(directory, 1);
        fileSystem.replaceAtomically(target, encodeValue(new byte[3 << 20]));
        List<Long> expectedSizes = collectSizes(directory);
        var standbyFiles = new StandbyFiles(fileSystem, directory, 1);

        for (int valueBytes = 3 << 20; valueBytes <= 6 << 20; valueBytes += 1 << 20) {
            assertThat(standbyFiles.tryReplace(target, encodeValue(new byte[valueBytes])))
                    .isTrue();
            assertThat(readValue(target)).hasSize(valueBytes);
        }

        assertThat(collectSizes(directory)).isEqualTo(expectedSizes);
        assertThat(standbyFiles.isOccupiedBy(target)).isTrue();
    }

    static byte[] encodeValue(byte[] value) {
        return FORMAT.encode(Cbor.encode(value));
    }

    private static byte[] readValue(Path file) throws IOException {
        byte[] stored = Files.readAllBytes(file);
        assertThat(Arrays.copyOf(stored, stored.length / 2))
                .isEqualTo(Arrays.copyOfRange(stored, stored.length / 2, stored.length));
        return Cbor.decode(Objects.requireNonNull(FORMAT.decode(stored, file)), byte[].class);
    }

    private List<Long> collectSizes(Path directory) throws IOException {
        return fileSystem.list(directory).stream()
                .map(name -> directory.resolve(name).toFile().length())
                .sorted()
                .toList();
    }

    private Set<Long> collectIdentities(Path directory) throws IOException {
        var identities = new HashSet<Long>();
        for (String name : fileSystem.list(directory)) {
            identities.add(fileSystem.getFileIdentity(directory.resolve(name)));
        }
        return identities;
    }
}
