package dev.tutti.server.internode;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossEstimateTest {
    private final LossEstimate estimate = new LossEstimate();

    @Test
    void ignoresTheRetransmissionsOfAHealthyPath() {
        assertThat(runTick(10, 3)).as("few").isFalse();
        assertThat(runTick(20_000, 10)).as("a small share").isFalse();
    }

    @Test
    void addsUpTheLossesOfALightlyUsedPath() {
        for (int tick = 0; tick < 4; tick++) {
            assertThat(runTick(20, 1)).isFalse();
        }
        assertThat(runTick(20, 1)).isTrue();
    }

    @Test
    void reportsHeavyLossAfterOneTickAndUntilItHasEnded() {
        assertThat(runTick(2_000, 100)).isTrue();
        assertThat(runTick(2_000, 0)).isTrue();
        for (int tick = 0; tick < 20; tick++) {
            runTick(2_000, 0);
        }
        assertThat(estimate.isLossy()).isFalse();
    }

    private boolean runTick(int sendCount, int retransmissionCount) {
        for (int i = 0; i < sendCount; i++) {
            estimate.recordSend();
        }
        estimate.recordRetransmissions(retransmissionCount);
        estimate.handleTick();
        return estimate.isLossy();
    }
}
