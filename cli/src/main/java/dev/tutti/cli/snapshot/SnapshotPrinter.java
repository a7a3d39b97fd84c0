package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cli.support.Quantities;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.server.backup.SnapshotRun;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Shows a snapshot's progress. */
final class SnapshotPrinter implements SnapshotRun.Listener {
    private final PrintWriter output;
    private volatile @Nullable ProgressBar progress;

    SnapshotPrinter(PrintWriter output) {
        this.output = output;
    }

    @Override
    public void reportNodeFailure(String error) {
        output.printf("Capturing the ranges of a node again, because of %s%n", error);
        output.flush();
    }

    @Override
    public void reportCapture(List<Part> parts, Duration duration) {
        output.printf(
                "Captured %s on %s in %s.%n",
                Quantities.formatBytes(parts.stream().mapToLong(Part::sizeBytes).sum()),
                Quantities.formatCount(
                        parts.stream().map(Part::address).distinct().count(), "node"),
                Quantities.formatSeconds(duration.toNanos() / 1e9));
        output.flush();
    }

    @Override
    public void beginCopy(long totalBytes) {
        progress = ProgressBars.createByteBuilder("Copying", totalBytes).build();
    }

    @Override
    public void advanceCopy(long bytes) {
        Objects.requireNonNull(progress).stepBy(bytes);
    }

    @Override
    public void endCopy() {
        Objects.requireNonNull(progress).close();
    }
}
