package dev.tutti.simulator.model;

import dev.tutti.simulator.model.Operation.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The atoms that cover one cell, in the order in which their writes began. A search runs backwards and ends where no
 * earlier atom has enough precedence, so its cost does not usually grow with the history.
 */
final class CellWrites {
    /** @param maxAtom the greatest atom of this entry and all earlier ones */
    record Entry(Atom atom, Write write, Atom maxAtom) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Call this in ascending order of the writes' startIndex. */
    void add(Atom atom, Write write) {
        boolean isGreatest = entries.isEmpty() || atom.isAbove(entries.getLast().maxAtom());
        entries.add(new Entry(atom, write, isGreatest ? atom : entries.getLast().maxAtom()));
    }

    /** Returns the atoms that are not below minAtom, of the writes that began before historyIndex. */
    List<Atom> listAtoms(long historyIndex, Atom minAtom) {
        var atoms = new ArrayList<Atom>();
        for (int index = countStartedBefore(historyIndex) - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            if (minAtom.isAbove(entry.maxAtom())) {
                break;
            }
            if (!minAtom.isAbove(entry.atom())) {
                atoms.add(entry.atom());
            }
        }
        return atoms;
    }

    /** Returns the entry with the greatest atom among the writes that began before historyIndex and pass filter. */
    @Nullable
    Entry findGreatest(long historyIndex, Predicate<Write> filter) {
        Entry greatest = null;
        for (int index = countStartedBefore(historyIndex) - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            if (greatest != null && !entry.maxAtom().isAbove(greatest.atom())) {
                break;
            }
            if ((greatest == null || entry.atom().isAbove(greatest.atom())) && filter.test(entry.write())) {
                greatest = entry;
            }
        }
        return greatest;
    }

    private int countStartedBefore(long historyIndex) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.get(middle).write().span().startIndex() < historyIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
