package dev.tutti.replication.convergence.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteSumsTest {
    private static final long BUCKET_MICROS = 100;

    private final WriteSums sums = new WriteSums(2, BUCKET_MICROS, 1_000);

    @Test
    void countsWritesUpToAndIncludingHlcTimePerSlot() {
        sums.add(0, 1_100, 1);
        sums.add(0, 1_101, 2);
        sums.add(1, 1_050, 4);
        sums.add(0, 1_201, 8);
        sums.closeUpTo(1_200);

        assertThat(sums.getTotal(0, 1_000)).isZero();
        assertThat(sums.getTotal(0, 1_100)).isEqualTo(1);
        assertThat(sums.getTotal(0, 1_200)).isEqualTo(3);
        assertThat(sums.getTotal(1, 1_200)).isEqualTo(4);
    }

    @Test
    void hasNoTotalAboveClosedTimestampOrBetweenBuckets() {
        sums.closeUpTo(1_200);

        assertThat(sums.hasTotalAt(1_200)).isTrue();
        assertThat(sums.hasTotalAt(1_150)).isFalse();
        assertThat(sums.hasTotalAt(1_300)).isFalse();
    }

    @Test
    void countsWriteFarAheadOfClosedTimestampNoLaterThanItsHlcTime() {
        sums.add(0, 1_000_000, 7);
        sums.closeUpTo(1_000_000);

        assertThat(sums.getTotal(0, 1_000_000)).isEqualTo(7);
    }

    @Test
    void countsWriteBeyondOpenBucketsInNoTotalBelowItsHlcTime() {
        sums.add(0, 1_100, 1);
        sums.add(0, 50_050, 2);
        sums.add(1, 50_100, 4);
        sums.add(0, 90_000, 8);
        assertThat(sums.getLastWriteHlcTime(0)).isEqualTo(90_000);

        sums.closeUpTo(50_000);
        assertThat(sums.getTotal(0, 50_000)).isEqualTo(1);
        assertThat(sums.getTotal(1, 50_000)).isZero();

        sums.add(0, 50_100, 16);
        sums.closeUpTo(100_000);
        assertThat(sums.getTotal(0, 50_000)).isEqualTo(1);
        assertThat(sums.getTotal(0, 89_900)).isEqualTo(19);
        assertThat(sums.getTotal(0, 90_000)).isEqualTo(27);
        assertThat(sums.getTotal(1, 50_100)).isEqualTo(4);
    }

    @Test
    void forgetsOldBucketsButKeepsTheirSums() {
        for (long hlcTime = 1_100; hlcTime <= 11_000; hlcTime += BUCKET_MICROS) {
            sums.add(0, hlcTime, 1);
            sums.closeUpTo(hlcTime);
        }

        assertThat(sums.hasTotalAt(1_100)).isFalse();
        assertThat(sums.hasTotalAt(10_000)).isTrue();
        assertThat(sums.getTotal(0, 10_000)).isEqualTo(90);
    }
}
