package dev.tutti.storage;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** For a longer sweep, set the properties storage.firstSeed and storage.seedCount. */
class ReferenceModelTest {
    private static final int STEP_COUNT = 1500;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("storage.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("storage.seedCount", 100));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void matchesReferenceStoreThroughCrashes(long seed) throws IOException {
        new ModelRun(seed, false).run(STEP_COUNT);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void matchesReferenceStoreWhileWidePartitionsStayCached(long seed) throws IOException {
        new ModelRun(seed, true).run(STEP_COUNT / 4);
    }
}
