package dev.tutti.storage.log;

import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link SyncedPositionFile} close behind the log. No write waits for it. Confined to the log's loop. */
final class SyncedPositionWriter {
    /** The pause after each write. It bounds both the additional syncs and the age of the stored position. */
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final StorageTasks tasks;
    private final SyncedPositionFile file;
    private long latestPosition;
    private long writtenPosition;
    private boolean isActive;

    SyncedPositionWriter(StorageTasks tasks, SyncedPositionFile file) {
        this.tasks = tasks;
        this.file = file;
    }

    /** @param position the end of a frame that is durable */
    void recordPosition(long position) {
        latestPosition = position;
        if (!isActive) {
            startWrite();
        }
    }

    boolean isUpToDate() {
        return writtenPosition == latestPosition;
    }

    private void startWrite() {
        isActive = !isUpToDate() && !tasks.isStopped();
        if (!isActive) {
            return;
        }
        long position = latestPosition;
        tasks.requireSuccess(tasks.runNow(WorkClass.BACKGROUND, () -> writePosition(position))
                .thenRun(() -> {
                    writtenPosition = position;
                    tasks.getLoop().schedule(WRITE_INTERVAL_NANOS, this::startWrite);
                }));
    }

    private @Nullable Void writePosition(long position) throws IOException {
        try {
            file.writePosition(position);
        } catch (DiskFullException _) {
            // The file does not exist yet. The log must still take deletes, and its next frame repeats the attempt.
        }
        return null;
    }

    /** No write may be running. */
    void close() {
        tasks.runCleanup(file);
    }
}
