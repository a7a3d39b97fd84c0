package dev.tutti.storage.catalog;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.file.DamagedBlock;
import dev.tutti.storage.file.Discard;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.log.LogLayout;
import dev.tutti.storage.rows.KeySpan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable root of an engine. Replacing it is the only commit point of flushes, compactions, ingests and discards.
 *
 * @param discards those that may apply to a file, or to the output of a running compaction
 * @param discardSequence the sequence of the latest discard
 * @param damage found and not yet acknowledged
 * @param generation the number of edits so far
 */
public record Manifest(
        Layout layout,
        Checkpoint checkpoint,
        List<FileEntry> files,
        List<Discard> discards,
        long discardSequence,
        @Nullable DamageReport damage,
        long generation) {

    /**
     * What all shards of a node have in common. Only shardCount ever changes.
     *
     * @param isLogShared false in format version 1, where each shard has a log in its own directory
     * @param shardCount 0 in format version 1
     * @param isLogCreated whether the segment at logStartPosition has existed. It matters only until replay starts behind
     *     that position, and a crash may leave it set in some shards only.
     */
    public record Layout(
            int rangeCount,
            int logSegmentBytes,
            int logSectorBytes,
            int logSalt,
            boolean isLogShared,
            long logStartPosition,
            int shardCount,
            boolean isLogCreated) {
        /** Format version 1 lacks logSectorBytes. */
        public Layout {
            logSectorBytes = isLogShared ? logSectorBytes : FileSystem.MAX_SECTOR_BYTES;
        }

        public Layout withShardCount(int newShardCount) {
            return new Layout(
                    rangeCount,
                    logSegmentBytes,
                    logSectorBytes,
                    logSalt,
                    isLogShared,
                    logStartPosition,
                    newShardCount,
                    isLogCreated);
        }

        public Layout withLogCreated(boolean newIsLogCreated) {
            return new Layout(
                    rangeCount,
                    logSegmentBytes,
                    logSectorBytes,
                    logSalt,
                    isLogShared,
                    logStartPosition,
                    shardCount,
                    newIsLogCreated);
        }

        public LogLayout locateLog(Path directory) {
            return new LogLayout(directory, logSegmentBytes, logSectorBytes, logSalt, logStartPosition);
        }
    }

    /**
     * The files hold every write of the shard below logPosition and none above it; state is as of that position.
     *
     * @param version1Log replayed before the shared log, until the first flush after an upgrade
     */
    public record Checkpoint(
            long logPosition,
            SortedMap<String, byte[]> state,
            @Nullable Version1Log version1Log) {}

    /** The part of a shard's own log that no file holds. */
    public record Version1Log(Layout layout, long logPosition) {}

    /**
     * @param discardSequence the discards up to this one are already applied or do not concern the file
     * @param runId see {@link LiveFile#getRunId}; 0 if the file is a run by itself
     * @param liveSpans the parts that no compaction has replaced; null for the whole file
     * @param foreignRangeBits the ranges that belong to another engine, as {@link BitSet#toByteArray}; null for none
     * @param version1Id see {@link SortedFile#open}; 0 if it is id
     */
    public record FileEntry(
            long id,
            long sizeBytes,
            long discardSequence,
            List<DamagedBlock> damagedBlocks,
            long runId,
            @Nullable List<KeySpan> liveSpans,
            byte @Nullable [] foreignRangeBits,
            long version1Id) {
        /** The earliest manifests lack damagedBlocks. Their damaged blocks are found and reported again. */
        public FileEntry {
            damagedBlocks = Objects.requireNonNullElse(damagedBlocks, List.of());
        }

        /** Blocks. */
        public SortedFile open(FileStore store) throws IOException {
            return SortedFile.open(store, id, sizeBytes, getVersion1Id());
        }

        private long getVersion1Id() {
            return version1Id == 0 ? id : version1Id;
        }

        private BitSet getForeignRanges() {
            return foreignRangeBits == null ? new BitSet() : BitSet.valueOf(foreignRangeBits);
        }

        FileEntry withDiscardSequence(long sequence) {
            return new FileEntry(
                    id, sizeBytes, sequence, damagedBlocks, runId, liveSpans, foreignRangeBits, version1Id);
        }

        private FileEntry withRunId(long newRunId) {
            return new FileEntry(
                    id, sizeBytes, discardSequence, damagedBlocks, newRunId, liveSpans, foreignRangeBits, version1Id);
        }

        private FileEntry withDamagedBlocks(List<DamagedBlock> blocks) {
            return new FileEntry(
                    id, sizeBytes, discardSequence, blocks, runId, liveSpans, foreignRangeBits, version1Id);
        }

        /** The spans may exceed the file's extent. */
        public Stream<KeySpan> streamLiveSpans() {
            return liveSpans == null ? Stream.of(KeySpan.ALL) : liveSpans.stream();
        }

        private List<KeySpan> intersectSpans(KeySpan extent) {
            return streamLiveSpans()
                    .map(extent::intersect)
                    .filter(span -> !span.isEmpty())
                    .toList();
        }

        private FileEntry removeSpan(KeySpan removed) {
            return withLiveSpans(
                    streamLiveSpans().flatMap(span -> span.subtract(removed)).toList());
        }

        private FileEntry withLiveSpans(List<KeySpan> spans) {
            return new FileEntry(
                    id, sizeBytes, discardSequence, damagedBlocks, runId, spans, foreignRangeBits, version1Id);
        }
    }

    public static Manifest createEmpty(Layout layout, long logPosition) {
        var checkpoint = new Checkpoint(logPosition, new TreeMap<>(), null);
        return new Manifest(layout, checkpoint, List.of(), List.of(), 0, null, 0);
    }

    public Manifest withCheckpoint(Checkpoint newCheckpoint) {
        return new Manifest(layout, newCheckpoint, files, discards, discardSequence, damage, generation);
    }

    public Manifest withDamage(@Nullable DamageReport newDamage) {
        return new Manifest(layout, checkpoint, files, discards, discardSequence, newDamage, generation);
    }

    public Manifest withNextGeneration() {
        return new Manifest(layout, checkpoint, files, discards, discardSequence, damage, generation + 1);
    }

    /** Adds files that the discards after fileDiscardSequence apply to. */
    public Manifest addFiles(
            List<SortedFile> addedFiles, long fileDiscardSequence, ToLongFunction<SortedFile> getRunId) {
        return addEntries(addedFiles.stream()
                .map(file -> new FileEntry(
                        file.getId(),
                        file.getSizeBytes(),
                        fileDiscardSequence,
                        List.of(),
                        getRunId.applyAsLong(file),
                        null,
                        null,
                        0)));
    }

    /** Adds the visible parts of files that no present discard applies to. */
    public Manifest addLiveFiles(List<LiveFile> addedFiles) {
        return addEntries(addedFiles.stream().map(source -> {
            var foreignRanges = (BitSet) source.file().getRanges().clone();
            foreignRanges.andNot(source.getOwnedRanges());
            return new FileEntry(
                    source.file().getId(),
                    source.file().getSizeBytes(),
                    discardSequence,
                    List.of(),
                    source.getRunId(),
                    source.getSpans(),
                    foreignRanges.toByteArray(),
                    0);
        }));
    }

    private Manifest addEntries(Stream<FileEntry> entries) {
        return withFiles(Stream.concat(files.stream(), entries).toList());
    }

    /**
     * Adds what another engine holds in movedRanges, in which this one must hold nothing visible. The caller links each
     * file of source into this engine's directory, under the id that mapFileId returns for it.
     */
    public Manifest importFiles(Manifest source, BitSet movedRanges, LongUnaryOperator mapFileId) {
        var foreignRanges = new BitSet();
        foreignRanges.set(0, layout.rangeCount());
        foreignRanges.andNot(movedRanges);
        // The imported discards also apply to the present files, so they must not reach beyond movedRanges.
        Stream<Discard> importedDiscards = source.discards.stream().map(discard -> {
            BitSet ranges = BitSet.valueOf(discard.rangeBits());
            ranges.and(movedRanges);
            return new Discard(
                    discardSequence + discard.sequence(),
                    discard.tableIds(),
                    ranges.toByteArray(),
                    discard.maxHlcTime());
        });
        Stream<FileEntry> importedEntries = source.files.stream().map(entry -> {
            BitSet ranges = entry.getForeignRanges();
            ranges.or(foreignRanges);
            return new FileEntry(
                    mapFileId.applyAsLong(entry.id()),
                    entry.sizeBytes(),
                    discardSequence + entry.discardSequence(),
                    entry.damagedBlocks(),
                    entry.runId(),
                    entry.liveSpans(),
                    ranges.toByteArray(),
                    entry.getVersion1Id());
        });
        return new Manifest(
                        layout,
                        checkpoint,
                        files,
                        Stream.concat(discards.stream(), importedDiscards).toList(),
                        discardSequence + source.discardSequence,
                        damage,
                        generation)
                .addEntries(importedEntries);
    }

    /** Hides span in the files, whose content there a compaction has replaced. */
    public Manifest removeSpan(Collection<Long> fileIds, KeySpan span) {
        return withFiles(files.stream()
                .map(file -> fileIds.contains(file.id()) ? file.removeSpan(span) : file)
                .toList());
    }

    /** Limits each entry's spans to the extent of its file, so that a reader can skip the file without opening it. */
    public Manifest limitSpans(LongFunction<KeySpan> getExtentById) {
        return withFiles(files.stream()
                .map(file -> file.withLiveSpans(file.intersectSpans(getExtentById.apply(file.id()))))
                .toList());
    }

    /** Makes the file a run by itself, so that files which overlap it may join its former run. */
    public Manifest removeFromRun(long fileId) {
        return withFiles(files.stream()
                .map(file -> file.id() == fileId ? file.withRunId(0) : file)
                .toList());
    }

    public Manifest removeFiles(Collection<Long> fileIds) {
        return withFiles(
                files.stream().filter(file -> !fileIds.contains(file.id())).toList());
    }

    /** Adds a discard that applies to all current files. */
    public Manifest addDiscard(@Nullable List<Integer> tableIds, byte[] rangeBits, long maxHlcTime) {
        long sequence = discardSequence + 1;
        List<Discard> newDiscards = append(discards, new Discard(sequence, tableIds, rangeBits, maxHlcTime));
        return new Manifest(layout, checkpoint, files, newDiscards, sequence, damage, generation);
    }

    public Manifest addDamagedBlock(long fileId, DamagedBlock block) {
        return withFiles(files.stream()
                .map(file -> file.id() == fileId ? file.withDamagedBlocks(append(file.damagedBlocks(), block)) : file)
                .toList());
    }

    public Manifest removeDamagedBlocks(long fileId, List<DamagedBlock> blocks) {
        return withFiles(files.stream()
                .map(file -> file.id() == fileId
                        ? file.withDamagedBlocks(file.damagedBlocks().stream()
                                .filter(block ->
                                        blocks.stream().noneMatch(removed -> removed.offset() == block.offset()))
                                .toList())
                        : file)
                .toList());
    }

    /** See {@link DamagedBlock#isSalvaged}. */
    public Manifest salvagePartitions() {
        return withFiles(files.stream()
                .map(file -> file.damagedBlocks().stream().anyMatch(DamagedBlock::isSalvageable)
                        ? file.withDamagedBlocks(file.damagedBlocks().stream()
                                .map(DamagedBlock::salvagePartitions)
                                .toList())
                        : file)
                .toList());
    }

    public Manifest withLayout(Layout newLayout) {
        return new Manifest(newLayout, checkpoint, files, discards, discardSequence, damage, generation);
    }

    /** Returns the visible part of entry's file. */
    public LiveFile describeFile(FileEntry entry, SortedFile file) {
        var ownedRanges = (BitSet) file.getRanges().clone();
        ownedRanges.andNot(entry.getForeignRanges());
        return new LiveFile(
                file,
                entry.runId() == 0 ? entry.id() : entry.runId(),
                entry.intersectSpans(file.getExtent()),
                ownedRanges,
                listDiscardsAfter(entry.discardSequence()).stream()
                        .filter(discard -> discard.affects(file))
                        .toList(),
                entry.damagedBlocks());
    }

    /** Forgets the discards up to maxSequence that apply to no file. */
    Manifest pruneDiscards(long maxSequence) {
        long leastSequence =
                files.stream().mapToLong(FileEntry::discardSequence).reduce(maxSequence, Math::min);
        return new Manifest(
                layout, checkpoint, files, listDiscardsAfter(leastSequence), discardSequence, damage, generation);
    }

    private List<Discard> listDiscardsAfter(long fileDiscardSequence) {
        return discards.stream()
                .filter(discard -> discard.sequence() > fileDiscardSequence)
                .toList();
    }

    Manifest withFiles(List<FileEntry> newFiles) {
        return new Manifest(layout, checkpoint, newFiles, discards, discardSequence, damage, generation);
    }

    private static <T> List<T> append(List<T> list, T element) {
        var copy = new ArrayList<>(list);
        copy.add(element);
        return copy;
    }
}
