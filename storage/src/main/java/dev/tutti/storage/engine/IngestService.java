package dev.tutti.storage.engine;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.storage.Ingest;
import dev.tutti.storage.ShippedFile;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.compaction.BaseSpans;
import dev.tutti.storage.compaction.Compactor;
import dev.tutti.storage.compaction.FileCutter;
import dev.tutti.storage.compaction.RunWriter;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.IncomingFile;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stages and commits {@link Ingest}s. Confined to the loop. */
final class IngestService {
    private record Incoming(ShippedFile description, IncomingFile file) {}

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final FileStore store;
    private final Consumer<BitSet> contentListener;
    private final StorageSettings settings;
    private final int rangeCount;
    private final Supplier<CompletableFuture<Void>> commitBarrier;
    private final Supplier<CompletableFuture<Void>> flusher;
    private final Runnable commitListener;
    private final List<StagedRun> openIngests = new ArrayList<>();

    /**
     * @param contentListener runs with the ranges whose content a commit changes, in the task that changes it
     * @param commitBarrier completes once a commit may proceed
     * @param flusher completes once all earlier writes are in files
     */
    IngestService(
            StorageTasks tasks,
            FileCatalog catalog,
            FileStore store,
            Consumer<BitSet> contentListener,
            StorageSettings settings,
            Supplier<CompletableFuture<Void>> commitBarrier,
            Supplier<CompletableFuture<Void>> flusher,
            Runnable commitListener) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.store = store;
        this.contentListener = contentListener;
        this.settings = settings;
        rangeCount = settings.rangeCount();
        this.commitBarrier = commitBarrier;
        this.flusher = flusher;
        this.commitListener = commitListener;
    }

    Ingest begin(BitSet ranges) {
        var ingest = new StagedRun(ranges.get(0, rangeCount));
        openIngests.add(ingest);
        return ingest;
    }

    /** Returns the ranges of the ingests that are neither visible nor aborted. */
    BitSet getStagedRanges() {
        var ranges = new BitSet();
        openIngests.forEach(ingest -> ranges.or(ingest.ranges));
        return ranges;
    }

    private final class StagedRun implements Ingest {
        private final BitSet ranges;
        private final long fileBytes =
                FileCutter.computeFileBytes(settings, catalog.getView().files().getSizeBytes());
        private final RunWriter writer = new RunWriter(store, rangeCount, fileBytes, FileOptions.forNewerRun(settings));
        private final List<Incoming> incomingFiles = new ArrayList<>();
        private final RowCursor row = new RowCursor();
        private final RowCursor previousRow = new RowCursor();
        private @Nullable PartitionKey lastKey;
        private byte @Nullable [] lastRowKey;
        private byte[] lastFirstCell = Bytes.EMPTY;
        private boolean isEnded;
        private @Nullable CompletableFuture<List<SortedFile>> preparation;

        /** Set while an append runs, so it stays set after one that failed. */
        private boolean isIncomplete;

        StagedRun(BitSet ranges) {
            this.ranges = ranges;
        }

        @Override
        public void append(PartitionKey key, byte[] rows, int offset, int length) throws IOException {
            if (isEnded || isIncomplete || preparation != null) {
                throw new IOException("the ingest has ended or failed");
            }
            isIncomplete = true;
            int order = lastKey == null ? 1 : key.compareTo(lastKey);
            if (order < 0 || !ranges.get(Tokens.getRange(key.token(), rangeCount))) {
                throw new MalformedDataException(key + " is out of order or outside the ingest's ranges");
            }
            lastKey = key;
            lastRowKey = order == 0 ? lastRowKey : null;
            boolean hasPreviousRow = false;
            for (row.reset(rows, offset, length); row.next(); hasPreviousRow = true) {
                boolean isAscending = isWellFormed()
                        && (hasPreviousRow
                                ? row.compareKey(previousRow) > 0
                                        || isLaterFragment(previousRow.copyKey(), previousRow.copyFirstCell())
                                : lastRowKey == null
                                        || row.compareKey(lastRowKey) > 0
                                        || isLaterFragment(lastRowKey, lastFirstCell));
                if (!isAscending) {
                    throw new MalformedDataException("a row of " + key + " is malformed or out of order");
                }
                writer.addRow(key, row);
                previousRow.reset(rows, row.rowOffset(), row.rowLength()).next();
            }
            lastRowKey = hasPreviousRow ? previousRow.copyKey() : lastRowKey;
            lastFirstCell = hasPreviousRow ? previousRow.copyFirstCell() : lastFirstCell;
            row.reset(Bytes.EMPTY);
            previousRow.reset(Bytes.EMPTY);
            isIncomplete = false;
        }

        @Override
        public void setBuffered(boolean isBuffered) {
            writer.setBuffered(isBuffered);
        }

        private boolean isLaterFragment(byte[] previousKey, byte[] previousFirstCell) {
            return previousFirstCell.length > 0 && row.comparePosition(previousKey, previousFirstCell) > 0;
        }

        private boolean isWellFormed() {
            return row.keyLength() > 0 && Byte.toUnsignedInt(row.keyKind()) <= RowKeys.REGULAR && row.bodyLength() > 0;
        }

        @Override
        public IncomingFile receiveFile(ShippedFile description) {
            var incoming = new Incoming(description, store.createIncomingFile());
            incomingFiles.add(incoming);
            return incoming.file();
        }

        @Override
        public CompletableFuture<Void> prepare() {
            return finishFiles().thenAccept(_ -> {});
        }

        private CompletableFuture<List<SortedFile>> finishFiles() {
            if (preparation == null) {
                preparation = commitBarrier.get().thenCompose(_ -> tasks.runPaced(JobKind.FLUSH, writer::finish));
            }
            return preparation;
        }

        @Override
        public CompletableFuture<Void> commit() {
            return commitReplacing(List.of(), Collections.emptySortedMap());
        }

        @Override
        public CompletableFuture<Void> commitReplacing(
                List<Integer> tableIds, SortedMap<Long, BitSet> rangesByMaxHlcTime) {
            if (isEnded
                    || isIncomplete
                    || incomingFiles.stream()
                            .anyMatch(incoming -> incoming.file().getFile() == null)) {
                abort();
                return CompletableFuture.failedFuture(new IOException("the ingest has ended or failed"));
            }
            isEnded = true;
            return finishFiles()
                    // A discard applies only to files.
                    .thenCompose(files -> rangesByMaxHlcTime.isEmpty()
                            ? CompletableFuture.completedFuture(files)
                            : flusher.get().thenApply(_ -> files))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            deleteFiles();
                        }
                    })
                    .thenCompose(files -> install(files, List.copyOf(tableIds), rangesByMaxHlcTime))
                    .whenComplete((_, _) -> openIngests.remove(this));
        }

        private CompletableFuture<Void> install(
                List<SortedFile> writtenFiles, List<Integer> tableIds, SortedMap<Long, BitSet> rangesByMaxHlcTime) {
            List<LiveFile> shippedFiles =
                    incomingFiles.stream().map(this::describeFile).toList();
            List<SortedFile> files = Stream.concat(
                            writtenFiles.stream(), shippedFiles.stream().map(LiveFile::file))
                    .toList();
            if (files.isEmpty() && rangesByMaxHlcTime.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            long runId = Compactor.drawRunId(tasks);
            UnaryOperator<Manifest> addDiscards = manifest -> {
                Manifest changed = manifest;
                for (Map.Entry<Long, BitSet> entry : rangesByMaxHlcTime.entrySet()) {
                    changed = changed.addDiscard(tableIds, entry.getValue().toByteArray(), entry.getKey());
                }
                return changed;
            };
            List<LiveFile> otherFiles = Stream.concat(catalog.previewFiles(addDiscards).stream(), shippedFiles.stream())
                    .toList();
            ToLongFunction<SortedFile> chooseRun =
                    file -> BaseSpans.fitsBase(file, otherFiles, fileBytes) ? LiveFile.BASE_RUN : runId;
            return catalog.edit(
                    files,
                    manifest -> {
                        Manifest changed = addDiscards.apply(manifest);
                        return changed.addLiveFiles(shippedFiles)
                                .addFiles(writtenFiles, changed.discardSequence(), chooseRun);
                    },
                    () -> {
                        var changedRanges = new BitSet();
                        files.forEach(file -> changedRanges.or(file.getRanges()));
                        changedRanges.and(ranges);
                        rangesByMaxHlcTime.values().forEach(changedRanges::or);
                        contentListener.accept(changedRanges);
                        openIngests.remove(this);
                        commitListener.run();
                    });
        }

        private LiveFile describeFile(Incoming incoming) {
            SortedFile file = Objects.requireNonNull(incoming.file().getFile(), "file is not verified");
            ShippedFile description = incoming.description();
            BitSet ownedRanges = BitSet.valueOf(description.rangeBits());
            ownedRanges.and(ranges);
            return new LiveFile(file, description.runId(), description.spans(), ownedRanges, List.of(), List.of());
        }

        @Override
        public void abort() {
            if (!isEnded) {
                isEnded = true;
                openIngests.remove(this);
                deleteFiles();
            }
        }

        private void deleteFiles() {
            tasks.runCleanup(writer::abort);
            incomingFiles.forEach(incoming -> tasks.runCleanup(incoming.file()::abort));
        }
    }
}
