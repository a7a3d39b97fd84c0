package dev.tutti.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    @Test
    void findsOnlyTheRecordedProcessWhileItRuns(@TempDir Path directory) throws Exception {
        var pidFile = new PidFile(directory.resolve("pid"));
        assertThat(pidFile.findProcess()).isEmpty();
        Process process = new ProcessBuilder("cat").start();
        try {
            pidFile.writeProcess(process.toHandle());
            assertThat(pidFile.findProcess()).contains(process.toHandle());
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(pidFile.findProcess()).isEmpty();

        Files.writeString(pidFile.path(), Long.toString(ProcessHandle.current().pid()));
        assertThat(pidFile.findProcess()).isEmpty();
    }
}
