package dev.tutti.replication.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PeerTest {
    private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(2);

    private final Peer peer = new Peer(2, new Endpoint("127.0.0.2", 0), 1, 0);
    private long nowMillis;

    @Test
    void avoidsPeerForLongerWhileItStaysSlow() {
        var durations = new ArrayList<Long>();
        for (int i = 0; i < 7; i++) {
            durations.add(measureAvoidanceMillis());
        }
        assertThat(durations).containsExactly(20L, 40L, 80L, 160L, 320L, 500L, 500L);
        nowMillis += 100;
        assertThat(measureAvoidanceMillis()).isEqualTo(20);
    }

    private long measureAvoidanceMillis() {
        long startMillis = nowMillis;
        peer.recordLateOrRefusedRead(MILLISECONDS.toNanos(nowMillis));
        while (peer.getRank(MILLISECONDS.toNanos(nowMillis), HEDGE_DELAY_NANOS) == Peer.Rank.AVOIDED) {
            peer.recordLateOrRefusedRead(MILLISECONDS.toNanos(nowMillis));
            nowMillis++;
        }
        return nowMillis - startMillis;
    }
}
