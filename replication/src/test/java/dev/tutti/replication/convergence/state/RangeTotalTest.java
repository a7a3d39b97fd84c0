package dev.tutti.replication.convergence.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.transfer.HlcIntervals;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scan skips HLC times whose interval the total has since dropped from its counted times. */
class RangeTotalTest {
    private static final int PEER_NODE_ID = 1;
    private static final int OTHER_PEER_NODE_ID = 2;
    private static final HlcIntervals SKIPPED_TIMES = HlcIntervals.of(100, 200);

    private final RangeTotal total = new RangeTotal(new WriteSums(1, /* bucketMicros= */ 10, 0), 0);

    @BeforeEach
    void dropSkippedInterval() {
        total.startCounting(0);
        assertThat(total.registerSkippedTimes(PEER_NODE_ID, SKIPPED_TIMES).bounds())
                .isEqualTo(SKIPPED_TIMES.bounds());
        for (long hlcTime = 1000; hlcTime < 5000; hlcTime += 100) {
            total.recordUncountedAtoms(HlcIntervals.ALL.remove(hlcTime, hlcTime));
        }
        assertThat(total.registerSkippedTimes(OTHER_PEER_NODE_ID, SKIPPED_TIMES).bounds())
                .isEmpty();
    }

    @Test
    void keepsScanValidAfterAtomsAtOtherTimes() {
        assertThat(total.canSkipTimes(PEER_NODE_ID, SKIPPED_TIMES)).isTrue();
    }

    @Test
    void invalidatesScanAfterAtomAtSkippedTime() {
        total.recordUncountedAtoms(HlcIntervals.ALL.remove(200, 200));

        assertThat(total.canSkipTimes(PEER_NODE_ID, SKIPPED_TIMES)).isFalse();
    }

    @Test
    void keepsScanInvalidAfterPeerOpensAnother() {
        total.recordUncountedAtoms(HlcIntervals.ALL.remove(150, 150));
        var _ = total.registerSkippedTimes(PEER_NODE_ID, HlcIntervals.ALL);

        assertThat(total.canSkipTimes(PEER_NODE_ID, SKIPPED_TIMES)).isFalse();
    }
}
