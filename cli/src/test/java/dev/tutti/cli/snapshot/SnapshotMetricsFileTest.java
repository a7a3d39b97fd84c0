package dev.tutti.cli.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotMetricsFileTest {
    @Test
    void replacesThePreviousSnapshotsTime(@TempDir Path directory) throws IOException {
        var file = new SnapshotMetricsFile(directory.resolve("tutti.prom"));

        file.recordSnapshot(Instant.ofEpochSecond(111), List.of());
        file.recordSnapshot(Instant.ofEpochSecond(222), List.of("a", "b"));

        assertThat(file.path())
                .content()
                .endsWith("\ntutti_snapshot_timestamp_seconds{keyspaces=\"a,b\"} 222\n")
                .doesNotContain("111");
        assertThat(directory.toFile().list()).containsExactly("tutti.prom");
    }

    @Test
    void refusesAMissingDirectory(@TempDir Path directory) {
        assertThatThrownBy(() -> new SnapshotMetricsFile(directory.resolve("missing/tutti.prom")))
                .hasMessageContaining("--metrics-file");
    }
}
