package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Live files, with their spans arranged in as few <i>layers</i> of disjoint spans as possible. A read or a scan then costs
 * as much as there are layers, however many files there are. Immutable.
 */
public final class FileSet {
    /** One of the spans of source. */
    record Piece(LiveFile source, KeySpan span) {}

    static final int NO_PIECE = -1;

    /** A table id and a token for the start, and both for the end. */
    private static final int WORDS_PER_PIECE = 4;

    private static final int END = 2;

    private final List<LiveFile> files;
    private final List<List<Piece>> layers = new ArrayList<>();

    /** The number of each layer's first piece, and then the number of all pieces. */
    private final int[] layerStarts;

    // By piece. Searches read only these arrays, since each object would miss the processor's cache.
    private final long[] bounds;
    private final LiveFile[] sources;
    private final SegmentTable[] segmentTables;

    private final long sizeBytes;

    public FileSet(List<LiveFile> files) {
        this.files = files;
        sizeBytes =
                files.stream().mapToLong(source -> source.file().getSizeBytes()).sum();
        var pieces = new ArrayList<Piece>();
        files.forEach(source -> source.getSpans().forEach(span -> pieces.add(new Piece(source, span))));
        pieces.sort(Comparator.comparing(piece -> piece.span().start()));
        pieces.forEach(this::addPiece);
        layerStarts = new int[layers.size() + 1];
        bounds = new long[WORDS_PER_PIECE * pieces.size()];
        sources = new LiveFile[pieces.size()];
        segmentTables = new SegmentTable[pieces.size()];
        int pieceIndex = 0;
        for (int layerIndex = 0; layerIndex < layers.size(); layerIndex++) {
            for (Piece piece : layers.get(layerIndex)) {
                putBound(WORDS_PER_PIECE * pieceIndex, piece.span().start());
                putBound(WORDS_PER_PIECE * pieceIndex + END, piece.span().end());
                sources[pieceIndex] = piece.source();
                segmentTables[pieceIndex++] = piece.source().file().getSegments();
            }
            layerStarts[layerIndex + 1] = pieceIndex;
        }
    }

    private void putBound(int offset, KeyPosition position) {
        bounds[offset] = position.tableId();
        bounds[offset + 1] = position.token();
    }

    private void addPiece(Piece piece) {
        for (List<Piece> layer : layers) {
            if (!layer.getLast().span().overlaps(piece.span())) {
                layer.add(piece);
                return;
            }
        }
        layers.add(new ArrayList<>(List.of(piece)));
    }

    public List<LiveFile> listAll() {
        return files;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the greatest number of files whose spans hold one key. */
    public int getLayerCount() {
        return layerStarts.length - 1;
    }

    public long getMaxBlockBytes() {
        return files.stream()
                .mapToLong(source -> source.file().getMaxBlockBytes())
                .max()
                .orElse(0);
    }

    /** Estimates the memory of a merge: a stored and a decompressed block per layer, and three entries for its output. */
    public long estimateMergeBytes(int minFragmentBytes, long maxEntryBytes) {
        long blockBytes = layers.stream()
                .mapToLong(layer -> layer.stream()
                        .mapToLong(piece -> piece.source().file().getMaxBlockBytes())
                        .max()
                        .orElse(0))
                .sum();
        return MergeMemory.estimateBytes(minFragmentBytes, blockBytes, maxEntryBytes);
    }

    /** Returns the files that may hold the partition. */
    public List<LiveFile> select(PartitionKey key) {
        var selected = new ArrayList<LiveFile>(layers.size());
        for (int layerIndex = 0; layerIndex < layers.size(); layerIndex++) {
            int piece = findPiece(layerIndex, key);
            if (piece != NO_PIECE && sources[piece].hasRangeOf(key)) {
                selected.add(sources[piece]);
            }
        }
        return selected;
    }

    /** Returns the number of the layer's piece whose span has the partition, or {@link #NO_PIECE}. */
    int findPiece(int layerIndex, PartitionKey key) {
        int piece = layerStarts[layerIndex] + findFirstEndingAfter(layerIndex, key.tableId(), key.token());
        return piece < layerStarts[layerIndex + 1] && isAtOrBelow(WORDS_PER_PIECE * piece, key.tableId(), key.token())
                ? piece
                : NO_PIECE;
    }

    LiveFile getSource(int piece) {
        return sources[piece];
    }

    SegmentTable getSegments(int piece) {
        return segmentTables[piece];
    }

    /** Returns the files that have a span that overlaps span. */
    public List<LiveFile> select(KeySpan span) {
        var selected = new ArrayList<LiveFile>();
        for (int layerIndex = 0; layerIndex < layers.size(); layerIndex++) {
            List<Piece> layer = layers.get(layerIndex);
            int index = findFirstEndingAfter(
                    layerIndex, span.start().tableId(), span.start().token());
            for (; index < layer.size() && layer.get(index).span().overlaps(span); index++) {
                LiveFile source = layer.get(index).source();
                if (source.getSpans().size() == 1 || !selected.contains(source)) {
                    selected.add(source);
                }
            }
        }
        return selected;
    }

    /** Returns the files that the scans of selection may read. */
    public List<LiveFile> select(KeySelection selection) {
        return files.stream()
                .filter(source -> source.getSpans().stream().anyMatch(span -> source.overlaps(selection, span)))
                .toList();
    }

    /** Returns scans that may block, and that together return every selected partition. Does no I/O. */
    public List<LayerScan> openScans(KeySelection selection, int minFragmentBytes) {
        var memory = new MergeMemory(minFragmentBytes, layers.size());
        return IntStream.range(0, layers.size())
                .mapToObj(
                        layerIndex -> new LayerScan(this, layerIndex, selection, new BlockReader(null, memory), false))
                .toList();
    }

    /** Returns a short scan of one layer, which is valid until opener is used again. */
    public LayerScan openShortScan(int layerIndex, KeySelection selection, FilePartition.Opener opener) {
        return new LayerScan(this, layerIndex, selection, opener.getReader(), true);
    }

    List<Piece> getPieces(int layerIndex) {
        return layers.get(layerIndex);
    }

    /** Returns an index in {@link #getPieces}, or their count. */
    int findFirstEndingAfter(int layerIndex, int tableId, long token) {
        int low = layerStarts[layerIndex];
        int high = layerStarts[layerIndex + 1];
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isAtOrBelow(WORDS_PER_PIECE * middle + END, tableId, token)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - layerStarts[layerIndex];
    }

    private boolean isAtOrBelow(int boundOffset, int tableId, long token) {
        return bounds[boundOffset] == tableId ? bounds[boundOffset + 1] <= token : bounds[boundOffset] < tableId;
    }
}
