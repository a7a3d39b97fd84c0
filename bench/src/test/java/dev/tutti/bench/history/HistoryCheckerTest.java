package dev.tutti.bench.history;

import static dev.tutti.bench.history.Event.Level.ALL;
import static dev.tutti.bench.history.Event.Level.ONE;
import static dev.tutti.bench.history.Event.Level.QUORUM;
import static dev.tutti.bench.history.Event.Outcome.REFUSED;
import static dev.tutti.bench.history.Event.Outcome.SUCCESS;
import static dev.tutti.bench.history.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.history.Event.ResultRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each helper appends an event that starts after the previous one has ended. */
class HistoryCheckerTest {
    private static final int ROW_0 = Event.maskRows(0, 1);
    private static final int ROW_1 = Event.maskRows(1, 2);

    @TempDir
    Path directory;

    private final List<Event> events = new ArrayList<>();
    private HistoryChecker checker = new HistoryChecker(3, 0, false, List.of());
    private int pageSize;
    private boolean reversed;

    @Test
    void acceptsUnknownWriteThatAppearsLate() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        addUpdate(ROW_0, 2, 20, QUORUM, UNKNOWN);
        addRead(QUORUM, 0, createRow(0, 1));
        addRead(QUORUM, 0, createRow(0, 2));
        addRead(ONE, 0);

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void ordersByTimestampThenDeleteThenValue() throws IOException {
        addUpdate(ROW_0 | ROW_1, 2, 20, QUORUM, SUCCESS);
        addUpdate(ROW_0 | ROW_1, 1, 20, QUORUM, SUCCESS);
        addUpdate(ROW_0 | ROW_1, 3, 10, QUORUM, SUCCESS);
        addDelete(ROW_1, 20, SUCCESS);
        addRead(QUORUM, 0, createRow(0, 2));
        assertThat(findViolations()).isEmpty();

        addRead(QUORUM, 0, createRow(0, 1));
        assertThat(findViolations()).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void detectsRowSkippedByLimitButNotRowBeyondIt() throws IOException {
        addUpdate(ROW_0 | ROW_1, 1, 10, QUORUM, SUCCESS);
        addRead(QUORUM, 1, createRow(0, 1));
        assertThat(findViolations()).isEmpty();

        addRead(QUORUM, 1, createRow(1, 1));
        assertThat(findViolations()).containsExactly(ViolationKind.LOST_WRITE);
    }

    @Test
    void appliesLimitAndOrderOfReversedRead() throws IOException {
        addUpdate(ROW_0 | ROW_1, 1, 10, QUORUM, SUCCESS);
        reversed = true;
        addRead(QUORUM, 0, createRow(1, 1), createRow(0, 1));
        addRead(QUORUM, 1, createRow(1, 1));
        assertThat(findViolations()).isEmpty();

        addRead(QUORUM, 1, createRow(0, 1));
        addRead(QUORUM, 0, createRow(0, 1), createRow(1, 1));
        assertThat(findViolations()).containsExactlyInAnyOrder(ViolationKind.LOST_WRITE, ViolationKind.INVALID_RESULT);
    }

    @Test
    void requiresAtomicityWithinRowsOfPagedRead() throws IOException {
        addUpdate(ROW_0 | ROW_1, 1, 10, QUORUM, UNKNOWN);
        pageSize = 1;
        addRead(ONE, 0, createLastRowOfPage(0, 1));
        assertThat(findViolations()).isEmpty();

        addRead(ONE, 0, new ResultRow(0, 1, 0, true));
        assertThat(findViolations()).containsExactly(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void acceptsWriteBetweenPagesButNotWithinOne() throws IOException {
        addUpdate(Event.maskRows(0, 3), 1, 10, QUORUM, SUCCESS);
        addUpdate(Event.maskRows(0, 3), 2, 20, QUORUM, UNKNOWN);
        addRead(ONE, 0, createRow(0, 1), createLastRowOfPage(1, 1), createRow(2, 2));
        reversed = true;
        addRead(ONE, 0, createLastRowOfPage(2, 1), createRow(1, 2), createRow(0, 2));
        assertThat(findViolations()).isEmpty();

        pageSize = 2;
        addRead(ONE, 0, createRow(2, 1), createLastRowOfPage(1, 2), createRow(0, 2));
        assertThat(findViolations()).containsExactly(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void detectsRowAbsentBetweenPagesOnlyIfBothShowItsWrite() throws IOException {
        addUpdate(Event.maskRows(2, 3), 1, 10, QUORUM, UNKNOWN);
        addUpdate(Event.maskRows(0, 3), 2, 20, QUORUM, UNKNOWN);
        addRead(ONE, 0, createLastRowOfPage(0, 2), createRow(2, 1));
        assertThat(findViolations()).isEmpty();

        addRead(ONE, 0, createLastRowOfPage(0, 2), createRow(2, 2));
        assertThat(findViolations()).containsExactly(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void detectsPartitionMissingFromScanOrOutsideItsRange() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        addEvent(Event.Type.SCAN, Event.ALL_CELLS, 0, 0, 0, QUORUM, SUCCESS);
        addEvent(Event.Type.SCAN, 0, 0, 0, 0, QUORUM, SUCCESS, createRow(0, 1));

        assertThat(findViolations()).containsExactlyInAnyOrder(ViolationKind.LOST_WRITE, ViolationKind.INVALID_RESULT);
    }

    @Test
    void requiresAllRowsOfUpdateOnceQuorumReadHasShownOne() throws IOException {
        addUpdate(ROW_0 | ROW_1, 1, 10, QUORUM, UNKNOWN);
        addRead(QUORUM, 1, createRow(0, 1));
        addEvent(Event.Type.READ, ROW_1, 0, 0, 0, QUORUM, SUCCESS);

        assertThat(findViolations()).containsExactly(ViolationKind.NON_MONOTONIC_READ);
    }

    @Test
    void requiresWriteAtOneOnlyInReadAtAll() throws IOException {
        addUpdate(ROW_0, 1, 10, ONE, SUCCESS);
        addRead(QUORUM, 0);
        assertThat(findViolations()).isEmpty();

        addRead(ALL, 0);
        assertThat(findViolations()).containsExactly(ViolationKind.LOST_WRITE);

        checker = new HistoryChecker(3, 0, true, List.of());
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void detectsUndoneRangeDelete() throws IOException {
        addUpdate(ROW_1, 1, 10, QUORUM, SUCCESS);
        addDelete(Event.maskRows(0, 4), 20, SUCCESS);
        addRead(QUORUM, 0, createRow(1, 1));

        assertThat(findViolations()).containsExactly(ViolationKind.UNDONE_DELETE);
    }

    @Test
    void detectsReadGoingBackwardsAfterObservedDelete() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        addDelete(ROW_0, 20, UNKNOWN);
        addRead(QUORUM, 0);
        addRead(QUORUM, 0, createRow(0, 1));

        assertThat(findViolations()).containsExactly(ViolationKind.NON_MONOTONIC_READ);
    }

    @Test
    void detectsRefusedUpdateAndRefusedDelete() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, REFUSED);
        addUpdate(ROW_1, 2, 10, QUORUM, SUCCESS);
        addDelete(ROW_1, 20, REFUSED);
        addRead(QUORUM, 0, createRow(0, 1));

        assertThat(findViolations()).containsExactly(ViolationKind.LOST_WRITE, ViolationKind.REFUSED_WRITE_VISIBLE);
    }

    @Test
    void detectsPartOfWrite() throws IOException {
        addUpdate(ROW_0 | ROW_1, 1, 10, QUORUM, UNKNOWN);
        addRead(ONE, 0, createRow(0, 1));

        assertThat(findViolations()).containsExactly(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void detectsValueReadBeforeItWasSent() throws IOException {
        addRead(ONE, 0, createRow(0, 1));
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);

        assertThat(findViolations()).containsExactly(ViolationKind.INVALID_RESULT);
    }

    @Test
    void detectsAcknowledgementWithoutReachableQuorum() throws IOException {
        checker = new HistoryChecker(3, 0, false, List.of(new HistoryChecker.Outage(0, 1000, 1)));
        addUpdate(ROW_0, 1, 10, ONE, SUCCESS);
        assertThat(findViolations()).isEmpty();

        addUpdate(ROW_0, 2, 20, QUORUM, SUCCESS);
        assertThat(findViolations()).containsExactly(ViolationKind.FALSE_ACKNOWLEDGEMENT);
    }

    @Test
    void detectsReplicasThatDifferInFinalReads() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        addEvent(Event.Type.FINAL_READ, Event.ALL_CELLS, 0, 0, 0, ONE, SUCCESS);
        addEvent(Event.Type.FINAL_READ, Event.ALL_CELLS, 0, 0, 0, ALL, SUCCESS, createRow(0, 1));

        assertThat(findViolations()).containsExactly(ViolationKind.DIVERGENT_REPLICAS);
    }

    @Test
    void appliesClockUncertaintyOnlyBetweenRecorders() throws IOException {
        checker = new HistoryChecker(3, 1_000_000, false, List.of());
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        addRead(QUORUM, 0);
        var files = List.of(writeFile(events.subList(0, 1)), writeFile(events.subList(1, 2)));

        assertThat(checker.checkFiles(files).violations().counts()).isEmpty();
        assertThat(findViolations()).containsExactly(ViolationKind.LOST_WRITE);
    }

    @Test
    void failsWithoutFinalReads() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);

        assertThat(checker.checkFiles(List.of(writeFile(events))).hasPassed()).isFalse();
    }

    @Test
    void rejectsTruncatedFile() throws IOException {
        addUpdate(ROW_0, 1, 10, QUORUM, SUCCESS);
        Path file = writeFile(events);
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 30));

        assertThatThrownBy(() -> checker.checkFiles(List.of(file))).isInstanceOf(IOException.class);
    }

    private static ResultRow createRow(int row, long value) {
        return new ResultRow(row, value, value, false);
    }

    private static ResultRow createLastRowOfPage(int row, long value) {
        return new ResultRow(row, value, value, true);
    }

    private void addUpdate(int cellMask, long value, long timestampMicros, Event.Level level, Event.Outcome outcome) {
        addEvent(Event.Type.UPDATE, cellMask, value, timestampMicros, 0, level, outcome);
    }

    private void addDelete(int cellMask, long timestampMicros, Event.Outcome outcome) {
        addEvent(Event.Type.DELETE, cellMask, 100L + events.size(), timestampMicros, 0, QUORUM, outcome);
    }

    private void addRead(Event.Level level, int limit, ResultRow... rows) {
        addEvent(Event.Type.READ, Event.ALL_CELLS, 0, 0, limit, level, SUCCESS, rows);
    }

    private void addEvent(
            Event.Type type,
            int cellMask,
            long value,
            long timestampMicros,
            int limit,
            Event.Level level,
            Event.Outcome outcome,
            ResultRow... rows) {
        long startMicros = 1000L * (events.size() + 1);
        events.add(new Event(
                new RecordedRequest(type, 1, cellMask, value, timestampMicros, limit, pageSize, reversed, level),
                startMicros,
                startMicros + 500,
                outcome,
                "",
                List.of(rows)));
    }

    private Set<ViolationKind> findViolations() throws IOException {
        return checker.checkFiles(List.of(writeFile(events)))
                .violations()
                .counts()
                .keySet();
    }

    private Path writeFile(List<Event> content) throws IOException {
        Path file = Files.createTempDirectory(directory, "recorder").resolve("history.gz");
        try (var history = new HistoryFile(file)) {
            content.forEach(history::append);
        }
        return file;
    }
}
