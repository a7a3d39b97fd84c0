package dev.tutti.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.CqlConnection;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionDrainTest implements CqlConnection {
    private final ConnectionDrain drain = new ConnectionDrain(this, 0);
    private int inFlightCount;
    private boolean isExpectedToLeave;

    @Test
    void closesAfterAResponseOrInAPauseButNeverWithARequestInFlight() {
        drain.recordInput(toNanos(10));

        assertThat(drain.isCloseDue(toNanos(11), false)).isFalse();
        assertThat(drain.isCloseDue(toNanos(11), true)).isTrue();
        assertThat(drain.isCloseDue(toNanos(100), false)).isTrue();

        inFlightCount = 1;
        assertThat(drain.isCloseDue(toNanos(60_000), true)).isFalse();
    }

    @Test
    void waitsForAClientThatLeavesByItselfUntilItIsIdleOrLate() {
        isExpectedToLeave = true;
        assertThat(drain.isCloseDue(toNanos(2_000), true)).isFalse();
        assertThat(drain.isCloseDue(toNanos(3_000), false)).isTrue();

        drain.recordInput(toNanos(4_000));
        assertThat(drain.isCloseDue(toNanos(4_001), true)).isFalse();
        assertThat(drain.isCloseDue(toNanos(5_000), true)).isTrue();
    }

    private static long toNanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    @Override
    public void receive(byte[] array, int offset, int length) {}

    @Override
    public int getPartialRequestBytes() {
        return 0;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public int getInFlightCount() {
        return inFlightCount;
    }

    @Override
    public boolean isExpectedToLeave() {
        return isExpectedToLeave;
    }

    @Override
    public void close() {}
}
