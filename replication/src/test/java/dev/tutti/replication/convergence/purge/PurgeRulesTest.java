package dev.tutti.replication.convergence.purge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PurgeRulesTest {
    private static final int RANGE = 0;
    private static final long GRACE_MICROS = TimeUnit.MICROSECONDS.convert(TestShard.GRACE);

    private final Simulation simulation = new Simulation(1);
    private final TestShard shard = new TestShard(simulation, 1, StartKind.FOUNDED);
    private final RangeReplica replica = shard.getReplica(RANGE);
    private final int tableId = shard.getTable().id();

    @BeforeEach
    void releaseAllTimestamps() {
        shard.purgeRules.addRelease(new PurgeRelease(0, Map.of(tableId, Long.MAX_VALUE)));
    }

    @Test
    void usesAReleaseOnlyOnceTheWatermarkHasReachedIt() {
        long watermark = advanceWatermark();
        long releasedHorizon = watermark - 2 * GRACE_MICROS;
        shard.purgeRules.addRelease(new PurgeRelease(watermark, Map.of(tableId, releasedHorizon)));
        shard.purgeRules.addRelease(new PurgeRelease(watermark + 1, Map.of(tableId, releasedHorizon + 1)));
        assertThat(getHorizon()).isEqualTo(releasedHorizon);

        advanceWatermark();

        assertThat(getHorizon()).isEqualTo(releasedHorizon + 1);
    }

    @Test
    void keepsAReleaseThatItNeedsHoweverManyFollow() {
        long watermark = advanceWatermark();
        for (int index = 1; index <= 1_000; index++) {
            shard.purgeRules.addRelease(new PurgeRelease(watermark + index, Map.of(tableId, Long.MAX_VALUE - index)));
        }

        assertThat(getHorizon()).isEqualTo(watermark - GRACE_MICROS);
    }

    @Test
    void purgesUpToDurableWatermarkMinusGracePeriod() {
        assertThat(getHorizon()).isEqualTo(RetentionPolicy.NONE);
        long watermark = advanceWatermark();

        replica.raiseWatermark(watermark + 1);

        assertThat(getHorizon()).isEqualTo(watermark - GRACE_MICROS);
        assertThat(shard.purgeRules.createRetentionPolicy().getPurgeHorizon(tableId, RANGE + 1))
                .isEqualTo(RetentionPolicy.NONE);
    }

    @Test
    void staysAtWatermarkOfOldestRunningTransfer() {
        long firstWatermark = advanceWatermark();
        long firstPin = replica.pinWatermark();
        long secondWatermark = advanceWatermark();
        long secondPin = replica.pinWatermark();
        long lastWatermark = advanceWatermark();

        assertThat(getHorizon()).isEqualTo(firstWatermark - GRACE_MICROS);
        replica.unpinWatermark(firstPin);
        assertThat(getHorizon()).isEqualTo(secondWatermark - GRACE_MICROS);
        replica.unpinWatermark(secondPin);
        assertThat(getHorizon()).isEqualTo(lastWatermark - GRACE_MICROS);
    }

    @Test
    void pausesAfterGracePeriodIsLoweredUntilWatermarkPassesEveryEpochApplication() {
        advanceWatermark();
        changeGracePeriod(1);
        assertThat(getHorizon()).isEqualTo(RetentionPolicy.NONE);

        long watermark = advanceWatermark();
        assertThat(getHorizon()).isEqualTo(watermark - 1_000_000);

        replica.raisePurgeFence(watermark + 1);
        assertThat(getHorizon()).isEqualTo(RetentionPolicy.NONE);
    }

    @Test
    void keepsTimestampFloorAfterGracePeriodIsRaised() {
        shard.call(shard.closedTimestampPublisher::advance);
        long closedTimestamp = shard.closedTimestampPublisher.getClosedTimestamp();
        replica.finishPull(closedTimestamp);

        raiseGracePeriod();

        assertThat(shard.purgeRules.getTimestampFloor(tableId)).isEqualTo(closedTimestamp - GRACE_MICROS);
    }

    /** No replica's watermark exceeds this one's complete HLC time, so none can have purged more. */
    @Test
    void lowersTimestampFloorToPossiblePurgesAfterGracePeriodIsRaised() {
        shard.call(shard.closedTimestampPublisher::advance);
        long completeHlcTime = shard.closedTimestampPublisher.getClosedTimestamp();
        replica.finishPull(completeHlcTime);
        simulation.runFor(Duration.ofSeconds(10));
        shard.call(shard.closedTimestampPublisher::advance);
        assertThat(shard.purgeRules.getTimestampFloor(tableId)).isGreaterThan(completeHlcTime - GRACE_MICROS);

        raiseGracePeriod();

        assertThat(shard.purgeRules.getTimestampFloor(tableId)).isEqualTo(completeHlcTime - GRACE_MICROS);
    }

    @Test
    void purgesNothingDuringRebuild() {
        advanceWatermark();

        shard.table.startRebuild(replica::equals, "damage");

        assertThat(getHorizon()).isEqualTo(RetentionPolicy.NONE);
    }

    @Test
    void staysBehindWallClockWhenWatermarkIsAheadOfIt() {
        replica.raiseWatermark(advanceWatermark() + 10 * GRACE_MICROS);
        shard.saveReplicas();

        assertThat(getHorizon()).isEqualTo(shard.context.loop().getClock().getWallMicros() - GRACE_MICROS);
    }

    /** Lets a second pass, makes the present the durable watermark, and returns that. */
    private long advanceWatermark() {
        simulation.runFor(Duration.ofSeconds(1));
        replica.raiseWatermark(shard.context.closedTimestampClock().getMicros());
        shard.saveReplicas();
        return replica.getDurableWatermark();
    }

    private void raiseGracePeriod() {
        changeGracePeriod(3_600);
        simulation.runFor(Duration.ofSeconds(1));
        shard.call(shard.closedTimestampPublisher::advance);
    }

    private void changeGracePeriod(int seconds) {
        shard.applyChangeAndEpoch(
                new SchemaChange.AlterTableOptions(TestShard.KEYSPACE, TestShard.TABLE, seconds, null, null));
    }

    private long getHorizon() {
        return shard.purgeRules.createRetentionPolicy().getPurgeHorizon(tableId, RANGE);
    }
}
