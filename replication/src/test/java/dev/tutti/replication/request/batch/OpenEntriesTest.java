package dev.tutti.replication.request.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.batch.OpenEntries.OpenEntry;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenEntriesTest {
    private static final int MAX_COUNT = 10;
    private static final List<PartitionKey> KEYS = IntStream.range(0, 10 * MAX_COUNT)
            .mapToObj(OpenEntriesTest::createKey)
            .toList();

    private final OpenEntries entries = new OpenEntries(MAX_COUNT);

    private static PartitionKey createKey(int token) {
        return new PartitionKey(1, token, Bytes.EMPTY);
    }

    @Test
    void keepsTheLowestTimestampOfDroppedEntriesUntilAScanFindsNone() {
        KEYS.forEach(key -> entries.recordWrite(key, 1_000 - key.token(), 0));
        assertThat(entries.getCount()).isEqualTo(MAX_COUNT);
        KEYS.forEach(key -> entries.removeUpTo(key, Long.MAX_VALUE));

        entries.beginScan();
        assertThat(entries.findMinTimestamp()).isEqualTo(1_000 - KEYS.getLast().token());
        entries.completeScan();

        assertThat(entries.findMinTimestamp()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void givesEachStoredEntryAnAttemptAlthoughAllFail() {
        var attemptedKeys = new HashSet<PartitionKey>();
        for (int scanCount = 0; scanCount < KEYS.size() / MAX_COUNT; scanCount++) {
            entries.beginScan();
            KEYS.forEach(key -> entries.recordScanned(key, 1, 0));
            entries.completeScan();
            assertThat(entries.getCount()).isEqualTo(MAX_COUNT);
            failAttempts(MAX_COUNT).forEach(entry -> attemptedKeys.add(entry.key));
        }

        assertThat(attemptedKeys).containsExactlyInAnyOrderElementsOf(KEYS);
    }

    @Test
    void startsANewEntryAheadOfAFailedBacklog() {
        KEYS.forEach(key -> entries.recordWrite(key, 1, 0));
        var _ = failAttempts(MAX_COUNT);
        PartitionKey newKey = createKey(-1);

        entries.recordWrite(newKey, 2, 0);

        assertThat(failAttempts(2)).anyMatch(entry -> entry.key.equals(newKey));
    }

    @Test
    void needsARefillOnceHalfOfItsEntriesAreFinished() {
        KEYS.forEach(key -> entries.recordWrite(key, 1, 0));
        var _ = failAttempts(MAX_COUNT);
        assertThat(entries.needsRefill()).isFalse();

        KEYS.subList(0, MAX_COUNT / 2).forEach(key -> entries.removeUpTo(key, 1));
        assertThat(entries.needsRefill()).isTrue();

        entries.beginScan();
        entries.completeScan();
        assertThat(entries.needsRefill()).isFalse();
    }

    private List<OpenEntry> failAttempts(int count) {
        List<OpenEntry> started = entries.startDueEntries(count, 0, _ -> 0);
        for (OpenEntry entry : started) {
            entry.wasAttempted = true;
            entries.finishAttempt(entry, 0);
        }
        return started;
    }
}
