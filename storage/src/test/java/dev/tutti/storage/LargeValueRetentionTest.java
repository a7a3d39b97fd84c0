package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

/** The engine must release a flushed large value, or count it. */
class LargeValueRetentionTest {
    private static final PartitionKey KEY = createKey(0);
    private static final int VALUE_BYTES = 2 << 20;

    private final EngineFixture fixture =
            new EngineFixture(1, StorageSettings.createDefault(EngineFixture.RANGE_COUNT, 100 << 20));

    @Test
    void releasesFlushedWriteToCachedPartition() {
        fixture.write(createInsert(KEY, 0, 10));
        fixture.await(fixture.startRead(EngineFixture.createFullRead(KEY)));
        WeakReference<byte[]> rows = writeLargeValue();
        fixture.await(fixture.engine.flush());

        System.gc();

        assertThat(rows.refersTo(null)).as("the write was collected").isTrue();
    }

    @Test
    void countsRetainedMemtableValueBesideFourCopiesOfScan() {
        var _ = writeLargeValue();

        try (PartitionScanner scanner = fixture.engine.openScanner(
                new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null))) {
            assertThat(scanner.estimateMemoryBytes()).isGreaterThanOrEqualTo(5L * VALUE_BYTES);
        }
    }

    private WeakReference<byte[]> writeLargeValue() {
        Mutation mutation = createInsert(KEY, 0, 20, new byte[VALUE_BYTES]);
        fixture.write(mutation);
        return new WeakReference<>(mutation.rows());
    }
}
