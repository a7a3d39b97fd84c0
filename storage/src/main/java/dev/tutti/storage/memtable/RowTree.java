package dev.tutti.storage.memtable;

import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.RowChunks;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B-tree whose leaves are non-empty row lists. A write copies one path, so a root is a snapshot of a
 * partition that any thread may read.
 *
 * @param firstLeaf the subtree's first row list
 * @param children null for a leaf
 */
record RowTree(byte[] firstLeaf, RowTree @Nullable [] children) {
    static RowTree ofLeaf(byte[] rows) {
        return new RowTree(rows, null);
    }

    /** Compares the subtree's first key with rowKey, using probe as scratch space. */
    int compareFirstKey(byte[] rowKey, RowCursor probe) {
        probe.reset(firstLeaf).next();
        return probe.compareKey(rowKey);
    }

    /** Returns the index of the last child that starts below rowKey (or at it, if isInclusive); 0 if none does. */
    static int findChild(RowTree[] children, byte[] rowKey, boolean isInclusive, RowCursor probe) {
        int low = 0;
        int high = children.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            int order = children[middle].compareFirstKey(rowKey, probe);
            if (order < 0 || (order == 0 && isInclusive)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    RowChunks openChunks() {
        return new LeafCursor(this);
    }

    private static final class LeafCursor implements RowChunks {
        private final RowTree root;
        private byte[] leaf;
        private boolean hasPreviousLeaf;
        private byte @Nullable [] nextLeaf;

        LeafCursor(RowTree root) {
            this.root = root;
            leaf = root.firstLeaf;
        }

        @Override
        public boolean seekChunk(byte[] rowKey, RowCursor target) {
            return descend(rowKey, true, target);
        }

        @Override
        public boolean nextChunk(RowCursor target) {
            return nextLeaf != null && descend(copyFirstKey(nextLeaf, target), true, target);
        }

        @Override
        public boolean previousChunk(RowCursor target) {
            return hasPreviousLeaf && descend(copyFirstKey(leaf, target), false, target);
        }

        private static byte[] copyFirstKey(byte[] rows, RowCursor probe) {
            probe.reset(rows).next();
            return probe.copyKey();
        }

        private boolean descend(byte[] rowKey, boolean isInclusive, RowCursor target) {
            nextLeaf = null;
            hasPreviousLeaf = false;
            RowTree node = root;
            for (RowTree[] children = node.children; children != null; children = node.children) {
                int index = findChild(children, rowKey, isInclusive, target);
                if (index + 1 < children.length) {
                    nextLeaf = children[index + 1].firstLeaf;
                }
                hasPreviousLeaf |= index > 0;
                node = children[index];
            }
            leaf = node.firstLeaf;
            target.reset(leaf);
            return true;
        }
    }
}
