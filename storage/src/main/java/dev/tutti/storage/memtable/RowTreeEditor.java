package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.RowSplice;
import dev.tutti.storage.rows.SingleChunk;
import dev.tutti.storage.rows.SliceIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges rows into a {@link RowTree} by copying the paths they touch. Not thread-safe. */
final class RowTreeEditor {
    private static final int MAX_CHILD_COUNT = 32;
    private static final int NODE_OVERHEAD_BYTES = 72;

    private final RowMerger merger = new RowMerger();
    private final RowSplice splice = new RowSplice();
    private final RowCursor row = new RowCursor();
    private final RowCursor probe = new RowCursor();
    private final AtomCursor atom = new AtomCursor();
    private final AtomCursor limitAtom = new AtomCursor();
    private final RowListWriter piece = new RowListWriter();
    private final RowFragments boundaries;
    private final RowFragments leafBoundaries;
    private final MergedRows splitter;
    private final int maxLeafBytes;

    /** Whether the tree that is being edited has fragments. */
    private boolean hasFragments;

    private long grownBytes;
    private int maxTreeBytes;

    /** @param maxLeafBytes a longer leaf is split unless it has one row */
    RowTreeEditor(int maxLeafBytes, int minFragmentBytes) {
        boundaries = new RowFragments(minFragmentBytes);
        // A write copies its leaf, so a row that is split at all is split finely.
        int leafFragmentBytes = Math.min(maxLeafBytes, minFragmentBytes);
        leafBoundaries = new RowFragments(leafFragmentBytes);
        splitter = new MergedRows(leafFragmentBytes);
        this.maxLeafBytes = maxLeafBytes;
    }

    /** Returns the heap by which all edited trees have grown. */
    long getGrownBytes() {
        return grownBytes;
    }

    /** Returns the greatest size that an edited tree has had. */
    int getMaxTreeBytes() {
        return maxTreeBytes;
    }

    boolean fitsLeaf(int rowsLength) {
        return rowsLength <= maxLeafBytes;
    }

    /** Returns a copy of array, in which the row list from listStart on is merged with rows[start, end). */
    byte[] mergeRows(byte[] array, int listStart, byte[] rows, int start, int end) {
        int growth = splice.prepare(array, listStart, array.length, rows, start, end);
        grownBytes += growth;
        return splice.applyToCopy(array, array.length + growth);
    }

    RowTree createTree(byte[] rows) {
        hasFragments = false;
        var leaves = new ArrayList<RowTree>();
        long previousGrownBytes = grownBytes;
        splitLeaf(rows, leaves);
        return recordSize(createRoot(leaves), rows.length + grownBytes - previousGrownBytes);
    }

    RowTree mergeTree(RowTree root, byte[] rows) {
        long previousGrownBytes = grownBytes;
        RowTree merged = mergeIntoRoot(root, rows);
        return recordSize(merged, root.sizeBytes() + grownBytes - previousGrownBytes);
    }

    private RowTree recordSize(RowTree root, long sizeBytes) {
        RowTree result = root.withSizeBytes(sizeBytes);
        maxTreeBytes = Math.max(maxTreeBytes, result.sizeBytes());
        return result;
    }

    private RowTree mergeIntoRoot(RowTree root, byte[] rows) {
        hasFragments = root.hasFragments();
        if (hasFragments) {
            return mergeByCell(root, rows);
        }
        var nodes = new ArrayList<RowTree>(2);
        mergeNode(root, rows, 0, rows.length, nodes);
        return createRoot(nodes);
    }

    /** Merges each run of atoms into the leaf that holds its cells, so the work does not depend on a row's size. */
    private RowTree mergeByCell(RowTree root, byte[] rows) {
        RowTree tree = root;
        for (row.reset(rows); row.next(); ) {
            byte[] key = row.copyKey();
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; ) {
                var nodes = new ArrayList<RowTree>(2);
                hasAtom = mergeRun(tree, key, atom.copyCell(), null, nodes);
                tree = createRoot(nodes);
            }
        }
        return tree;
    }

    /**
     * Merges the current atom, which is at cell, and the following ones that belong to its leaf.
     *
     * @param nextNode the subtree that follows node, if any
     * @return whether atom is on a further atom
     */
    private boolean mergeRun(
            RowTree node, byte[] key, byte[] cell, @Nullable RowTree nextNode, List<RowTree> replacements) {
        RowTree[] children = node.children();
        if (children == null) {
            boolean hasAtom = writeRun(key, nextNode);
            splitLeaf(
                    mergeRows(
                            node.firstLeaf(),
                            0,
                            piece.output().array(),
                            0,
                            piece.output().length()),
                    replacements);
            return hasAtom;
        }
        int index = RowTree.findChild(children, key, cell, true, probe);
        var nodes = new ArrayList<RowTree>(2);
        boolean hasAtom = mergeRun(
                children[index], key, cell, index + 1 < children.length ? children[index + 1] : nextNode, nodes);
        groupChildren(replaceChild(children, index, nodes), replacements);
        return hasAtom;
    }

    /** Writes the atoms from the current one up to the start of nextNode to piece, and returns whether any remain. */
    private boolean writeRun(byte[] key, @Nullable RowTree nextNode) {
        piece.output().clear();
        piece.beginRow(key);
        boolean isContinued =
                nextNode != null && probe.reset(nextNode.firstLeaf()).next() && probe.compareKey(key) == 0;
        if (isContinued) {
            piece.markFragment();
            limitAtom.reset(probe).next();
        }
        boolean hasAtom;
        do {
            piece.copyAtom(atom);
            hasAtom = atom.next();
        } while (hasAtom && (!isContinued || atom.compareCell(limitAtom) < 0));
        piece.endRow();
        return hasAtom;
    }

    /** Appends to replacements the nodes, of the same height, that replace node. */
    private void mergeNode(RowTree node, byte[] rows, int start, int end, List<RowTree> replacements) {
        RowTree[] children = node.children();
        if (children == null && end - start == rows.length && replacesLargeRow(rows, node.firstLeaf())) {
            grownBytes += rows.length - node.firstLeaf().length;
            splitLeaf(rows, replacements);
            return;
        }
        if (children == null) {
            splitLeaf(mergeRows(node.firstLeaf(), 0, rows, start, end), replacements);
            return;
        }
        RowTree[] newChildren = children;
        var nodes = new ArrayList<RowTree>(2);
        for (int offset = start; offset < end; ) {
            row.reset(rows, offset, end - offset).next();
            int index = RowTree.findChild(children, row.copyKey(), Bytes.EMPTY, true, probe);
            int childEnd = index + 1 == children.length ? end : findFirstRowOf(children[index + 1], end);
            nodes.clear();
            mergeNode(children[index], rows, offset, childEnd, nodes);
            newChildren = replaceChild(newChildren, index + newChildren.length - children.length, nodes);
            offset = childEnd;
        }
        groupChildren(newChildren, replacements);
    }

    /** Returns a copy of children with nodes in place of the one at index. */
    private static RowTree[] replaceChild(RowTree[] children, int index, List<RowTree> nodes) {
        RowTree[] copy = Arrays.copyOf(children, children.length + nodes.size() - 1);
        if (nodes.size() > 1) {
            System.arraycopy(children, index + 1, copy, index + nodes.size(), children.length - index - 1);
        }
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            copy[index + nodeIndex] = nodes.get(nodeIndex);
        }
        return copy;
    }

    /** Returns whether both row lists are one row with the same key, and update is large and is their merge. */
    private boolean replacesLargeRow(byte[] update, byte[] leaf) {
        return update.length >= RowMerger.MIN_LARGE_ROW_BYTES
                && row.reset(update).next()
                && row.rowLength() == update.length
                && probe.reset(leaf).next()
                && probe.rowLength() == leaf.length
                && row.compareKey(probe) == 0
                && merger.supersedes(row, probe);
    }

    /** Returns the offset of the first row after the current one that is not below sibling, or end. */
    private int findFirstRowOf(RowTree sibling, int end) {
        while (row.next()) {
            probe.reset(sibling.firstLeaf()).next();
            if (row.compareKey(probe) >= 0) {
                return row.rowOffset();
            }
        }
        return end;
    }

    private void splitLeaf(byte[] rows, List<RowTree> leaves) {
        int start = 0;
        if (!fitsLeaf(rows.length)) {
            for (probe.reset(rows); probe.next(); ) {
                boolean isSplittable = (probe.isFragment() ? leafBoundaries : boundaries).isSplittable(probe);
                if (probe.rowOffset() - start >= (isSplittable ? 1 : maxLeafBytes / 2)) {
                    addLeaf(rows, start, probe.rowOffset(), leaves);
                    start = probe.rowOffset();
                }
                if (isSplittable) {
                    splitRow(rows, start, probe.copyKey(), leaves);
                    start += probe.rowLength();
                }
            }
        }
        if (start < rows.length) {
            leaves.add(RowTree.ofLeaf(start == 0 ? rows : Arrays.copyOfRange(rows, start, rows.length)));
        }
    }

    /** Adds a leaf for each fragment of the row that has key and starts at offset. */
    private void splitRow(byte[] rows, int offset, byte[] key, List<RowTree> leaves) {
        hasFragments = true;
        splitter.begin(false);
        splitter.addSource(new SliceIterator(new SingleChunk(rows, offset), RowSlice.ofRow(key), false));
        while (splitter.nextRow()) {
            RowCursor fragment = splitter.getRow();
            addLeaf(fragment.array(), fragment.rowOffset(), fragment.rowOffset() + fragment.rowLength(), leaves);
            grownBytes += key.length;
        }
    }

    private void addLeaf(byte[] rows, int start, int end, List<RowTree> leaves) {
        leaves.add(RowTree.ofLeaf(Arrays.copyOfRange(rows, start, end)));
        grownBytes += NODE_OVERHEAD_BYTES;
    }

    /** Takes ownership of children. */
    private static void groupChildren(RowTree[] children, List<RowTree> parents) {
        if (children.length <= MAX_CHILD_COUNT) {
            parents.add(RowTree.ofChildren(children));
            return;
        }
        int groupSize = Math.ceilDiv(children.length, Math.ceilDiv(children.length, MAX_CHILD_COUNT));
        for (int start = 0; start < children.length; start += groupSize) {
            groupChildren(Arrays.copyOfRange(children, start, Math.min(children.length, start + groupSize)), parents);
        }
    }

    private RowTree createRoot(List<RowTree> nodes) {
        if (nodes.size() == 1) {
            RowTree root = nodes.getFirst();
            return hasFragments ? root.markFragments() : root;
        }
        var parents = new ArrayList<RowTree>();
        groupChildren(nodes.toArray(RowTree[]::new), parents);
        return createRoot(parents);
    }
}
