package dev.tutti.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.fault.FaultProfile;
import dev.tutti.testkit.junit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

/** Open bugs that only a seed shows so far. An unrelated change can alter a seed's course, which does not fix its bug. */
class SeedKnownIssuesTest {
    @Test
    @ExpectedFailure("a response shows part of a write")
    void showsWholeWriteWhoseValuesAreErasedDuringLargeResponse() {
        assertThat(SeededRun.run(94551502, FaultProfile.OLD_DISKS, Level.ERROR).failure())
                .isNull();
    }

    @Test
    @ExpectedFailure("no progress: the ring is changing")
    void endsHandoverOfRolledBackDiskBesideUnconfirmedPeer() {
        assertThat(SeededRun.run(94502189, FaultProfile.MIXED, Level.ERROR).failure())
                .isNull();
    }
}
