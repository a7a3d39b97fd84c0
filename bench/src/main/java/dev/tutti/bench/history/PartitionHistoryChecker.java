package dev.tutti.bench.history;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.history.Event.Level;
import dev.tutti.bench.history.Event.Outcome;
import dev.tutti.bench.history.HistoryChecker.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks the history of one partition, treating each cell as a last-write-wins register. Not thread-safe.
 *
 * <p>A read must show, in each cell that it covers, a write that began before the read ended, was not refused, and does
 * not lose to: a write acknowledged before the read began, if their replica sets overlap; what an earlier quorum read
 * showed, in any cell of that write, if it is a quorum read; or another write that the same page shows and that
 * includes the cell.
 */
final class PartitionHistoryChecker {
    /**
     * The conflict order: higher timestamp, then delete, then greater value. Deletes of one timestamp are equivalent.
     */
    private static final Comparator<Event> CONFLICT_ORDER = Comparator.comparing(
            Event::request,
            Comparator.comparingLong(RecordedRequest::timestampMicros)
                    .thenComparing(write -> write.type() == Event.Type.DELETE)
                    .thenComparingLong(write -> write.type() == Event.Type.DELETE ? 0 : write.value()));

    /** The state of a cell that was never written: a delete that precedes everything. */
    private static final Event INITIAL_STATE = createDelete(0);

    private static final long NOT_COVERED = -1;

    private final HistoryChecker settings;
    private final List<Entry> entries;
    private final Violations violations;
    private final Map<Long, Event> updatesByValue = new HashMap<>();
    private final NavigableSet<Event> deletes = new TreeSet<>(
            CONFLICT_ORDER.thenComparingLong(event -> event.request().value()));
    /** For each checked quorum read and cell, the least write that it can have shown. */
    private final IdentityHashMap<Event, Event[]> observations = new IdentityHashMap<>();

    PartitionHistoryChecker(HistoryChecker settings, List<Entry> entries, Violations violations) {
        this.settings = settings;
        this.entries = entries;
        this.violations = violations;
        deletes.add(INITIAL_STATE);
        for (Entry entry : entries) {
            Event event = entry.event();
            if (event.request().type() == Event.Type.UPDATE) {
                updatesByValue.put(event.request().value(), event);
            } else if (event.request().type() == Event.Type.DELETE && event.outcome() != Outcome.REFUSED) {
                deletes.add(event);
            }
        }
    }

    /** Checks the reads in order of their start, each against what had completed by then on its recorder's clock. */
    void checkReads() {
        List<Entry> successes = entries.stream()
                .filter(entry -> entry.event().outcome() == Outcome.SUCCESS)
                .toList();
        var floorsByRecorder = new HashMap<Integer, Floors>();
        successes.stream()
                .filter(entry -> !entry.event().request().hasEffect())
                .sorted(Comparator.comparingLong(entry -> entry.event().startMicros()))
                .forEachOrdered(read -> {
                    Floors floors = floorsByRecorder.computeIfAbsent(
                            read.recorder(), recorder -> new Floors(recorder, successes));
                    floors.advanceTo(read.event().startMicros());
                    checkRead(read.event(), floors);
                });
    }

    /**
     * Requires equal results from the final reads that follow all writes; returns false if there are fewer than two.
     */
    boolean checkConvergence() {
        List<Event> reads = findFinalReads();
        reads.stream()
                .filter(read -> !read.rows().equals(reads.getLast().rows()))
                .findFirst()
                .ifPresent(read ->
                        violations.add(ViolationKind.DIVERGENT_REPLICAS, read + " differs from " + reads.getLast()));
        return reads.size() > 1;
    }

    boolean lacksFinalRead() {
        return !updatesByValue.isEmpty()
                && findFinalReads().stream().noneMatch(read -> read.request().level() == Level.ALL);
    }

    private List<Event> findFinalReads() {
        List<Event> events = entries.stream().map(Entry::event).toList();
        long lastWriteMicros = events.stream()
                .filter(event -> event.request().hasEffect())
                .mapToLong(Event::endMicros)
                .max()
                .orElse(0);
        return events.stream()
                .filter(event -> event.request().type() == Event.Type.FINAL_READ
                        && event.outcome() == Outcome.SUCCESS
                        && event.startMicros() > lastWriteMicros + settings.clockUncertaintyMicros())
                .toList();
    }

    private void checkRead(Event read, Floors floors) {
        long[] values = decodeCells(read);
        if (values == null) {
            violations.add(
                    ViolationKind.INVALID_RESULT,
                    "rows out of order, out of range, empty or beyond the limit: " + read);
            return;
        }
        Event[] shown = createInitialCells();
        for (int cell = 0; cell < Event.CELL_COUNT; cell++) {
            if (values[cell] != NOT_COVERED) {
                shown[cell] = checkCell(read, cell, values, floors);
            }
        }
        if (read.request().level() != Level.ONE) {
            observations.put(read, extendToWholeUpdates(shown));
        }
    }

    /**
     * Applies each update in {@code shown} to all its cells. Deletes are left out, since several may explain an
     * absence.
     */
    private static Event[] extendToWholeUpdates(Event[] shown) {
        Event[] extended = shown.clone();
        for (Event write : shown) {
            for (int cell = 0; cell < Event.CELL_COUNT; cell++) {
                if (write.request().type() == Event.Type.UPDATE
                        && write.request().containsCell(cell)) {
                    extended[cell] = chooseWinner(extended[cell], write);
                }
            }
        }
        return extended;
    }

    /** Returns the least write that {@code cell} can have shown, or the initial state after a violation. */
    private Event checkCell(Event read, int cell, long[] values, Floors floors) {
        Event acknowledged = floors.findAcknowledged(read.request().level(), cell);
        Event observed = read.request().level() == Level.ONE ? INITIAL_STATE : floors.observed[cell];
        Event sibling = findSiblingWrite(read, cell);
        Event shown;
        if (values[cell] == 0) {
            shown = findDelete(read, cell, chooseWinner(acknowledged, chooseWinner(observed, sibling)));
        } else {
            shown = updatesByValue.get(values[cell]);
            if (shown == null || !canShow(read, cell, shown)) {
                return report(ViolationKind.INVALID_RESULT, read, cell, "no such write was sent");
            }
            if (shown.outcome() == Outcome.REFUSED) {
                return report(ViolationKind.REFUSED_WRITE_VISIBLE, read, cell, shown);
            }
        }
        if (violatesFloor(read, cell, values[cell], acknowledged)) {
            boolean lost = values[cell] == 0 || read.request().type() == Event.Type.FINAL_READ;
            ViolationKind oldValueKind = lost ? ViolationKind.LOST_WRITE : ViolationKind.STALE_READ;
            return report(
                    acknowledged.request().type() == Event.Type.DELETE ? ViolationKind.UNDONE_DELETE : oldValueKind,
                    read,
                    cell,
                    acknowledged);
        }
        if (violatesFloor(read, cell, values[cell], observed)) {
            return report(ViolationKind.NON_MONOTONIC_READ, read, cell, observed);
        }
        return shown == null || violatesFloor(read, cell, values[cell], sibling)
                ? report(ViolationKind.PARTIAL_WRITE, read, cell, sibling)
                : shown;
    }

    private boolean violatesFloor(Event read, int cell, long value, Event floor) {
        return value == 0
                ? findDelete(read, cell, floor) == null
                : CONFLICT_ORDER.compare(updatesByValue.get(value), floor) < 0;
    }

    /** Returns the least delete that does not lose to {@code floor} and explains why {@code cell} is absent. */
    private @Nullable Event findDelete(Event read, int cell, Event floor) {
        for (Event delete : deletes.tailSet(createLowerBound(floor), true)) {
            if (canShow(read, cell, delete)) {
                return delete;
            }
        }
        return null;
    }

    /** Returns a key that precedes exactly the deletes whose timestamp is at least that of {@code floor}. */
    private static Event createLowerBound(Event floor) {
        return createDelete(floor.request().timestampMicros());
    }

    private static Event createDelete(long timestampMicros) {
        return Event.createSynthetic(
                RecordedRequest.createWrite(Event.Type.DELETE, 0, Event.ALL_CELLS, 0, timestampMicros, Level.ALL));
    }

    /**
     * Returns the winner among the writes that include {@code cell} and that its page shows in any cell. Only a full page
     * may end inside a partition. An absent row between two pages may belong to either, so the lesser winner counts.
     */
    private Event findSiblingWrite(Event read, int cell) {
        int direction = read.request().reversed() ? -1 : 1;
        Event previousPageWinner = null;
        Event winner = INITIAL_STATE;
        for (Event.ResultRow row : read.rows()) {
            int distance = direction * (row.row() - cell / 2);
            if (distance <= 0) {
                previousPageWinner = null;
            }
            winner = chooseWinner(winner, chooseWinner(findUpdate(row.first(), cell), findUpdate(row.second(), cell)));
            if (row.endsFullPage()) {
                if (distance >= 0) {
                    break;
                }
                previousPageWinner = winner;
                winner = INITIAL_STATE;
            }
        }
        return previousPageWinner != null && CONFLICT_ORDER.compare(previousPageWinner, winner) < 0
                ? previousPageWinner
                : winner;
    }

    /** Returns the update that wrote {@code value} if it includes {@code cell}, or else the initial state. */
    private Event findUpdate(long value, int cell) {
        Event update = updatesByValue.get(value);
        return update != null && update.request().containsCell(cell) ? update : INITIAL_STATE;
    }

    private boolean canShow(Event read, int cell, Event write) {
        return write.request().containsCell(cell)
                && write.startMicros() <= read.endMicros() + settings.clockUncertaintyMicros();
    }

    /** Returns each cell's value, 0 if it is absent or NOT_COVERED; null if the result is malformed. */
    private static long @Nullable [] decodeCells(Event read) {
        long[] values = new long[Event.CELL_COUNT];
        int lastRow = -1;
        for (Event.ResultRow row : read.request().reversed() ? read.rows().reversed() : read.rows()) {
            if (row.row() <= lastRow
                    || row.row() >= Event.ROW_COUNT
                    || !read.request().containsCell(2 * row.row())
                    || (row.first() | row.second()) <= 0) {
                return null;
            }
            lastRow = row.row();
            values[2 * lastRow] = row.first();
            values[2 * lastRow + 1] = row.second();
        }
        boolean limitReached = read.request().limit() > 0
                && read.rows().size() >= read.request().limit();
        int coveredMask = read.request().cellMask() & (limitReached ? maskTraversedRows(read) : Event.ALL_CELLS);
        Arrays.setAll(values, cell -> Event.containsCell(coveredMask, cell) ? values[cell] : NOT_COVERED);
        return limitReached && read.rows().size() > read.request().limit() ? null : values;
    }

    /** Returns the mask of the rows up to the last returned one, in the direction of {@code read}. */
    private static int maskTraversedRows(Event read) {
        int lastRow = read.rows().getLast().row();
        return read.request().reversed() ? Event.maskRows(lastRow, Event.ROW_COUNT) : Event.maskRows(0, lastRow + 1);
    }

    private Event report(ViolationKind kind, Event read, int cell, Object evidence) {
        violations.add(
                kind, "row=%d column=%d of %s; conflicts with: %s".formatted(cell / 2, cell % 2, read, evidence));
        return INITIAL_STATE;
    }

    private static Event chooseWinner(Event left, Event right) {
        return CONFLICT_ORDER.compare(left, right) >= 0 ? left : right;
    }

    private static Event[] createInitialCells() {
        Event[] cells = new Event[Event.CELL_COUNT];
        Arrays.fill(cells, INITIAL_STATE);
        return cells;
    }

    /** What one recorder can be sure had completed, as its clock advances. */
    private final class Floors {
        private final int recorder;
        private final List<Entry> completions;
        private final Event[][] acknowledgedByLevel = {createInitialCells(), createInitialCells(), createInitialCells()
        };
        private final Event[] observed = createInitialCells();
        private int appliedCount;

        Floors(int recorder, List<Entry> successes) {
            this.recorder = recorder;
            this.completions = new ArrayList<>(successes);
            completions.sort(Comparator.comparingLong(this::computeLatestEndMicros));
        }

        void advanceTo(long micros) {
            while (appliedCount < completions.size()
                    && computeLatestEndMicros(completions.get(appliedCount)) < micros) {
                Event event = completions.get(appliedCount++).event();
                Event[] shown = observations.get(event);
                Event[] acknowledged =
                        acknowledgedByLevel[event.request().level().ordinal()];
                for (int cell = 0; cell < Event.CELL_COUNT; cell++) {
                    if (shown != null) {
                        observed[cell] = chooseWinner(observed[cell], shown[cell]);
                    } else if (event.request().hasEffect() && event.request().containsCell(cell)) {
                        acknowledged[cell] = chooseWinner(acknowledged[cell], event);
                    }
                }
            }
        }

        /**
         * Returns the winner among the acknowledged writes whose replicas overlap those of a read at {@code readLevel}.
         */
        Event findAcknowledged(Level readLevel, int cell) {
            int replicaCount = settings.replicationFactor();
            Event winner = INITIAL_STATE;
            for (Level level : Level.values()) {
                if (level.countRequiredReplicas(replicaCount) + readLevel.countRequiredReplicas(replicaCount)
                                > replicaCount
                        && !(level == Level.ONE && settings.diskWasLost())) {
                    winner = chooseWinner(winner, acknowledgedByLevel[level.ordinal()][cell]);
                }
            }
            return winner;
        }

        private long computeLatestEndMicros(Entry entry) {
            return entry.event().endMicros() + (entry.recorder() == recorder ? 0 : settings.clockUncertaintyMicros());
        }
    }
}
