package dev.tutti.server.stall;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tutti.server.stall.Stall.Cause;
import dev.tutti.server.stall.ThreadProbe.Counters;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final long MILLISECOND = 1_000_000;

    private final StallLog log = new StallLog();
    private Counters counters = new Counters(0, 0, 0, 0);
    private final StallDetector detector = new StallDetector(log, "shard", false, () -> counters);

    @Test
    void recordsNoShortIterationOrWakeup() {
        detector.recordWakeup(0, MILLISECOND);
        detector.recordIteration(0, MILLISECOND, 0, 0);

        assertThat(listStalls()).isEmpty();
    }

    @Test
    void tellsOneLongTaskFromAQueueAndFromBackgroundSteps() {
        detector.recordTask("long", 0, 3 * MILLISECOND);
        detector.recordIteration(0, 4 * MILLISECOND, 4 * MILLISECOND, 0);
        detector.recordTask("short", 0, MILLISECOND);
        detector.recordIteration(0, 4 * MILLISECOND, 4 * MILLISECOND, 0);
        detector.recordTask("step", 0, 3 * MILLISECOND);
        detector.recordIteration(0, 4 * MILLISECOND, 4 * MILLISECOND, 3 * MILLISECOND);

        assertThat(listStalls())
                .extracting(Stall::cause, Stall::task, Stall::durationMicros)
                .containsExactly(
                        tuple(Cause.TASK, "long", 4_000L),
                        tuple(Cause.QUEUE, "short", 4_000L),
                        tuple(Cause.BACKGROUND_STEP, "step", 4_000L));
    }

    @Test
    void blamesOtherThreadsOnlyForTimeInTheRunQueue() {
        counters = new Counters(3 * MILLISECOND, 0, 0, 0);
        detector.recordIteration(0, 4 * MILLISECOND, MILLISECOND, 0);
        detector.recordIteration(0, 4 * MILLISECOND, MILLISECOND, 0);
        detector.recordWakeup(0, 4 * MILLISECOND);
        counters = new Counters(6 * MILLISECOND, 0, 0, 0);
        detector.recordWakeup(0, 4 * MILLISECOND);

        assertThat(listStalls())
                .extracting(Stall::cause)
                .containsExactly(Cause.PREEMPTED, Cause.SUSPENDED, Cause.LATE_WAKEUP, Cause.PREEMPTED);
    }

    @Test
    void blamesTheCollectorFromItsFirstPauseToTheEndOfItsCycle() {
        for (Counters next : List.of(
                new Counters(0, 1, 0, 0),
                new Counters(0, 1, 1, 0),
                new Counters(0, 1, 1, 0),
                new Counters(0, 1, 3, 1),
                new Counters(0, 1, 3, 1))) {
            counters = next;
            detector.recordIteration(0, 4 * MILLISECOND, 4 * MILLISECOND, 0);
        }

        assertThat(listStalls())
                .extracting(Stall::cause)
                .containsExactly(Cause.COLD_CODE, Cause.GC, Cause.GC, Cause.GC, Cause.QUEUE);
    }

    @Test
    void recordsOnlyTheSlowWritesOfTheLog() {
        var logDetector = new StallDetector(log, "log", true, () -> counters);

        logDetector.recordTask("write", MILLISECOND, MILLISECOND);
        logDetector.recordTask("write", 3 * MILLISECOND, 2 * MILLISECOND);
        logDetector.recordIteration(0, 3 * MILLISECOND, 0, 0);

        assertThat(listStalls())
                .extracting(Stall::cause, Stall::durationMicros)
                .containsExactly(tuple(Cause.LOG_SYNC, 2_000L));
    }

    @Test
    void keepsTheLatestStalls() {
        for (int index = 0; index < StallLog.CAPACITY + 10; index++) {
            log.recordStall(new Stall(index, 1, Cause.QUEUE, "shard", false, ""));
        }

        assertThat(listStalls()).hasSize(StallLog.CAPACITY).first().returns(10L, Stall::startMicros);
        assertThat(log.listStalls(StallLog.CAPACITY + 8)).hasSize(2);
    }

    @Test
    void explainsARequestByTheCauseThatCoversTheMostOfIt() {
        var index = new StallIndex(List.of(
                new Stall(0, 12_000, Cause.TASK, "shard", false, "long"),
                new Stall(12_000, 2_000, Cause.QUEUE, "shard", false, ""),
                new Stall(14_000, 2_000, Cause.QUEUE, "shard", false, ""),
                new Stall(20_000, 5_000, Cause.LOG_SYNC, "log", true, "")));

        assertThat(index.findCause(8_000, 13_000, false)).isEqualTo("TASK");
        assertThat(index.findCause(9_000, 16_000, false)).isEqualTo("QUEUE");
        assertThat(index.findCause(15_000, 25_000, true)).isEqualTo("LOG_SYNC");
        assertThat(index.findCause(15_000, 25_000, false)).isEqualTo(StallIndex.OTHER_CAUSE);
    }

    private List<Stall> listStalls() {
        return log.listStalls(Long.MIN_VALUE);
    }
}
