package dev.tutti.cluster.absence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.NodeStatus;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class AbsenceTimersTest {
    private static final int NODE_ID = 3;

    /** One interval is one nanosecond. */
    private final AbsenceTimers timers = new AbsenceTimers(1);

    private long nowNanos;

    @Test
    void doublesDelayAfterEachInclusionUpToLimit() {
        for (long expectedNanos : new long[] {10, 20, 40, 80, 160, 320, 320}) {
            assertThat(measureFlap()).isEqualTo(expectedNanos);
        }
    }

    @Test
    void forgetsFlapsOfNodeThatStaysUp() {
        var _ = measureFlap();
        nowNanos += 600;

        assertThat(measureFlap()).isEqualTo(10);
    }

    @Test
    void restartsDelayWhenNodeAnswers() {
        timers.recordStatus(NODE_ID, NodeStatus.DOWN, 0);
        timers.recordStatus(NODE_ID, NodeStatus.SERVING, 8);
        timers.recordStatus(NODE_ID, NodeStatus.DOWN, 9);

        assertThat(timers.isOverdue(NODE_ID, NodeStatus.DOWN, 18)).isFalse();
        assertThat(timers.isOverdue(NODE_ID, NodeStatus.DOWN, 19)).isTrue();
    }

    @Test
    void continuesDelayAcrossFailedStarts() {
        timers.recordStatus(NODE_ID, NodeStatus.DOWN, 0);
        timers.recordStatus(NODE_ID, NodeStatus.STARTING, 8);

        assertThat(timers.isOverdue(NODE_ID, NodeStatus.DOWN, 10)).isTrue();
        assertThat(timers.isOverdue(NODE_ID, NodeStatus.STARTING, 59)).isFalse();
        assertThat(timers.isOverdue(NODE_ID, NodeStatus.STARTING, 60)).isTrue();
    }

    /** Takes the node down until it is excluded, includes it again, and returns the delay of the exclusion. */
    private long measureFlap() {
        long startNanos = nowNanos;
        timers.recordStatus(NODE_ID, NodeStatus.DOWN, nowNanos);
        while (!timers.isOverdue(NODE_ID, NodeStatus.DOWN, nowNanos)) {
            nowNanos++;
        }
        timers.recordExclusions(BitSet.valueOf(new long[] {1 << NODE_ID}), nowNanos);
        timers.recordStatus(NODE_ID, NodeStatus.SERVING, nowNanos);
        timers.recordExclusions(new BitSet(), nowNanos);
        return nowNanos - startNanos;
    }
}
