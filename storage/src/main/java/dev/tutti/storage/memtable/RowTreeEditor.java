package dev.tutti.storage.memtable;

import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowMerger;
import dev.tutti.storage.rows.RowSplice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges rows into a {@link RowTree} by copying the paths they touch. Not thread-safe. */
final class RowTreeEditor {
    private static final int MAX_CHILD_COUNT = 32;
    private static final int NODE_OVERHEAD_BYTES = 56;

    private final RowMerger merger = new RowMerger();
    private final RowSplice splice = new RowSplice();
    private final RowCursor row = new RowCursor();
    private final RowCursor probe = new RowCursor();
    private final int maxLeafBytes;
    private long grownBytes;

    /** @param maxLeafBytes a longer leaf is split unless it has one row */
    RowTreeEditor(int maxLeafBytes) {
        this.maxLeafBytes = maxLeafBytes;
    }

    /** Returns the heap by which all edited trees have grown. */
    long getGrownBytes() {
        return grownBytes;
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
        var leaves = new ArrayList<RowTree>();
        splitLeaf(rows, leaves);
        return createRoot(leaves);
    }

    RowTree mergeTree(RowTree root, byte[] rows) {
        var nodes = new ArrayList<RowTree>(2);
        mergeNode(root, rows, 0, rows.length, nodes);
        return createRoot(nodes);
    }

    /** Appends to replacements the nodes, of the same height, that replace node. */
    private void mergeNode(RowTree node, byte[] rows, int start, int end, List<RowTree> replacements) {
        RowTree[] children = node.children();
        if (children == null && end - start == rows.length && replacesLargeRow(rows, node.firstLeaf())) {
            grownBytes += rows.length - node.firstLeaf().length;
            replacements.add(RowTree.ofLeaf(rows));
            return;
        }
        if (children == null) {
            splitLeaf(mergeRows(node.firstLeaf(), 0, rows, start, end), replacements);
            return;
        }
        List<RowTree> oldChildren = Arrays.asList(children);
        var newChildren = new ArrayList<RowTree>(children.length + 1);
        int copiedCount = 0;
        for (int offset = start; offset < end; ) {
            row.reset(rows, offset, end - offset).next();
            int index = RowTree.findChild(children, row.copyKey(), true, probe);
            int childEnd = index + 1 == children.length ? end : findFirstRowOf(children[index + 1], end);
            newChildren.addAll(oldChildren.subList(copiedCount, index));
            mergeNode(children[index], rows, offset, childEnd, newChildren);
            copiedCount = index + 1;
            offset = childEnd;
        }
        newChildren.addAll(oldChildren.subList(copiedCount, children.length));
        groupChildren(newChildren, replacements);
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
                if (probe.rowOffset() - start >= maxLeafBytes / 2) {
                    leaves.add(RowTree.ofLeaf(Arrays.copyOfRange(rows, start, probe.rowOffset())));
                    grownBytes += NODE_OVERHEAD_BYTES;
                    start = probe.rowOffset();
                }
            }
        }
        leaves.add(RowTree.ofLeaf(start == 0 ? rows : Arrays.copyOfRange(rows, start, rows.length)));
    }

    private static void groupChildren(List<RowTree> children, List<RowTree> parents) {
        int groupSize = Math.ceilDiv(children.size(), Math.ceilDiv(children.size(), MAX_CHILD_COUNT));
        for (int start = 0; start < children.size(); start += groupSize) {
            List<RowTree> group = children.subList(start, Math.min(children.size(), start + groupSize));
            parents.add(new RowTree(group.getFirst().firstLeaf(), group.toArray(new RowTree[0])));
        }
    }

    private static RowTree createRoot(List<RowTree> nodes) {
        if (nodes.size() == 1) {
            return nodes.getFirst();
        }
        var parents = new ArrayList<RowTree>();
        groupChildren(nodes, parents);
        return createRoot(parents);
    }
}
