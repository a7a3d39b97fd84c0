package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** An immutable value per range. Adjacent equal values share one object and are serialized once. */
public final class RangeTable<T> {
    /** Adjacent ranges with equal values. */
    public record Run<T>(int length, T value) {}

    private final List<Run<T>> runs;
    private final List<T> values = new ArrayList<>();

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    RangeTable(List<Run<T>> runs) {
        this.runs = List.copyOf(runs);
        runs.forEach(run -> values.addAll(Collections.nCopies(run.length(), run.value())));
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
        var mapped = new RangeTable<>(runs.stream()
                .map(run -> new Run<>(run.length(), function.apply(run.value())))
                .toList());
        return generate(getRangeCount(), mapped::get);
    }

    @JsonValue
    public List<Run<T>> getRuns() {
        return runs;
    }
}
