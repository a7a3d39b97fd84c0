package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.rows.KeySelection;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeBoundaryTest {
    /** The visible part of the file is one token of about 2^63, so its estimated size is far below one byte. */
    @ParameterizedTest
    @CsvSource({"0, false", "7, false", "8, true", "15, true"})
    void keepsFileWhoseOnlyVisibleTokenIsAtTheBoundaryOfItsRange(int range, boolean isFirstToken) throws Exception {
        var fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());
        PartitionKey retainedKey = createKey(
                isFirstToken ? Tokens.getFirstToken(range, RANGE_COUNT) : Tokens.getLastToken(range, RANGE_COUNT));
        PartitionKey discardedKey = createKey(isFirstToken ? Long.MIN_VALUE + 1 : Long.MAX_VALUE);
        fixture.writeFile(
                List.of(TestMutations.createInsert(retainedKey, 0, 1), TestMutations.createInsert(discardedKey, 0, 1)));
        BitSet discardedRanges = KeySelection.createAllRanges(RANGE_COUNT);
        discardedRanges.clear(range);

        fixture.await(fixture.engine.discard(null, discardedRanges, Long.MAX_VALUE));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.scanAll()).containsOnlyKeys(retainedKey);
    }

    private static PartitionKey createKey(long token) {
        return new PartitionKey(TestMutations.TABLE_ID, token, new byte[] {1});
    }
}
