package dev.tutti.testkit.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operations on one register for linearizability. Each update sets the register's holder and appends its id
 * to a log in the same row, so the longest log that was read gives the order of the updates. Position n is the state
 * after the first n of them. It remains to give each operation a position that no operation before it in real time exceeds.
 */
public final class RegisterHistory {
    /** The holder of a free register, which is stored as null. */
    public static final int NO_HOLDER = 0;

    /** The expected holder of an update whose condition always holds. */
    public static final int ANY_HOLDER = -1;

    public record Update(int id, int expectedHolder, int newHolder, long startNanos) {}

    /** An operation whose response says something about the register. */
    public sealed interface Observation {
        long startNanos();

        long endNanos();
    }

    public record Applied(int updateId, long startNanos, long endNanos) implements Observation {}

    public record NotApplied(int expectedHolder, int holder, long startNanos, long endNanos) implements Observation {}

    public record Read(int holder, List<Integer> log, long startNanos, long endNanos) implements Observation {}

    /** An update that was answered with an unknown outcome. If it is ever applied, every later operation sees it. */
    public record TimedOut(int updateId, long startNanos, long endNanos) implements Observation {}

    private final List<Observation> observations = new ArrayList<>();

    /** Call it in the order of the responses. */
    public void addObservation(Observation observation) {
        observations.add(observation);
    }

    /**
     * @param findUpdate returns the update with an id, or null unless that may have been applied to this register
     * @throws AssertionError if the history is not linearizable
     */
    public void check(IntFunction<@Nullable Update> findUpdate) {
        List<Integer> log = observations.stream()
                .flatMap(observation -> observation instanceof Read read ? Stream.of(read.log) : Stream.empty())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        List<Update> updates = replayLog(log, findUpdate);
        // The highest position of the operations that have ended by each time.
        var positionsByEndNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
        for (Observation observation : observations) {
            int minPosition = requireNonNull(positionsByEndNanos.lowerEntry(observation.startNanos()))
                    .getValue();
            int position = findPosition(observation, minPosition, log, updates);
            if (position <= log.size()
                    && updates.subList(0, position).stream()
                            .anyMatch(update -> update.startNanos > observation.endNanos())) {
                throw createViolation("an operation follows an update that began after its end", observation, log);
            }
            positionsByEndNanos.put(
                    observation.endNanos(),
                    Math.max(position, positionsByEndNanos.lastEntry().getValue()));
        }
    }

    private static List<Update> replayLog(List<Integer> log, IntFunction<@Nullable Update> findUpdate) {
        var updates = new ArrayList<Update>();
        for (int id : log) {
            Update update = findUpdate.apply(id);
            if (update == null || updates.contains(update)) {
                throw createViolation("an update was applied twice, or although it was refused or truncated", id, log);
            }
            if (update.expectedHolder != ANY_HOLDER && update.expectedHolder != getHolder(updates, updates.size())) {
                throw createViolation("an update was applied although its condition did not hold", update, log);
            }
            updates.add(update);
        }
        return updates;
    }

    private static int getHolder(List<Update> updates, int position) {
        return position == 0 ? NO_HOLDER : updates.get(position - 1).newHolder;
    }

    /** Returns the least position that explains the observation, which is above log's size for one after all reads. */
    private static int findPosition(Observation observation, int minPosition, List<Integer> log, List<Update> updates) {
        return switch (observation) {
            case Applied applied ->
                findUpdatePosition(applied.updateId, observation, minPosition, log)
                        .orElse(log.size() + 1);
            case TimedOut timeout ->
                findUpdatePosition(timeout.updateId, observation, minPosition, log)
                        .orElse(0);
            case NotApplied failed -> {
                if (failed.expectedHolder == ANY_HOLDER || failed.expectedHolder == failed.holder) {
                    throw createViolation("an update was not applied although its condition held", failed, log);
                }
                yield IntStream.rangeClosed(minPosition, log.size())
                        .filter(position -> getHolder(updates, position) == failed.holder)
                        .findFirst()
                        .orElse(log.size() + 1);
            }
            case Read read -> {
                if (!read.log.equals(log.subList(0, read.log.size()))
                        || read.holder != getHolder(updates, read.log.size())) {
                    throw createViolation("a SERIAL read shows a state that never existed", read, log);
                }
                if (read.log.size() < minPosition) {
                    throw createViolation(
                            "a SERIAL read misses an earlier operation, at position " + minPosition, read, log);
                }
                yield read.log.size();
            }
        };
    }

    private static OptionalInt findUpdatePosition(
            int updateId, Observation observation, int minPosition, List<Integer> log) {
        int index = log.indexOf(updateId);
        if (index >= 0 && index < minPosition) {
            throw createViolation("an update precedes an operation that ended before it began", observation, log);
        }
        return index < 0 ? OptionalInt.empty() : OptionalInt.of(index + 1);
    }

    private static AssertionError createViolation(String description, Object subject, List<Integer> log) {
        return new AssertionError(description + ": " + subject + " with log=" + log);
    }
}
