package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadCountPolicyTest {
    private long nowNanos = 1_000_000_000;
    private ThreadCountPolicy policy = new ThreadCountPolicy(6, 8, nowNanos);
    private boolean favorsLatency;
    private long lostMicros;

    @Test
    void keepsOneThreadThatIsBusyWithSmallBatches() {
        runIterations(5_000, 100, 100, 40);

        assertThat(policy.getThreadCount()).isOne();
    }

    @Test
    void usesAllThreadsWhileTheyAreFullAndOneAgainAfterwards() {
        runIterations(200, 500, 500, 400);
        assertThat(policy.getThreadCount()).isEqualTo(6);

        runIterations(4_500, 250, 100, 10);
        assertThat(policy.getThreadCount()).isOne();
    }

    @Test
    void waitsLongerAfterEachDecreaseThatFilledAThread() {
        int decreaseCount = 0;

        for (int step = 0; step < 2_000; step++) {
            if (policy.getThreadCount() == 1) {
                decreaseCount++;
                while (policy.getThreadCount() == 1) {
                    runIterations(1, 500, 500, 200);
                }
            }
            runIterations(10, 250, 200, 60);
        }

        assertThat(decreaseCount).isBetween(2, 4);
    }

    @Test
    void keepsThreadsThatBurstsOfWorkNeed() {
        policy.setThreadCount(2, nowNanos);

        for (int burst = 0; burst < 20; burst++) {
            runIterations(400, 250, 200, 50);
            runIterations(60, 250, 200, 150);

            assertThat(policy.getThreadCount()).isEqualTo(2);
        }
    }

    @Test
    void addsThreadsWhenAnOverloadedOneGetsOnlyHalfOfItsProcessor() {
        runIterations(200, 4_000, 2_000, 1_800);

        assertThat(policy.getThreadCount()).isEqualTo(6);
    }

    @Test
    void keepsItsThreadsIfTheirWorkWouldNotFitInTheTimeThatFewerGet() {
        policy = new ThreadCountPolicy(3, 4, nowNanos);
        policy.setThreadCount(3, nowNanos);
        lostMicros = 100;

        // The first of two threads would need 80% of the time, and get 75%.
        runIterations(5_000, 400, 250, 160);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void addsAThreadWhenOneIsFullInTheTimeThatItGets() {
        lostMicros = 100;

        runIterations(30, 400, 300, 270);

        assertThat(policy.getThreadCount()).isEqualTo(2);
    }

    @Test
    void addsAThreadWhenTasksLeaveLittleRoom() {
        runIterations(30, 200, 190, 170);

        assertThat(policy.getThreadCount()).isEqualTo(2);
    }

    @Test
    void spreadsAModerateLoadOverTheReservedProcessorsIfItFavorsLatency() {
        favorsLatency = true;

        runIterations(200, 250, 150, 60);
        assertThat(policy.getThreadCount()).isOne();

        runIterations(200, 250, 200, 120);
        assertThat(policy.getThreadCount()).isEqualTo(3);

        // Two threads would be 45% busy, and one would soon be added again.
        runIterations(30_000, 250, 200, 75);
        assertThat(policy.getThreadCount()).isEqualTo(3);

        runIterations(200, 250, 200, 170);
        assertThat(policy.getThreadCount()).isEqualTo(6);

        runIterations(4_500, 2_500, 30, 10);
        assertThat(policy.getThreadCount()).isOne();
    }

    @Test
    void takesTheLastProcessorOnlyUnderOverload() {
        policy = new ThreadCountPolicy(2, 2, nowNanos);

        runIterations(200, 500, 500, 400);
        assertThat(policy.getThreadCount()).isOne();

        runIterations(200, 2_000, 2_000, 1_800);
        assertThat(policy.getThreadCount()).isEqualTo(2);
    }

    @Test
    void pausesOnlyAThreadThatIsNeitherIdleNorFull() {
        assertThat(computeSteadyPauseNanos(30_000, false)).isNotPositive();
        assertThat(computeSteadyPauseNanos(150_000, false)).isPositive();
        assertThat(computeSteadyPauseNanos(150_000, true)).isNotPositive();
        assertThat(computeSteadyPauseNanos(400_000, false)).isNotPositive();
    }

    private static long computeSteadyPauseNanos(long cpuNanos, boolean hasTasksLeft) {
        var pacer = new Pacer();
        long pauseNanos = 0;
        for (int index = 0; index < 100; index++) {
            pauseNanos = pacer.computePauseNanos(new Iteration(0, cpuNanos, 0, 0, 0, hasTasksLeft));
        }
        return pauseNanos;
    }

    /** Every active thread runs iterations of the same shape for durationMillis. */
    private void runIterations(long durationMillis, long periodMicros, long cpuMicros, long workMicros) {
        for (long micros = 0; micros < durationMillis * 1000; micros += periodMicros) {
            nowNanos += periodMicros * 1000;
            for (int thread = 0; thread < policy.getThreadCount(); thread++) {
                var _ = policy.recordIteration(
                        thread,
                        new Iteration(nowNanos, cpuMicros * 1000, workMicros * 1000, 0, lostMicros * 1000, false),
                        favorsLatency);
            }
        }
    }
}
