package dev.tutti.bench.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import org.junit.jupiter.api.Test;

class VersionedRowTest {
    private final Violations violations = new Violations();
    private final VersionedRow row = new VersionedRow(1, violations);

    @Test
    void acceptsAnUnknownOutcomeThatWasApplied() {
        row.recordApplied(row.beginUpdate(), 7);
        var _ = row.beginUpdate();
        row.recordUnknownOutcome();
        row.recordState(2, 8, 1);
        row.checkUpdateCount();

        assertThat(violations.summarize().counts()).isEmpty();
    }

    @Test
    void reportsTwoWinners() {
        long expectedVersion = row.beginUpdate();
        row.recordApplied(expectedVersion, 7);
        row.recordApplied(expectedVersion, 8);

        assertThat(violations.summarize().counts()).containsOnlyKeys(ViolationKind.LOST_WRITE);
    }

    @Test
    void reportsAStaleAnswer() {
        row.recordApplied(row.beginUpdate(), 7);
        row.recordState(0, 0, row.getKnownVersion());

        assertThat(violations.summarize().counts()).containsOnlyKeys(ViolationKind.STALE_READ);
    }

    @Test
    void reportsAnAppliedUpdateThatWasRefused() {
        var _ = row.beginUpdate();
        row.recordState(1, 7, 0);
        row.checkUpdateCount();

        assertThat(violations.summarize().counts()).containsOnlyKeys(ViolationKind.REFUSED_WRITE_VISIBLE);
    }
}
