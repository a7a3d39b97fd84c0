package dev.tutti.storage.compaction;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies rows into new files, in slices, for a flush or a compaction. */
public final class RewriteJob {
    /** About 2 ms of work. */
    private static final int SLICE_BYTES = 512 << 10;

    private final MergedPartitions input;
    private final RowSink sink;
    private final List<RunWriter> writers;
    private final Function<PartitionKey, @Nullable KeyPosition> findEnd;
    private final List<SortedFile> outputs = new ArrayList<>();
    private @Nullable PartitionKey key;
    private @Nullable KeyPosition end;

    /** @param writers those to which sink passes rows */
    public RewriteJob(MergedPartitions input, RowSink sink, List<RunWriter> writers) {
        this(input, sink, writers, _ -> null);
    }

    /** @param findEnd sees each partition before its rows, and returns a position to end the job before it */
    RewriteJob(
            MergedPartitions input,
            RowSink sink,
            List<RunWriter> writers,
            Function<PartitionKey, @Nullable KeyPosition> findEnd) {
        this.findEnd = findEnd;
        this.input = input;
        this.sink = sink;
        this.writers = writers;
    }

    /**
     * Completes with the durable files, which are not in the manifest yet. Deletes them if it fails.
     *
     * @param kind returns how the scheduler treats the next slice
     */
    public CompletableFuture<List<SortedFile>> run(StorageTasks tasks, Supplier<JobKind> kind) {
        return Futures.repeatWhile(tasks.getLoop(), () -> tasks.runPaced(kind.get(), this::runSlice))
                .whenComplete((_, failure) -> {
                    if (failure != null) {

                        writers.forEach(writer -> tasks.runCleanup(writer::abort));
                    }
                })
                .thenApply(_ -> outputs);
    }

    /** Returns where the finished job ended, or null if it copied all of its input. */
    @Nullable
    KeyPosition getEnd() {
        return end;
    }

    /** Returns whether rows remain. */
    private boolean runSlice() throws IOException {
        int copiedBytes = 0;
        while (copiedBytes < SLICE_BYTES) {
            if (key != null && input.nextRowIncludingShadowed()) {
                RowCursor row = input.getRow();
                if (!input.isRowShadowed()) {
                    sink.addRow(key, row);
                }
                copiedBytes += row.rowLength();
            } else {
                key = input.nextPartition();
                end = key == null ? null : findEnd.apply(key);
                if (key == null || end != null) {
                    finishWriters();
                    return false;
                }
            }
        }
        return true;
    }

    private void finishWriters() throws IOException {
        for (RunWriter writer : writers) {
            outputs.addAll(writer.finish());
        }
    }
}
