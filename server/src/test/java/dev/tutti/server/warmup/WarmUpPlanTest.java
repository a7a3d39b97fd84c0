package dev.tutti.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.warmup.WarmUp.Demand;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpPlanTest {
    @Test
    void omitsRehearsalsOnlyForAReturnUnderLoadOnFourOrFiveProcessors() {
        assertThat(List.of(2, 4, 5, 6))
                .map(processorCount ->
                        new Demand(1e5, false).choosePlan(processorCount).hasRehearsals())
                .containsExactly(true, false, false, true);
        assertThat(List.of(new Demand(0, false), new Demand(0, true), new Demand(1e5, true)))
                .allMatch(demand -> demand.choosePlan(4).hasRehearsals());
    }
}
