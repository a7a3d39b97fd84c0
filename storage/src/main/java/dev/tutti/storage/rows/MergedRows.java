package dev.tutti.storage.rows;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.FragmentSource;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges iterators over one partition. A large row comes as fragments.
 * Another row that only one source has is not copied. Reusable; not thread-safe.
 */
public final class MergedRows implements RowIterator, FragmentSource {
    private static final int INITIAL_CAPACITY = 8;

    private final RowMerger merger = new RowMerger();
    private final RowListWriter[] buffers = {new RowListWriter(), new RowListWriter()};
    private final RowCursor mergedRow = new RowCursor();
    private final @Nullable RowFragments boundaries;
    private final FragmentMerger fragmentMerger;
    private RowIterator[] sources = new RowIterator[INITIAL_CAPACITY];
    private RowCursor[] sourceRows = new RowCursor[INITIAL_CAPACITY];
    private int sourceCount;

    /** Includes the exhausted sources, which follow the others. */
    private int addedCount;

    /** The sources below this index supplied the current row, or have not been moved yet. */
    private int consumedCount;

    private int direction;
    private int bufferIndex;
    private RowCursor row = mergedRow;

    /** Whether fragmentMerger produces the current row, and moves its sources. */
    private boolean isFragmented;

    /** Splits rows as {@link RowFragments} does, wherever the sources have split them. */
    public MergedRows(int minFragmentBytes) {
        boundaries = new RowFragments(minFragmentBytes);
        fragmentMerger = new FragmentMerger(boundaries, _ -> true);
    }

    /**
     * Splits rows only where the sources do, for reads.
     *
     * @param fragmentListener receives the size of each further fragment that a source supplies of a row, and
     *     returns false to end that source
     */
    public MergedRows(IntPredicate fragmentListener) {
        boundaries = null;
        fragmentMerger = new FragmentMerger(null, fragmentListener);
    }

    /**
     * Lets a move end with {@link #isPaused} if it drops many atoms of one row, or if a source pauses. Only the key and the size of
     * the current row may then be used. The fragments stay the same.
     */
    public MergedRows enablePauses() {
        fragmentMerger.enablePauses();
        return this;
    }

    @Override
    public boolean isPaused() {
        return fragmentMerger.isPaused();
    }

    /** Returns, during a pause, the first cell of the row's next fragment, or no bytes if that is its first. */
    public byte[] getPendingCell() {
        return fragmentMerger.getPendingCell();
    }

    /** Starts a merge; add all sources before the first row. */
    public void begin(boolean isReversed) {
        direction = isReversed ? -1 : 1;
        for (int index = 0; index < addedCount; index++) {
            sources[index] = null;
            sourceRows[index] = null;
        }
        addedCount = 0;
        sourceCount = 0;
        consumedCount = 0;
        isFragmented = false;
        row = mergedRow;
        fragmentMerger.clear();
    }

    public void addSource(RowIterator source) {
        if (sourceCount == sources.length) {
            sources = Arrays.copyOf(sources, 2 * sourceCount);
            sourceRows = Arrays.copyOf(sourceRows, 2 * sourceCount);
        }
        sources[sourceCount++] = source;
        addedCount = sourceCount;
        consumedCount = sourceCount;
    }

    @Override
    public boolean nextRow() {
        if (isFragmented && nextFragment(0, Atoms.NO_DELETION) != null) {
            return true;
        }
        for (int index = consumedCount - 1; index >= 0; index--) {
            if (isFragmented ? !fragmentMerger.isSourceExhausted(index) : sources[index].nextRow()) {
                sourceRows[index] = sources[index].getRow();
            } else {
                swapSources(index, --sourceCount);
            }
        }
        isFragmented = false;
        consumedCount = Math.min(1, sourceCount);
        for (int index = 1; index < sourceCount; index++) {
            int order = direction * sourceRows[index].compareKey(sourceRows[0]);
            if (order < 0) {
                consumedCount = 0;
            }
            if (order <= 0) {
                swapSources(index, consumedCount++);
            }
        }
        if (sourceCount == 0) {
            return false;
        }
        row = sourceRows[0];
        isFragmented = row.isFragment();
        for (int index = 1; index < consumedCount && !isFragmented; index++) {
            isFragmented = sourceRows[index].isFragment();
            row = isFragmented ? row : mergeRow(row, sourceRows[index]);
        }
        if (isFragmented || (boundaries != null && boundaries.isSplittable(row))) {
            isFragmented = true;
            fragmentMerger.begin(sources, consumedCount);
            return nextFragment(0, Atoms.NO_DELETION) != null;
        }
        return true;
    }

    @Override
    public @Nullable RowCursor nextFragment(int minColumnId, long deletionTimestamp) {
        RowCursor fragment = fragmentMerger.nextFragment(minColumnId, deletionTimestamp);
        row = fragment == null ? row : fragment;
        return fragment;
    }

    private RowCursor mergeRow(RowCursor left, RowCursor right) {
        if (left.rowLength() >= RowMerger.MIN_LARGE_ROW_BYTES && merger.supersedes(left, right)) {
            return left;
        }
        if (right.rowLength() >= RowMerger.MIN_LARGE_ROW_BYTES && merger.supersedes(right, left)) {
            return right;
        }
        // The buffers alternate, since left may be in the previous one.
        bufferIndex ^= 1;
        RowListWriter buffer = buffers[bufferIndex];
        buffer.output().clear();
        merger.mergeRow(left, right, buffer);
        mergedRow.reset(buffer.output().array(), 0, buffer.output().length()).next();
        return mergedRow;
    }

    public long getBufferBytes() {
        return (long) buffers[0].output().array().length
                + buffers[1].output().array().length
                + fragmentMerger.getBufferBytes();
    }

    private void swapSources(int first, int second) {
        RowIterator source = sources[first];
        sources[first] = sources[second];
        sources[second] = source;
        RowCursor sourceRow = sourceRows[first];
        sourceRows[first] = sourceRows[second];
        sourceRows[second] = sourceRow;
    }

    @Override
    public RowCursor getRow() {
        return row;
    }
}
