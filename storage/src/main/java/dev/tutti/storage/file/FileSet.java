package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Live files, with their spans arranged in as few <i>layers</i> of disjoint spans as possible. A read or a scan then costs
 * as much as there are layers, however many files there are. Immutable.
 */
public final class FileSet {
    /** One of the spans of source. */
    record Piece(LiveFile source, KeySpan span) {}

    /** Disjoint pieces in order. A search reads their bounds from arrays, since each object would miss the processor's cache. */
    static final class Layer {
        private final List<Piece> pieces;
        private final LiveFile[] sources;

        /** Per piece, a table id and a token. */
        private final long[] starts;

        private final long[] ends;

        private Layer(List<Piece> pieces) {
            this.pieces = pieces;
            sources = new LiveFile[pieces.size()];
            starts = new long[2 * pieces.size()];
            ends = new long[2 * pieces.size()];
            for (int index = 0; index < sources.length; index++) {
                Piece piece = pieces.get(index);
                sources[index] = piece.source();
                putBound(starts, index, piece.span().start());
                putBound(ends, index, piece.span().end());
            }
        }

        private static void putBound(long[] bounds, int index, KeyPosition position) {
            bounds[2 * index] = position.tableId();
            bounds[2 * index + 1] = position.token();
        }

        private static boolean isAtOrBelow(long[] bounds, int index, int tableId, long token) {
            return bounds[2 * index] == tableId ? bounds[2 * index + 1] <= token : bounds[2 * index] < tableId;
        }

        List<Piece> getPieces() {
            return pieces;
        }

        int findFirstEndingAfter(int tableId, long token) {
            int low = 0;
            int high = sources.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (isAtOrBelow(ends, middle, tableId, token)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    private final List<LiveFile> files;
    private final Layer[] layers;
    private final long sizeBytes;

    public FileSet(List<LiveFile> files) {
        this.files = files;
        sizeBytes =
                files.stream().mapToLong(source -> source.file().getSizeBytes()).sum();
        var pieces = new ArrayList<Piece>();
        files.forEach(source -> source.getSpans().forEach(span -> pieces.add(new Piece(source, span))));
        pieces.sort(Comparator.comparing(piece -> piece.span().start()));
        var piecesByLayer = new ArrayList<List<Piece>>();
        pieces.forEach(piece -> addPiece(piece, piecesByLayer));
        layers = piecesByLayer.stream().map(Layer::new).toArray(Layer[]::new);
    }

    private static void addPiece(Piece piece, List<List<Piece>> layers) {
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
        return layers.length;
    }

    public long getMaxBlockBytes() {
        return files.stream()
                .mapToLong(source -> source.file().getMaxBlockBytes())
                .max()
                .orElse(0);
    }

    /** Estimates the memory of a merge: a stored and a decompressed block per layer, and three entries for its output. */
    public long estimateMergeBytes(int minFragmentBytes, long maxEntryBytes) {
        long blockBytes = Arrays.stream(layers)
                .mapToLong(layer -> layer.pieces.stream()
                        .mapToLong(piece -> piece.source().file().getMaxBlockBytes())
                        .max()
                        .orElse(0))
                .sum();
        return MergeMemory.estimateBytes(minFragmentBytes, blockBytes, maxEntryBytes);
    }

    /** Returns the files that may hold the partition. */
    public List<LiveFile> select(PartitionKey key) {
        var selected = new ArrayList<LiveFile>(layers.length);
        for (int layerIndex = 0; layerIndex < layers.length; layerIndex++) {
            LiveFile source = findSource(layerIndex, key);
            if (source != null) {
                selected.add(source);
            }
        }
        return selected;
    }

    /** Returns the file of one layer that may hold the partition. */
    @Nullable
    LiveFile findSource(int layerIndex, PartitionKey key) {
        Layer layer = layers[layerIndex];
        int index = layer.findFirstEndingAfter(key.tableId(), key.token());
        if (index == layer.sources.length || !Layer.isAtOrBelow(layer.starts, index, key.tableId(), key.token())) {
            return null;
        }
        LiveFile source = layer.sources[index];
        return source.getRanges().get(source.file().getRange(key.token())) ? source : null;
    }

    /** Returns the files that have a span that overlaps span. */
    public List<LiveFile> select(KeySpan span) {
        var selected = new ArrayList<LiveFile>();
        for (Layer layer : layers) {
            int index = layer.findFirstEndingAfter(
                    span.start().tableId(), span.start().token());
            for (;
                    index < layer.sources.length
                            && layer.pieces.get(index).span().overlaps(span);
                    index++) {
                LiveFile source = layer.sources[index];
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
        var memory = new MergeMemory(minFragmentBytes, layers.length);
        return Arrays.stream(layers)
                .map(layer -> new LayerScan(layer, selection, new BlockReader(null, memory), false))
                .toList();
    }

    /** Returns a short scan of one layer, which is valid until opener is used again. */
    public LayerScan openShortScan(int layerIndex, KeySelection selection, FilePartition.Opener opener) {
        return new LayerScan(layers[layerIndex], selection, opener.getReader(), true);
    }
}
