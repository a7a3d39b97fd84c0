package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Live files, with their spans arranged in as few <i>layers</i> of disjoint spans as possible. A read or a scan then costs
 * as much as there are layers, however many files there are. Immutable.
 */
public final class FileSet {
    /** One of the spans of source. */
    record Piece(LiveFile source, KeySpan span) {}

    private final List<LiveFile> files;
    private final List<List<Piece>> layers = new ArrayList<>();
    private final long sizeBytes;

    public FileSet(List<LiveFile> files) {
        this.files = files;
        sizeBytes =
                files.stream().mapToLong(source -> source.file().getSizeBytes()).sum();
        var pieces = new ArrayList<Piece>();
        files.forEach(source -> source.getSpans().forEach(span -> pieces.add(new Piece(source, span))));
        pieces.sort(Comparator.comparing(piece -> piece.span().start()));
        pieces.forEach(this::addPiece);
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
        return layers.size();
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
            List<Piece> layer = layers.get(layerIndex);
            int index = findFirstEndingAfter(layer, key.tableId(), key.token());
            if (index < layer.size() && layer.get(index).span().contains(key.tableId(), key.token())) {
                LiveFile source = layer.get(index).source();
                if (source.getRanges().get(source.file().getRange(key.token()))) {
                    selected.add(source);
                }
            }
        }
        return selected;
    }

    /** Returns the files that have a span that overlaps span. */
    public List<LiveFile> select(KeySpan span) {
        var selected = new ArrayList<LiveFile>();
        for (List<Piece> layer : layers) {
            int index = findFirstEndingAfter(
                    layer, span.start().tableId(), span.start().token());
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
        return layers.stream()
                .map(layer -> new LayerScan(layer, selection, new BlockReader(null, memory), false))
                .toList();
    }

    /** Returns a short scan of one layer, which is valid until opener is used again. */
    public LayerScan openShortScan(int layerIndex, KeySelection selection, FilePartition.Opener opener) {
        return new LayerScan(layers.get(layerIndex), selection, opener.getReader(), true);
    }

    static int findFirstEndingAfter(List<Piece> layer, int tableId, long token) {
        int low = 0;
        int high = layer.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (layer.get(middle).span().end().compareTo(tableId, token) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
