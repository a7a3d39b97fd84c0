package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyFilesTest {
    private final DiskFileSystem fileSystem = new DiskFileSystem();

    @Test
    void replacesRepeatedlyWithoutCreatingFileOrOverwritingLinkedOne(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("manifest"), "original");
        Path backup = Files.createLink(directory.resolve("backup"), target);
        var standbyFiles = new StandbyFiles(fileSystem, directory);
        standbyFiles.allocateFiles();
        Set<Long> initialIdentities = collectIdentities(directory);

        for (int index = 0; index < 20; index++) {
            var content = new byte[index % 2 == 0 ? 10_000 : 100];
            content[0] = (byte) index;

            assertThat(standbyFiles.tryReplace(target, content)).isTrue();
            assertThat(target).hasBinaryContent(content);
        }

        assertThat(collectIdentities(directory)).isEqualTo(initialIdentities);
        assertThat(backup).hasContent("original");
        assertThat(standbyFiles.tryReplace(target, new byte[2 << 20])).isFalse();
    }

    private Set<Long> collectIdentities(Path directory) throws IOException {
        var identities = new HashSet<Long>();
        for (String name : fileSystem.list(directory)) {
            identities.add(fileSystem.getFileIdentity(directory.resolve(name)));
        }
        return identities;
    }
}
