package dev.tutti.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryCgroupTest {
    @Test
    void locatesChildInVersion1AndSiblingInVersion2() {
        assertThat(locateDirectory("4:memory:/jobs/a\n0::/\n"))
                .isEqualTo("/sys/fs/cgroup/memory/jobs/a/tutti-127.0.0.1");
        assertThat(locateDirectory("0::/app.slice/run.scope\n")).isEqualTo("/sys/fs/cgroup/app.slice/tutti-127.0.0.1");
        assertThat(locateDirectory("0::/\n")).isEqualTo("/sys/fs/cgroup/tutti-127.0.0.1");
    }

    @Test
    void setsLimitAndEnrollsTheCommandsOwnProcess(@TempDir Path parent) throws IOException, InterruptedException {
        Path directory = parent.resolve("a group");
        var command = new ArrayList<>(new MemoryCgroup(directory, MemoryCgroup.Version.V2).createCommandPrefix("2g"));
        command.addAll(List.of("sh", "-c", "echo $$"));
        Process process = new ProcessBuilder(command).start();

        assertThat(process.waitFor()).isZero();
        assertThat(process.getInputStream()).hasContent(process.pid() + "\n");
        assertThat(directory.resolve("cgroup.procs")).hasContent(process.pid() + "\n");
        assertThat(directory.resolve("memory.max")).hasContent("2g");
    }

    @Test
    void namesRemedyIfGroupCannotBeCreated(@TempDir Path parent) throws IOException {
        var group = new MemoryCgroup(Files.createFile(parent.resolve("file")), MemoryCgroup.Version.V2);

        assertThatThrownBy(() -> group.createCommandPrefix("2g")).hasMessageContaining("Run as root");
    }

    private static String locateDirectory(String membership) {
        return MemoryCgroup.locateGroup(membership, "127.0.0.1").directory().toString();
    }
}
