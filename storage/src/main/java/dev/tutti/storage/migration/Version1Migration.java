package dev.tutti.storage.migration;

import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.catalog.Manifest.Checkpoint;
import dev.tutti.storage.catalog.Manifest.Version1Log;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.log.FramePayload;
import dev.tutti.storage.log.LogLayout;
import dev.tutti.storage.log.LogRecord;
import dev.tutti.storage.log.LogRecovery;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a shard of format version 1, which has its own log in its directory. Every start replays that log until a
 * flush has moved it into a sorted file, so a crash may interrupt any step.
 *
 * <p>Sorted files of version 1 need no step: they differ only in their trailer and in components that their summary
 * lacks, and stay until a compaction replaces them.
 */
public final class Version1Migration {
    private Version1Migration() {}

    /** Passes the records of the shard's own log to consumer, if it has one. Blocks. */
    public static Optional<LogRecovery> replayOwnLog(
            Manifest manifest, ManifestFile manifestFile, Consumer<LogRecord> consumer) throws IOException {
        Version1Log ownLog = findOwnLog(manifest);
        if (ownLog == null) {
            return Optional.empty();
        }
        var log = new LogRecovery(manifestFile.fileSystem(), ownLog.layout().locateLog(manifestFile.directory()));
        log.replay(
                ownLog.logPosition(),
                ownLog.layout().isLogCreated(),
                payload -> FramePayload.readRecords(payload, consumer));
        return Optional.of(log);
    }

    /** Returns manifest, continuing in the shared log of layout at logPosition unless it uses that log already. */
    public static Manifest joinSharedLog(Manifest manifest, Manifest.Layout layout, long logPosition) {
        return manifest.layout().isLogShared()
                ? manifest
                : manifest.withLayout(layout)
                        .withCheckpoint(new Checkpoint(
                                logPosition, manifest.checkpoint().state(), findOwnLog(manifest)));
    }

    /** Returns whether the shard's own log may hold records that no sorted file does. */
    public static boolean needsOwnLog(Manifest manifest) {
        return findOwnLog(manifest) != null;
    }

    /** Call this only once the durable manifest no longer {@link #needsOwnLog}. Blocks. */
    public static void deleteOwnLog(ManifestFile manifestFile) throws IOException {
        LogLayout.deleteSegments(manifestFile.fileSystem(), manifestFile.directory());
    }

    private static @Nullable Version1Log findOwnLog(Manifest manifest) {
        return manifest.layout().isLogShared()
                ? manifest.checkpoint().version1Log()
                : new Version1Log(manifest.layout(), manifest.checkpoint().logPosition());
    }
}
