package dev.tutti.storage.rows;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomRun;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.FragmentSource;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.data.RowListWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges one row of several sources as {@link dev.tutti.core.data.RowMerger} does, holding one fragment of each at a
 * time. Reusable; not thread-safe.
 */
final class FragmentMerger implements FragmentSource {
    private static final class Input {
        private final AtomCursor atom = new AtomCursor();
        private final RowIterator source;
        private @Nullable DetachedValue detachedValue;

        /** The greatest column to which source has skipped. */
        private int skippedColumnId;

        /** Whether source, having left the row, has no further one. */
        private boolean isExhausted;

        Input(RowIterator source) {
            this.source = source;
        }

        /** Moves to the first atom of source's current entry. */
        void beginEntry() {
            detachedValue = source.getDetachedValue();
            atom.reset(source.getRow()).next();
        }

        /** Returns the current atom with its value. */
        AtomCursor loadAtom() {
            return detachedValue != null && detachedValue.belongsTo(atom) ? detachedValue.loadAtom() : atom;
        }

        /** Loads the values only if they may decide. */
        boolean supersedes(Input other) {
            return atom.timestamp() == other.atom.timestamp()
                    ? loadAtom().comparePrecedence(other.loadAtom()) > 0
                    : atom.comparePrecedence(other.atom) > 0;
        }
    }

    private final @Nullable RowFragments boundaries;
    private final IntPredicate fragmentListener;
    private final ByteWriter output = new ByteWriter();
    private final RowListWriter writer = new RowListWriter(output);
    private final AtomRun run = new AtomRun();
    private final RowCursor fragment = new RowCursor();
    private final List<Input> inputs = new ArrayList<>();

    /** The inputs that are on an atom of the row. */
    private final List<Input> activeInputs = new ArrayList<>();

    private byte[] key = Bytes.EMPTY;
    private boolean isFirstFragment;
    private boolean isAtSourceBoundary;
    private boolean hasAppendedAtom;
    private int minColumnId;
    private long deletionTimestamp;
    private boolean mayPause;

    /** The size of the row's shadowed and superseded atoms that no pause has accounted for. */
    private long droppedBytes;

    /** Set during a pause: a source's entry, whose size stands for the dropped atoms. */
    private @Nullable RowCursor pausedEntry;

    /** The input whose source has paused. */
    private @Nullable Input pausedInput;

    private byte[] pendingCell = Bytes.EMPTY;

    /**
     * @param boundaries if null, a fragment of the result ends where one of a source does, which is cheaper
     * @param fragmentListener receives the size of each fragment that is taken from a source, and returns false to end
     *     that source
     */
    FragmentMerger(@Nullable RowFragments boundaries, IntPredicate fragmentListener) {
        this.boundaries = boundaries;
        this.fragmentListener = fragmentListener;
    }

    /** See {@link MergedRows#enablePauses}. */
    void enablePauses() {
        mayPause = true;
    }

    boolean isPaused() {
        return pausedEntry != null;
    }

    /** See {@link MergedRows#getPendingCell}. */
    byte[] getPendingCell() {
        return pendingCell;
    }

    /** Starts to merge the first sourceCount sources, which are on the first entries of rows with equal keys. */
    void begin(RowIterator[] sources, int sourceCount) {
        clear();
        key = sources[0].getRow().copyKey();
        isFirstFragment = true;
        for (int index = 0; index < sourceCount; index++) {
            var input = new Input(sources[index]);
            input.beginEntry();
            inputs.add(input);
        }
        activeInputs.addAll(inputs);
    }

    /** Releases the sources, and a huge last fragment. */
    void clear() {
        if (!inputs.isEmpty()) {
            output.clear();
            fragment.reset(Bytes.EMPTY);
        }
        droppedBytes = 0;
        pausedEntry = null;
        pausedInput = null;
        pendingCell = Bytes.EMPTY;
        run.clear();
        inputs.clear();
        activeInputs.clear();
    }

    /** After the last fragment, each source is on its next row unless this returns true. */
    boolean isSourceExhausted(int index) {
        return inputs.get(index).isExhausted;
    }

    @Override
    public @Nullable RowCursor nextFragment(int newMinColumnId, long newDeletionTimestamp) {
        if (activeInputs.isEmpty()) {
            return null;
        }
        minColumnId = newMinColumnId;
        deletionTimestamp = newDeletionTimestamp;
        if (isPaused()) {
            endPause();
        } else {
            beginFragment();
        }
        while (!activeInputs.isEmpty() && !isAtSourceBoundary && !isPaused() && mergeCell()) {}
        if (isPaused()) {
            return pausedEntry;
        }
        run.flush(writer);
        if (!isFirstFragment || !activeInputs.isEmpty()) {
            writer.markFragment();
        }
        isFirstFragment = false;
        return writer.endRow()
                        && fragment.reset(output.array(), 0, output.length()).next()
                ? fragment
                : null;
    }

    private void beginFragment() {
        output.clear();
        if (isFirstFragment) {
            writer.beginRow(key);
        } else {
            writer.resumeRow(key);
        }
        if (boundaries != null) {
            boundaries.beginFragment(key.length);
        }
        isAtSourceBoundary = false;
        hasAppendedAtom = false;
    }

    private void endPause() {
        Input input = pausedInput;
        pausedEntry = null;
        pausedInput = null;
        if (input != null) {
            takeNextEntry(input);
        }
    }

    /** Appends or drops the least cell. Returns false instead if it starts the next fragment. */
    private boolean mergeCell() {
        Input winner = activeInputs.getFirst();
        boolean mayHaveLoser = false;
        for (int index = 1; index < activeInputs.size(); index++) {
            Input input = activeInputs.get(index);
            int order = input.atom.compareCell(winner.atom);
            mayHaveLoser = order == 0 || (order > 0 && mayHaveLoser);
            if (order < 0 || (order == 0 && input.supersedes(winner))) {
                winner = input;
            }
        }
        AtomCursor atom = winner.atom;
        // A source that has skipped may repeat earlier atoms.
        if (atom.columnId() >= Math.max(minColumnId, winner.skippedColumnId)
                && atom.timestamp() > writer.getDeletionTimestamp(atom.columnId())) {
            hasAppendedAtom = true;
            if (boundaries == null && !mayHaveLoser && winner.detachedValue == null) {
                advance(winner, run.addPlainCells(atom, Atoms.NO_DELETION, findLeastOtherAtom(winner), writer));
                return true;
            }
            if (!tryAppendAtom(winner.loadAtom())) {
                pendingCell = atom.copyCell();
                return false;
            }
        } else {
            droppedBytes += RowFragments.measureAtom(atom);
        }
        for (int index = activeInputs.size() - 1; mayHaveLoser && index >= 0; index--) {
            Input input = activeInputs.get(index);
            if (input != winner && input.atom.compareCell(atom) == 0) {
                droppedBytes += RowFragments.measureAtom(input.atom);
                advance(input, input.atom.next());
            }
        }
        advance(winner, atom.next());
        return true;
    }

    private boolean tryAppendAtom(AtomCursor atom) {
        if (boundaries != null && !boundaries.tryAddAtom(atom)) {
            return false;
        }
        run.add(atom, writer);
        return true;
    }

    private @Nullable AtomCursor findLeastOtherAtom(Input winner) {
        AtomCursor least = null;
        for (int index = 0; index < activeInputs.size(); index++) {
            Input input = activeInputs.get(index);
            if (input != winner && (least == null || input.atom.compareCell(least) < 0)) {
                least = input.atom;
            }
        }
        return least;
    }

    /** Moves the input to its next fragment unless hasAtom, which tells whether its cursor has found a further atom. */
    private void advance(Input input, boolean hasAtom) {
        if (hasAtom) {
            return;
        }
        run.flush(writer);
        isAtSourceBoundary = boundaries == null && hasAppendedAtom;
        int columnId = input.atom.columnId();
        RowIterator source = input.source;
        int neededColumnId = findNeededColumn(source, columnId);
        if (neededColumnId > Math.max(columnId, input.skippedColumnId)
                && source.getRow().isFragment()) {
            input.skippedColumnId = neededColumnId;
            source.skipColumns(neededColumnId);
        }
        takeNextEntry(input);
    }

    private void takeNextEntry(Input input) {
        RowIterator source = input.source;
        input.isExhausted = !source.nextRow();
        if (input.isExhausted || source.getRow().compareKey(key) != 0) {
            activeInputs.remove(input);
        } else if (source.isPaused()) {
            pausedInput = input;
            pausedEntry = source.getRow();
        } else if (!fragmentListener.test(source.getRow().rowLength())) {
            input.isExhausted = true;
            activeInputs.remove(input);
        } else {
            input.beginEntry();
            if (mayPause && droppedBytes >= source.getRow().rowLength() && !isPaused()) {
                pausedEntry = source.getRow();
                droppedBytes -= pausedEntry.rowLength();
            }
        }
    }

    /** Returns the least column of which source, having reached columnId, may have an atom that matters. */
    private int findNeededColumn(RowIterator source, int columnId) {
        long maxTimestamp = source.getMaxTimestamp();
        if (maxTimestamp <= Math.max(deletionTimestamp, writer.getDeletionTimestamp(Atoms.ROW_TOMBSTONE_COLUMN))) {
            return Integer.MAX_VALUE;
        }
        return Math.max(minColumnId, maxTimestamp <= writer.getDeletionTimestamp(columnId) ? columnId + 1 : 0);
    }

    int getBufferBytes() {
        return output.array().length;
    }
}
