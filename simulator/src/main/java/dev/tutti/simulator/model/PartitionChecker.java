package dev.tutti.simulator.model;

import static java.util.stream.Collectors.joining;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.model.Operation.Read;
import dev.tutti.simulator.model.Operation.Span;
import dev.tutti.simulator.model.Operation.Write;
import dev.tutti.testkit.simulation.SimulatedClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the reads of one partition. Each cell is a register that only moves up in {@link Atom#PRECEDENCE}, so a read
 * is right if every cell it covers shows a <i>candidate</i> that is not below the cell's <i>lower bound</i>.
 *
 * <p>Candidates are the atoms of writes that began before the read ended and were not refused. Lower bounds come from:
 *
 * <ul>
 *   <li>writes acknowledged before the read began, if the two consistency levels must intersect;
 *   <li>what majority reads that ended before this majority read began have shown;
 *   <li>the other atoms of each write of which this read, or such an earlier one, shows one atom.
 * </ul>
 */
final class PartitionChecker {
    private record Bound(Atom atom, Operation source, String rule) {}

    private final History history;
    private final List<Operation> operations;
    private final Map<Cell, CellWrites> writesByCell = new HashMap<>();
    private final Map<Integer, Write> writesByValue = new HashMap<>();

    /** What majority reads have shown, ascending in both response order and precedence. */
    private final Map<Cell, List<Bound>> observationsByCell = new HashMap<>();

    PartitionChecker(History history, List<Operation> operations) {
        this.history = history;
        this.operations = operations;
        var writes = new ArrayList<Write>();
        for (Operation operation : operations) {
            if (operation instanceof Write write && write.outcome() != Outcome.REFUSED) {
                writes.add(write);
                for (Atom atom : write.atoms()) {
                    if (atom.value() != 0) {
                        writesByValue.put(atom.value(), write);
                    }
                }
            }
        }
        writes.sort(Comparator.comparingLong(write -> write.span().startIndex()));
        writes.forEach(write -> write.atoms().forEach(atom -> indexAtom(write, atom)));
    }

    private void indexAtom(Write write, Atom atom) {
        for (Cell cell : Cell.ALL) {
            if (atom.covers(cell)) {
                getWrites(cell).add(atom, write);
            }
        }
    }

    void check() {
        for (Operation operation : operations) {
            if (operation instanceof Read read) {
                checkRead(read);
            }
        }
    }

    private void checkRead(Read read) {
        int tableId = read.key().tableId();
        Span span = read.span();
        if (span.isMajority() && !read.liveAtoms().isEmpty() && history.isTruncatedBefore(tableId, span.startIndex())) {
            throw createViolation("truncated data returned", read, null);
        }
        var shownAtoms = new HashMap<Cell, Atom>();
        var shownWrites = new ArrayList<Write>();
        for (Atom atom : read.liveAtoms()) {
            var cell = new Cell(atom.firstRow(), atom.column(), atom.path());
            if (!read.coverage().test(cell) || shownAtoms.put(cell, atom) != null) {
                throw createViolation("cell repeated or outside the requested slices: " + atom, read, cell);
            }
            if (!listCandidates(read, cell, atom).contains(atom)) {
                throw createViolation("atom of a refused, later or nonexistent write: " + atom, read, cell);
            }
            Write write = writesByValue.get(atom.value());
            if (write != null && !shownWrites.contains(write)) {
                shownWrites.add(write);
            }
        }
        if (history.isDroppedBefore(tableId, Atom.ALL_COLUMNS, span.endIndex())) {
            return;
        }
        for (Cell cell : Cell.ALL) {
            if (writesByCell.containsKey(cell) && !history.isDroppedBefore(tableId, cell.column(), span.endIndex())) {
                checkCell(read, cell, shownAtoms.get(cell), shownWrites);
            }
        }
    }

    private void checkCell(Read read, Cell cell, @Nullable Atom shownAtom, List<Write> shownWrites) {
        Bound bound = null;
        for (Write write : shownWrites) {
            for (Atom atom : write.atoms()) {
                if (atom.covers(cell)) {
                    bound = selectGreater(bound, new Bound(atom, write, "write partly visible"));
                }
            }
        }
        Atom observedAtom = bound == null ? null : bound.atom();
        if (read.coverage().test(cell)) {
            bound = selectGreater(bound, findEarlierBound(read, cell));
            observedAtom = bound == null ? shownAtom : requireAtOrAbove(bound, read, cell, shownAtom);
        }
        if (observedAtom != null && read.span().isMajority() && read.isRepaired()) {
            List<Bound> observations = getObservations(cell);
            if (observations.isEmpty()
                    || observedAtom.isAbove(observations.getLast().atom())) {
                observations.add(new Bound(observedAtom, read, "read went backwards"));
            }
        }
    }

    /** Returns the least atom that explains what the read shows in cell. */
    private Atom requireAtOrAbove(Bound bound, Read read, Cell cell, @Nullable Atom shownAtom) {
        Atom explanation = shownAtom;
        if (shownAtom == null) {
            // A slow coordinator clock does not bring back a cell that has truly expired and may have been purged.
            long trueSeconds =
                    SimulatedClock.START_WALL_MICROS / 1_000_000 + read.span().endNanos() / 1_000_000_000;
            long nowSeconds = Math.max(read.nowSeconds(), trueSeconds);
            explanation = listCandidates(read, cell, bound.atom()).stream()
                    .filter(atom -> !atom.isLive(nowSeconds))
                    .min(Atom.PRECEDENCE)
                    .orElse(null);
        }
        if (explanation == null || bound.atom().isAbove(explanation)) {
            String message = "%s: %s shows %s, expected at least %s from%n  %s"
                    .formatted(bound.rule(), cell, shownAtom, bound.atom(), bound.source());
            throw createViolation(message, read, cell);
        }
        return explanation;
    }

    private @Nullable Bound findEarlierBound(Read read, Cell cell) {
        Span span = read.span();
        CellWrites.Entry entry = getWrites(cell).findGreatest(span.startIndex(), write -> mustSee(span, write));
        Bound bound = entry == null ? null : new Bound(entry.atom(), entry.write(), "acknowledged write missing");
        if (span.isMajority()) {
            List<Bound> observations = getObservations(cell);
            for (int index = observations.size() - 1; index >= 0; index--) {
                Bound observation = observations.get(index);
                Span earlier = observation.source().span();
                if (earlier.endIndex() < span.startIndex() && !span.mayMiss(earlier)) {
                    return selectGreater(bound, observation);
                }
            }
        }
        return bound;
    }

    private boolean mustSee(Span read, Write write) {
        Span span = write.span();
        if (write.outcome() != Outcome.ACKNOWLEDGED || span.endIndex() > read.startIndex()) {
            return false;
        }
        return span.consistency() == ConsistencyLevel.ALL
                || (span.isMajority() && read.isMajority() && !read.mayMiss(span))
                || (read.consistency() == ConsistencyLevel.ALL
                        && !history.mayHaveLostWrite(write.key(), findMinTimestamp(write), span, read));
    }

    private static long findMinTimestamp(Write write) {
        return write.atoms().stream().mapToLong(Atom::timestamp).min().orElse(Long.MAX_VALUE);
    }

    private List<Atom> listCandidates(Read read, Cell cell, Atom minAtom) {
        return getWrites(cell).listAtoms(read.span().endIndex(), minAtom);
    }

    private AssertionError createViolation(String message, Read read, @Nullable Cell cell) {
        String writes = operations.stream()
                .filter(operation -> operation instanceof Write write
                        && write.span().startIndex() < read.span().endIndex()
                        && (cell == null || write.atoms().stream().anyMatch(atom -> atom.covers(cell))))
                .sorted(Comparator.comparingLong(operation -> operation.span().startIndex()))
                .map(Operation::toString)
                .collect(joining("\n  "));
        return new AssertionError(
                "%s%nin %s, by%n  %s%nafter these writes:%n  %s".formatted(message, read.key(), read, writes));
    }

    private static @Nullable Bound selectGreater(@Nullable Bound first, @Nullable Bound second) {
        return first == null || (second != null && second.atom().isAbove(first.atom())) ? second : first;
    }

    private CellWrites getWrites(Cell cell) {
        return writesByCell.computeIfAbsent(cell, _ -> new CellWrites());
    }

    private List<Bound> getObservations(Cell cell) {
        return observationsByCell.computeIfAbsent(cell, _ -> new ArrayList<>());
    }
}
