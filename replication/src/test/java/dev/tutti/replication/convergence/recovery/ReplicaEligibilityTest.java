package dev.tutti.replication.convergence.recovery;

import static dev.tutti.replication.convergence.state.SourceFlags.CONFIRMED;
import static dev.tutti.replication.convergence.state.SourceFlags.HAS_OLD_ROWS;
import static dev.tutti.replication.convergence.state.SourceFlags.INTACT;
import static dev.tutti.replication.convergence.state.SourceFlags.NO_SOURCE;
import static dev.tutti.replication.convergence.state.SourceFlags.PULLABLE;
import static dev.tutti.replication.convergence.state.SourceFlags.READABLE;
import static dev.tutti.replication.convergence.state.SourceFlags.WHOLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.StartKind;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.testkit.simulation.Simulation;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReplicaEligibilityTest {
    private enum Role {
        ADMIT,
        ACKNOWLEDGE,
        READ,
        VOTE
    }

    private static final int RANGE = 1;

    private TestShard shard;
    private RangeReplica replica;

    @Test
    void countsRestartedReplicaForWritesBeforeReads() {
        startShard(StartKind.RESTARTED);
        assertThat(listRoles()).isEmpty();

        replica.markClosedTimestampSafe();
        assertThat(listRoles()).containsExactly(Role.ADMIT, Role.ACKNOWLEDGE);
        assertThat(getSourceFlags()).isEqualTo(PULLABLE | WHOLE);

        replica.markConfirmed(shard.context.getRandom());
        assertThat(listRoles()).containsExactly(Role.values());
        assertThat(getSourceFlags()).isEqualTo(PULLABLE | INTACT | WHOLE | READABLE | CONFIRMED);
    }

    @Test
    void countsProvisionalReplicaOnlyWhileItsProofIsValid() {
        startShard(StartKind.RESTARTED);
        var isProofValid = new AtomicBoolean(true);

        replica.markProvisional(isProofValid::get);
        assertThat(listRoles()).containsExactly(Role.values());
        assertThat(shard.eligibility.getReadReadiness(replica)).isEqualTo(ReadReadiness.PROVISIONAL);
        assertThat(canReadAllRanges()).isFalse();
        assertThat(getSourceFlags()).isEqualTo(PULLABLE | WHOLE | READABLE);

        isProofValid.set(false);
        assertThat(listRoles()).isEmpty();
        assertThat(getSourceFlags()).isEqualTo(PULLABLE | WHOLE);
    }

    @Test
    void countsRebuildingReplicaForNothingUntilItIsConfirmed() {
        startShard(StartKind.FOUNDED);
        assertThat(canReadAllRanges()).isTrue();

        shard.table.startRebuild(replica::equals, "damage");
        replica.markClosedTimestampSafe();
        assertThat(listRoles()).isEmpty();
        assertThat(canReadAllRanges()).isFalse();
        assertThat(getSourceFlags()).isEqualTo(NO_SOURCE | HAS_OLD_ROWS);

        replica.finishDiscard();
        replica.finishPull(1);
        assertThat(listRoles()).containsExactly(Role.ADMIT);
        assertThat(getSourceFlags()).isEqualTo(PULLABLE);

        replica.markConfirmed(shard.context.getRandom());
        assertThat(listRoles()).containsExactly(Role.values());
    }

    @Test
    void countsForNothingInUnknownKeyspace() {
        startShard(StartKind.FOUNDED);

        assertThat(listRoles(replica.keyspace.keyspaceId + 1)).isEmpty();
    }

    private void startShard(StartKind startKind) {
        shard = new TestShard(new Simulation(1), 1, startKind);
        replica = shard.getReplica(RANGE);
    }

    private int getSourceFlags() {
        return shard.eligibility.getSourceFlags(replica);
    }

    private boolean canReadAllRanges() {
        var ranges = new BitSet();
        ranges.set(0, TestShard.RANGE_COUNT);
        return shard.eligibility.canReadAll(replica.keyspace.keyspaceId, ranges);
    }

    private Set<Role> listRoles() {
        return listRoles(replica.keyspace.keyspaceId);
    }

    private Set<Role> listRoles(int keyspaceId) {
        Set<Role> roles = EnumSet.allOf(Role.class);
        roles.removeIf(role -> !switch (role) {
            case ADMIT -> shard.eligibility.canAdmit(keyspaceId, RANGE);
            case ACKNOWLEDGE -> shard.eligibility.canAcknowledge(keyspaceId, RANGE);
            case READ -> shard.eligibility.canRead(keyspaceId, RANGE);
            case VOTE -> shard.eligibility.canVote(keyspaceId, RANGE);
        });
        return roles;
    }
}
