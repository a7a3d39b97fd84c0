package dev.tutti.replication.request.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class CoordinatorPeerTest {
    private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(2);

    private final CoordinatorPeer peer = new CoordinatorPeer(2, 1, new Endpoint("127.0.0.2", 0), 1, 0);
    private long nowMillis;

    @Test
    void hasNoFullDiskForRequestThatStartedBeforeItWasCreated() {
        assertThat(peer.hasFullDisk(-1)).isFalse();
    }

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

    @Test
    void ranksStalledPeerAboveColdOneAndKeepsUnresponsivePeerLastUntilItAnswers() {
        peer.recordReadSent(0);
        assertThat(getRank(3, 0)).isEqualTo(CoordinatorPeer.Rank.STALLED).isLessThan(CoordinatorPeer.Rank.NOT_SERVING);
        assertThat(getRank(20, 0))
                .isEqualTo(CoordinatorPeer.Rank.UNRESPONSIVE)
                .isGreaterThan(CoordinatorPeer.Rank.NOT_SERVING);
        assertThat(getRank(60_000, 0)).isEqualTo(CoordinatorPeer.Rank.UNRESPONSIVE);
        peer.recordResponse();
        assertThat(getRank(60_000, 0)).isEqualTo(CoordinatorPeer.Rank.HEALTHY);
    }

    @Test
    void avoidsPeerUntilTheWatermarkPassesTheWriteThatItMissed() {
        peer.recordMissedWrite(100);
        assertThat(getRank(0, 99)).isEqualTo(CoordinatorPeer.Rank.BEHIND);
        assertThat(getRank(0, 100)).isEqualTo(CoordinatorPeer.Rank.HEALTHY);
    }

    @Test
    void ranksPeerAsStaleUntilTheWatermarkPassesTheWriteOrTheMarkExpires() {
        peer.recordStaleAnswer(100, 0);
        assertThat(getRank(4_999, 99)).isEqualTo(CoordinatorPeer.Rank.STALE).isGreaterThan(CoordinatorPeer.Rank.BEHIND);
        assertThat(getRank(0, 100)).isEqualTo(CoordinatorPeer.Rank.HEALTHY);
        assertThat(getRank(5_000, 99)).isEqualTo(CoordinatorPeer.Rank.HEALTHY);
    }

    private CoordinatorPeer.Rank getRank(long elapsedMillis, long watermark) {
        return peer.getRank(MILLISECONDS.toNanos(elapsedMillis), HEDGE_DELAY_NANOS, watermark);
    }

    private long measureAvoidanceMillis() {
        long startMillis = nowMillis;
        peer.recordLateOrRefusedRequest(MILLISECONDS.toNanos(nowMillis));
        while (peer.getRank(MILLISECONDS.toNanos(nowMillis), HEDGE_DELAY_NANOS, 0) == CoordinatorPeer.Rank.AVOIDED) {
            peer.recordLateOrRefusedRequest(MILLISECONDS.toNanos(nowMillis));
            nowMillis++;
        }
        return nowMillis - startMillis;
    }
}
