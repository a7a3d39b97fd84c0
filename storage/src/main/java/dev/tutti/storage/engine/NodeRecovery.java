package dev.tutti.storage.engine;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.compaction.QuarantinedFiles;
import dev.tutti.storage.log.LogLayout;
import dev.tutti.storage.log.RecoveredLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Combines what each shard's {@link ShardRecovery} has read of the shared log. The log has no manifest of its own:
 * every shard's manifest describes it, and its first segment is created only after all of them exist. Every step may be
 * interrupted by a crash. Methods block.
 */
final class NodeRecovery {
    record Result(RecoveredLog log, List<ShardRecovery.Result> shards, QuarantinedFiles quarantinedFiles) {}

    private final Path directory;
    private final Path logDirectory;
    private final FileSystem fileSystem;
    private final StorageSettings settings;
    private final List<ShardRecovery> shards;

    NodeRecovery(Path directory, FileSystem fileSystem, StorageSettings settings, int shardCount) {
        this.directory = directory;
        this.fileSystem = fileSystem;
        this.settings = settings;
        logDirectory = directory.resolve("log");
        shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardRecovery(
                        ManifestFile.ofShard(fileSystem, directory, shard), logDirectory, shard, settings))
                .toList();
    }

    ShardRecovery getShard(int shard) {
        return shards.get(shard);
    }

    /** Call this after {@link ShardRecovery#read} of all shards. */
    Result commit(int newLogSalt) throws IOException {
        fileSystem.createDirectories(logDirectory);
        // The last process may have been killed before it synced a new subdirectory or a renamed segment.
        fileSystem.syncDirectory(directory);
        fileSystem.syncDirectory(logDirectory);
        boolean hasLog = !fileSystem.list(logDirectory).isEmpty();
        // Above the ends of the shards' own logs of format version 1 too, since peers have observed those.
        long endPosition =
                shards.stream().mapToLong(ShardRecovery::getEndPosition).max().orElseThrow();
        Manifest.Layout layout = findSharedLayout();
        if (layout == null) {
            ShardRecovery.quarantineFiles(fileSystem, logDirectory);
            layout = new Manifest.Layout(
                    settings.rangeCount(),
                    settings.logSegmentBytes(),
                    fileSystem.getSectorBytes(logDirectory),
                    newLogSalt,
                    true,
                    endPosition,
                    shards.size(),
                    false);
        }
        for (ShardRecovery shard : shards) {
            shard.writeManifest(layout, endPosition, hasLog);
        }
        // Repairs hide the damage, so every shard has recorded it first.
        var results = new ArrayList<ShardRecovery.Result>();
        for (ShardRecovery shard : shards) {
            shard.recordLogCreation();
            results.add(shard.repair(endPosition));
        }
        var log = new RecoveredLog(
                layout.locateLog(logDirectory),
                LogLayout.listSegments(fileSystem, logDirectory),
                endPosition,
                shards.stream().anyMatch(ShardRecovery::endsWithRecords));
        List<Path> shardDirectories = results.stream()
                .map(result -> result.manifestFile().directory())
                .toList();
        return new Result(log, results, new QuarantinedFiles(fileSystem, logDirectory, shardDirectories));
    }

    private Manifest.@Nullable Layout findSharedLayout() throws IOException {
        List<Manifest.Layout> layouts = shards.stream()
                .flatMap(shard -> shard.findSharedLayout().stream())
                .distinct()
                .toList();
        if (layouts.size() > 1) {
            throw new IOException(
                    "the shards beside " + logDirectory + " come from different data directories: " + layouts);
        }
        return layouts.isEmpty() ? null : layouts.getFirst();
    }
}
