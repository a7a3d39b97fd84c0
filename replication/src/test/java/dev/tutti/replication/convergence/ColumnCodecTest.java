package dev.tutti.replication.convergence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ColumnCodecTest {
    private static final List<ToLongFunction<Long>> COLUMNS = List.of(value -> value, _ -> Long.MIN_VALUE);

    @Property
    void decodesWhatItEncodes(@ForAll List<Long> values) {
        long[][] columns = ColumnCodec.decode(ColumnCodec.encode(values, COLUMNS), COLUMNS.size());

        assertThat(Arrays.stream(columns[0]).boxed().toList()).isEqualTo(values);
        assertThat(Arrays.stream(columns[1])).hasSameSizeAs(values).allMatch(value -> value == Long.MIN_VALUE);
    }

    @Test
    void encodesEvenlySpacedValuesInConstantSize() {
        List<Long> values =
                LongStream.range(0, 4096).map(index -> 1 + 4 * index).boxed().toList();

        assertThat(ColumnCodec.encode(values, COLUMNS)).hasSizeLessThan(32);
    }

    @Test
    void refusesTruncatedInput() {
        byte[] encoded = ColumnCodec.encode(List.of(1L, 5L, 6L), COLUMNS);

        assertThatThrownBy(() -> ColumnCodec.decode(Arrays.copyOf(encoded, encoded.length - 1), COLUMNS.size()))
                .isInstanceOf(MalformedDataException.class);
    }
}
