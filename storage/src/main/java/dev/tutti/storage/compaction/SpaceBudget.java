package dev.tutti.storage.compaction;

import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Limits how far the output of one compaction exceeds the inputs that it has deleted. Used by one thread at a time. */
final class SpaceBudget {
    static final class ExceededException extends IOException {
        private static final long serialVersionUID = 1;

        ExceededException(long limitBytes) {
            super("the rows that it keeps need more than the " + limitBytes + " bytes that the full disk has for them");
        }
    }

    private final long limitBytes;
    private final Set<Long> retainedIds;
    private long committedBytes;
    private long deletedBytes;

    /** @param retainedIds the files that stay on the disk after they are replaced */
    SpaceBudget(long limitBytes, Set<Long> retainedIds) {
        this.limitBytes = limitBytes;
        this.retainedIds = retainedIds;
    }

    static SpaceBudget createUnlimited() {
        return new SpaceBudget(Long.MAX_VALUE, Set.of());
    }

    /** Call this as the output of a step grows to outputBytes. */
    void checkStep(long outputBytes) throws ExceededException {
        if (committedBytes - deletedBytes + outputBytes > limitBytes) {
            throw new ExceededException(limitBytes);
        }
    }

    /** @param currentFiles the engine's files after the step was committed */
    void recordStep(long outputBytes, List<LiveFile> inputs, FileSet currentFiles) {
        Set<Long> currentIds = LiveFile.collectIds(currentFiles.listAll());
        committedBytes += outputBytes;
        deletedBytes = inputs.stream()
                .map(LiveFile::file)
                .filter(file -> !currentIds.contains(file.getId()) && !retainedIds.contains(file.getId()))
                .mapToLong(SortedFile::getSizeBytes)
                .sum();
    }
}
