package dev.tutti.bench.command;

import static java.util.Objects.requireNonNullElse;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.varied.VariedSpec;
import dev.tutti.bench.workload.WorkloadSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The command-line form of {@link WorkloadSettings}. */
final class WorkloadOptions {
    @Option(names = "--workload", description = "zolt, or varied: a schema and a mix drawn from the seed.")
    WorkloadSettings.Family family = WorkloadSettings.Family.ZOLT;

    @Option(names = "--seed", description = "Selects keys, values and the request sequence.")
    long seed = 1;

    @Option(names = "--listeners", description = "Listeners of this process. varied loads up to 2 KB for each.")
    int listenerCount = 200_000;

    @Option(
            names = "--zipf",
            description = "Zipf exponent of listener popularity; 0 is uniform. Default: 0.99, or drawn.",
            showDefaultValue = Visibility.NEVER)
    @Nullable
    Double zipfExponent;

    @Option(
            names = "--write-share",
            description = "Fraction of operations that write or delete. Default: 0.27, or drawn.",
            showDefaultValue = Visibility.NEVER)
    @Nullable
    Double writeShare;

    @Option(
            names = "--hot-playlist-share",
            description = "Fraction of all reads, and of playlist edits, on one playlist.")
    double hotPlaylistShare;

    @Option(
            names = "--max-partition-rows",
            description = "Long-tailed sizes of likes and playlists up to this; 0 is 20 rows each.")
    int maxPartitionRows;

    @Option(names = "--max-value-bytes", description = "Long-tailed sizes of notes up to this.")
    int maxValueBytes = WorkloadSettings.MIN_VALUE_BYTES;

    @Option(names = "--consistency", description = "ONE, QUORUM or ALL.")
    DefaultConsistencyLevel consistency = DefaultConsistencyLevel.QUORUM;

    @Option(
            names = "--generator-index",
            description = "Processes with different indexes use disjoint listeners; 0 creates the schema.")
    int generatorIndex;

    @Option(
            names = "--ring-slices",
            paramLabel = "N",
            description = "Keep the keys in one of N parts of the token ring, chosen by --generator-index,"
                    + " and connect only to its replicas.")
    int ringSliceCount = 1;

    /**
     * Saves the time of the preload. Off, because the checks need the rows of an earlier run with the same seed and
     * sizes. Turn it on to repeat such a run. See journal/design/load-generator.md.
     */
    @Option(names = "--no-preload", description = "Use the rows that an earlier run with the same seed and sizes left.")
    boolean skipsPreload;

    /**
     * Gives rows a realistic size; with one timestamp they look 37% smaller. Off, because the preload then needs
     * further writes. Turn it on to measure file sizes or disk reads. See journal/design/file-format-3.md.
     */
    @Option(names = "--aged", description = "Preload rows with varied timestamps, then overwrite or delete a tenth.")
    boolean isAged;

    @Option(names = "--read-back", description = "Rows to check at the end: all, written or none.")
    WorkloadSettings.ReadBack readBack = WorkloadSettings.ReadBack.ALL;

    WorkloadSettings createSettings() {
        boolean isVaried = family == WorkloadSettings.Family.VARIED;
        var varied = new VariedSpec(seed);
        var zolt = WorkloadSettings.createDefault(seed, listenerCount);
        return new WorkloadSettings(
                family,
                seed,
                listenerCount,
                requireNonNullElse(zipfExponent, isVaried ? varied.getZipfExponent() : zolt.zipfExponent()),
                requireNonNullElse(writeShare, isVaried ? varied.getWriteShare() : zolt.writeShare()),
                hotPlaylistShare,
                maxPartitionRows,
                maxValueBytes,
                consistency,
                generatorIndex,
                new RingSlice(generatorIndex % Math.max(1, ringSliceCount), ringSliceCount),
                !skipsPreload,
                isAged,
                readBack);
    }
}
