package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.RowChunks;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B-tree whose leaves are non-empty row lists. A write copies one path, so a root is a snapshot of a
 * partition that any thread may read.
 *
 * @param firstLeaf the subtree's first row list
 * @param startHigh and startLow are the first 16 bytes of its first key, padded with zeros, so that a search need not
 *     load it
 * @param children null for a leaf
 * @param hasFragments in a root, whether any row is split. A leaf holds at most one fragment of a row.
 * @param sizeBytes in a root, the estimated heap use of the tree
 */
record RowTree(
        byte[] firstLeaf,
        long startHigh,
        long startLow,
        RowTree @Nullable [] children,
        boolean hasFragments,
        int sizeBytes) {
    static RowTree ofLeaf(byte[] rows) {
        var row = new RowCursor().reset(rows);
        row.next();
        int keyEnd = row.keyOffset() + row.keyLength();
        return new RowTree(
                rows,
                Bytes.getPaddedLong(rows, row.keyOffset(), keyEnd),
                Bytes.getPaddedLong(rows, row.keyOffset() + Long.BYTES, keyEnd),
                null,
                false,
                rows.length);
    }

    /** Takes ownership of children. */
    static RowTree ofChildren(RowTree[] children) {
        RowTree first = children[0];
        return new RowTree(first.firstLeaf, first.startHigh, first.startLow, children, false, 0);
    }

    RowTree markFragments() {
        return new RowTree(firstLeaf, startHigh, startLow, children, true, sizeBytes);
    }

    /** A leaf has its size already, so it is not copied. */
    RowTree withSizeBytes(long byteCount) {
        return children == null
                ? this
                : new RowTree(
                        firstLeaf,
                        startHigh,
                        startLow,
                        children,
                        hasFragments,
                        Math.clamp(byteCount, 0, Integer.MAX_VALUE));
    }

    /** Compares the subtree's start as {@link RowCursor#comparePosition} does, using probe as scratch space. */
    private int compareStart(byte[] rowKey, byte[] cell, RowCursor probe) {
        probe.reset(firstLeaf).next();
        return probe.comparePosition(rowKey, cell);
    }

    /** Returns the index of the last child that starts below the position (or at it, if isInclusive), or else 0. */
    static int findChild(RowTree[] children, byte[] rowKey, byte[] cell, boolean isInclusive, RowCursor probe) {
        long keyHigh = Bytes.getPaddedLong(rowKey, 0, rowKey.length);
        long keyLow = Bytes.getPaddedLong(rowKey, Long.BYTES, rowKey.length);
        int low = 0;
        int high = children.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            RowTree child = children[middle];
            int order = child.startHigh != keyHigh
                    ? Long.compareUnsigned(child.startHigh, keyHigh)
                    : Long.compareUnsigned(child.startLow, keyLow);
            if (order == 0) {
                order = child.compareStart(rowKey, cell, probe);
            }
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
        private static final RowTree[] NO_SIBLINGS = {};

        private final RowTree root;
        private byte[] leaf;

        /** Whether a leaf precedes the siblings, and the one that follows them. */
        private boolean hasPreviousLeaf;

        private byte @Nullable [] nextLeaf;

        /** The leaf and its siblings, between which a move needs no search. */
        private RowTree[] siblings = NO_SIBLINGS;

        private int siblingIndex;

        LeafCursor(RowTree root) {
            this.root = root;
            leaf = root.firstLeaf;
        }

        @Override
        public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
            return descend(rowKey, columnId == 0 ? Bytes.EMPTY : AtomCursor.createColumnStart(columnId), true, target);
        }

        @Override
        public boolean nextChunk(RowCursor target) {
            if (siblingIndex + 1 < siblings.length) {
                return moveToSibling(siblingIndex + 1, target);
            }
            return nextLeaf != null && descendToStart(nextLeaf, true, target);
        }

        @Override
        public boolean previousChunk(RowCursor target) {
            if (siblingIndex > 0) {
                return moveToSibling(siblingIndex - 1, target);
            }
            return hasPreviousLeaf && descendToStart(leaf, false, target);
        }

        private boolean moveToSibling(int index, RowCursor target) {
            siblingIndex = index;
            leaf = siblings[index].firstLeaf;
            target.reset(leaf);
            return true;
        }

        private boolean descendToStart(byte[] rows, boolean isInclusive, RowCursor target) {
            target.reset(rows).next();
            return descend(target.copyKey(), target.copyFirstCell(), isInclusive, target);
        }

        private boolean descend(byte[] rowKey, byte[] cell, boolean isInclusive, RowCursor target) {
            nextLeaf = null;
            hasPreviousLeaf = false;
            siblings = NO_SIBLINGS;
            siblingIndex = 0;
            RowTree node = root;
            for (RowTree[] children = node.children; children != null; children = node.children) {
                if (siblingIndex + 1 < siblings.length) {
                    nextLeaf = siblings[siblingIndex + 1].firstLeaf;
                }
                hasPreviousLeaf |= siblingIndex > 0;
                siblings = children;
                siblingIndex = findChild(children, rowKey, cell, isInclusive, target);
                node = children[siblingIndex];
            }
            leaf = node.firstLeaf;
            target.reset(leaf);
            return true;
        }
    }
}
