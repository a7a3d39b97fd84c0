package dev.tutti.bench.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CounterWorkloadTest {
    @Test
    void acceptsOnlyValuesBetweenAcknowledgedAndUnknownIncrements() {
        var violations = new Violations();

        LongStream.rangeClosed(8, 13).forEach(value -> CounterWorkload.checkValue(1, value, 10, 2, violations));

        assertThat(violations.summarize().counts())
                .isEqualTo(Map.of(ViolationKind.LOST_WRITE, 2L, ViolationKind.INVALID_RESULT, 1L));
    }
}
