package dev.tutti.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.SeededRun.Result;
import dev.tutti.simulator.fault.FaultProfile;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.Level;

class SeededRunTest {
    private static final int REPLAYED_SEED_COUNT = 10;

    @ParameterizedTest
    @CsvSource({"MIXED, 400", "OLD_DISKS, 150", "TIMED_PROOFS, 100", "OVERLOAD, 4"})
    void keepsEveryPromiseOnFixedSeeds(FaultProfile profile, int seedCount) {
        List<String> failures = LongStream.range(0, seedCount)
                .parallel()
                .mapToObj(seed -> SeededRun.run(seed, profile, Level.ERROR))
                .filter(result -> result.failure() != null)
                .map(result ->
                        "bin/simulate --profile " + profile + " --replay " + result.seed() + ": " + result.failure())
                .toList();
        assertThat(failures).isEmpty();
    }

    /** A lost acceptor while all other nodes wait to relocate (five seeds); a late relocation of a leaving node. */
    @ParameterizedTest
    @ValueSource(longs = {31072877, 31092107, 31012678, 31005315, 31097105, 31010759, 31091094, 31026415})
    void makesProgressAfterShardCountChanges(long seed) {
        assertThat(SeededRun.run(seed, FaultProfile.MIXED, Level.ERROR).failure())
                .isNull();
    }

    @Test
    void replaysSeedExactlyWhateverIsLogged() {
        for (long seed = 0; seed < REPLAYED_SEED_COUNT; seed++) {
            Result first = SeededRun.run(seed, FaultProfile.MIXED, Level.ERROR);
            Result second = SeededRun.run(seed, FaultProfile.MIXED, Level.DEBUG);
            assertThat(second.traceHash()).as("the trace hash of seed %d", seed).isEqualTo(first.traceHash());
            assertThat(second.eventCount()).isEqualTo(first.eventCount());
        }
    }
}
