package dev.tutti.bench.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import org.junit.jupiter.api.Test;

class TailAnalyzerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;

    private final long originNanos = System.nanoTime();
    private final TailAnalyzer analyzer = new TailAnalyzer(2, originNanos, 30);

    @Test
    void explainsTheSlowestPercentOfAllSessions() {
        for (int count = 0; count < 396; count++) {
            recordRequest(0, count, 0, 1, false);
        }
        recordRequest(1, 100, 0, 100, true);
        recordRequest(1, 100, 0, 110, false);
        recordRequest(1, 400, 90, 120, false);
        recordRequest(1, 700, 0, 130, false);

        List<TailSecond> seconds = analyzer.explainSeconds(
                originNanos + SECOND,
                List.of(
                        createStall("log", 100, 200, false),
                        createStall("loop", 450, 520, true),
                        createStall("loop", 700, 780, true)));

        assertThat(seconds).singleElement().satisfies(second -> {
            assertThat(List.of(second.endSeconds(), second.p99Millis(), second.maxMillis()))
                    .containsExactly(31.0, 100.0, 130.0);
            assertThat(second.causePercents())
                    .containsOnly(
                            entry("log", 25.0),
                            entry(TailAnalyzer.NO_CAUSE, 25.0),
                            entry(TailAnalyzer.SENDER_CAUSE, 25.0),
                            entry("loop", 25.0));
        });
    }

    @Test
    void returnsEachSecondOnceAndKeepsTheStallsOfAnUnfinishedOne() {
        recordRequest(0, 100, 0, 100, false);
        recordRequest(0, 1_100, 0, 100, false);

        assertThat(analyzer.explainSeconds(
                        originNanos + 1_500 * MILLISECOND, List.of(createStall("loop", 1_100, 1_200, true))))
                .extracting(TailSecond::endSeconds)
                .containsExactly(31.0);
        assertThat(analyzer.explainSeconds(originNanos + 3 * SECOND, List.of()))
                .singleElement()
                .satisfies(second -> assertThat(second.causePercents()).containsOnlyKeys("loop"));
    }

    private void recordRequest(int session, long startMillis, long delayMillis, long latencyMillis, boolean isWrite) {
        long startNanos = originNanos + startMillis * MILLISECOND;
        analyzer.getSession(session)
                .recordRequest(
                        startNanos,
                        startNanos + delayMillis * MILLISECOND,
                        startNanos + latencyMillis * MILLISECOND,
                        isWrite);
    }

    private ObservedStall createStall(String cause, long startMillis, long endMillis, boolean delaysReads) {
        long originMicros = ObservedStall.convertToMicros(originNanos);
        return new ObservedStall(
                cause, originMicros + startMillis * 1000, originMicros + endMillis * 1000, delaysReads);
    }
}
