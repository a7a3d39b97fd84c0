package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable value per range. Adjacent equal values share one object and are serialized once. */
public final class RangeTable<T> {
    /** Adjacent ranges with equal values. */
    public record Run<T>(int length, T value) {}

    /**
     * A run that starts at the first range which no earlier one covers.
     *
     * @param repeats the start and length of each later run of the same value; null if there is none
     */
    record EncodedRun<T>(
            int length,
            T value,
            @JsonInclude(JsonInclude.Include.NON_NULL) int @Nullable [] repeats) {}

    private final List<Run<T>> runs;
    private final List<T> values;
    private final boolean encodesRepeats;

    private RangeTable(List<Run<T>> runs, List<T> values, boolean encodesRepeats) {
        this.runs = runs;
        this.values = values;
        this.encodesRepeats = encodesRepeats;
    }

    private RangeTable(List<Run<T>> runs) {
        this(List.copyOf(runs), new ArrayList<>(), false);
        runs.forEach(run -> values.addAll(Collections.nCopies(run.length(), run.value())));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static <T> RangeTable<T> decodeRuns(List<EncodedRun<T>> encodedRuns) {
        var runs = new ArrayList<Run<T>>();
        var repeatsByStart = new TreeMap<Integer, Run<T>>();
        int end = 0;
        for (EncodedRun<T> encoded : encodedRuns) {
            int[] repeats = Objects.requireNonNullElse(encoded.repeats(), new int[0]);
            for (int index = 0; index < repeats.length; index += 2) {
                repeatsByStart.put(repeats[index], new Run<>(repeats[index + 1], encoded.value()));
            }
            for (var run = new Run<>(encoded.length(), encoded.value());
                    run != null;
                    run = repeatsByStart.remove(end)) {
                runs.add(run);
                end += run.length();
            }
        }
        if (!repeatsByStart.isEmpty()) {
            throw new IllegalArgumentException("no run ends at the repeat's start=" + repeatsByStart.firstKey());
        }
        var table = new RangeTable<>(runs);
        return runs.size() > encodedRuns.size() ? table.withEncodedRepeats() : table;
    }

    @JsonValue
    List<EncodedRun<T>> encodeRuns() {
        if (!encodesRepeats) {
            return runs.stream()
                    .map(run -> new EncodedRun<>(run.length(), run.value(), null))
                    .toList();
        }
        var extentsByValue = new LinkedHashMap<T, IntStream.Builder>();
        int start = 0;
        for (Run<T> run : runs) {
            extentsByValue
                    .computeIfAbsent(run.value(), _ -> IntStream.builder())
                    .add(start)
                    .add(run.length());
            start += run.length();
        }
        var encodedRuns = new ArrayList<EncodedRun<T>>();
        extentsByValue.forEach((value, builder) -> {
            int[] extents = builder.build().toArray();
            int[] repeats = extents.length > 2 ? Arrays.copyOfRange(extents, 2, extents.length) : null;
            encodedRuns.add(new EncodedRun<>(extents[1], value, repeats));
        });
        return encodedRuns;
    }

    /**
     * Returns this table in a form that serializes equal values once even if they are not adjacent. It needs
     * values that define equals.
     */
    public RangeTable<T> withEncodedRepeats() {
        return new RangeTable<>(runs, values, true);
    }

    public static <T> RangeTable<T> generate(int rangeCount, IntFunction<T> valueOfRange) {
        var runs = new ArrayList<Run<T>>();
        T value = valueOfRange.apply(0);
        int start = 0;
        for (int range = 1; range < rangeCount; range++) {
            T nextValue = valueOfRange.apply(range);
            if (!Objects.deepEquals(value, nextValue)) {
                runs.add(new Run<>(range - start, value));
                value = nextValue;
                start = range;
            }
        }
        runs.add(new Run<>(rangeCount - start, value));
        return new RangeTable<>(runs);
    }

    public T get(int range) {
        return values.get(range);
    }

    public int getRangeCount() {
        return values.size();
    }

    /** Returns one value per run. */
    public Stream<T> streamValues() {
        return runs.stream().map(Run::value);
    }

    /** Applies function once per run. */
    public <R> RangeTable<R> map(Function<T, R> function) {
        var mapped = new ArrayList<Run<R>>();
        runs.forEach(run -> appendRun(mapped, run.length(), function.apply(run.value())));
        return new RangeTable<>(mapped);
    }

    /** Applies function once per stretch of ranges in which neither table changes. Both have the same range count. */
    public <U, R> RangeTable<R> combine(RangeTable<U> other, BiFunction<T, U, R> function) {
        var combined = new ArrayList<Run<R>>();
        Iterator<Run<U>> otherRuns = other.runs.iterator();
        int start = 0;
        int end = 0;
        int otherEnd = 0;
        for (Run<T> run : runs) {
            end += run.length();
            while (start < end) {
                otherEnd += otherEnd == start ? otherRuns.next().length() : 0;
                int length = Math.min(end, otherEnd) - start;
                appendRun(combined, length, function.apply(run.value(), other.get(start)));
                start += length;
            }
        }
        return new RangeTable<>(combined);
    }

    private static <T> void appendRun(List<Run<T>> runs, int length, T value) {
        boolean extendsLast =
                !runs.isEmpty() && Objects.deepEquals(runs.getLast().value(), value);
        runs.add(new Run<>(extendsLast ? runs.removeLast().length() + length : length, value));
    }

    public List<Run<T>> getRuns() {
        return runs;
    }
}
