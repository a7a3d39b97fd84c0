package dev.tutti.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.Transfer;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTallyTest {
    private final CatchUpTally tally = new CatchUpTally();

    @Test
    void retainsFinishedShardsUntilTheLastHasFinished() {
        assertThat(tally.updateCatchUps(List.of(createPart(90, 100), createPart(10, 100))))
                .isEqualTo(createPart(100, 200));
        assertThat(tally.updateCatchUps(List.of(List.of(), createPart(20, 100))))
                .isEqualTo(createPart(120, 200));
        assertThat(tally.updateCatchUps(List.of(List.of(), createPart(30, 100))))
                .isEqualTo(createPart(130, 200));
        assertThat(tally.updateCatchUps(List.of(List.of(), List.of()))).isEmpty();
        assertThat(tally.updateCatchUps(List.of(List.of(), createPart(0, 100)))).isEqualTo(createPart(0, 100));
    }

    @Test
    void addsAShardsFurtherCatchUpToItsFirst() {
        tally.updateCatchUps(List.of(createPart(90, 100)));

        assertThat(tally.updateCatchUps(List.of(createPart(1, 5)))).isEqualTo(createPart(101, 105));
    }

    private static List<Transfer> createPart(int completedRangeCount, int totalRangeCount) {
        return List.of(new Transfer("zolt", completedRangeCount, totalRangeCount, 0, -1, ""));
    }
}
