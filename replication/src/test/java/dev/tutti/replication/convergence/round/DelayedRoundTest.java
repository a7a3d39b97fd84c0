package dev.tutti.replication.convergence.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.StartKind;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.convergence.state.WriteSums;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DelayedRoundTest {
    private static final int LATER_BUCKET_COUNT = 30;

    @Test
    void requiresPullWhenPeerForgetsTotalsBetweenTwoRequests() {
        var simulation = new Simulation(1);
        var peer = new TestShard(simulation, 2, StartKind.JOINED);
        var local = new TestShard(simulation, 1, StartKind.FOUNDED);
        TestShard.closeAndCompare(local, peer);
        long syncedHlcTime = local.getLink(1).getSyncedHlcTime();
        peer.admitWrite(peer.createWrite(1));
        simulation.runFor(Duration.ofSeconds(1));
        peer.call(peer.closedTimestampPublisher::advance);
        local.call(local.closedTimestampPublisher::advance);
        simulation.getNetwork().setDropFilter(message -> {
            if (message.getRpcMethod().equals("round.totals")) {
                closeLaterWrites(peer);
            }
            return false;
        });

        local.runRound();

        assertThat(local.getLink(1).getSyncedHlcTime()).isEqualTo(syncedHlcTime);
        assertThat(local.getLink(1).needsPull()).isTrue();
    }

    /** Does to the sums what the writes during a pause of the other shard do. */
    private static void closeLaterWrites(TestShard shard) {
        WriteSums sums = shard.getReplica(0).keyspace.sums;
        for (int count = 1; count <= LATER_BUCKET_COUNT; count++) {
            long hlcTime =
                    shard.closedTimestampPublisher.getClosedTimestamp() + count * TestShard.SETTINGS.getTickMicros();
            sums.add(0, hlcTime, 1);
            sums.closeUpTo(hlcTime);
        }
    }
}
