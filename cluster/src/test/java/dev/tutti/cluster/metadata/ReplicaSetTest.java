package dev.tutti.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Cbor;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
    private static final int[] TWO = {1, 2};
    private static final int[] THREE = {1, 2, 3};
    private static final int[] FIVE = {1, 2, 3, 4, 5};

    @Test
    void excludesOnlyMinorityOfCurrentAndOfTarget() {
        assertThat(exclude(THREE, THREE, 1).excluded()).containsExactly(1);
        assertThat(exclude(FIVE, FIVE, 1, 5).excluded()).containsExactly(1, 5);
        assertThat(exclude(THREE, THREE, 1, 2).hasExclusion()).isFalse();
        assertThat(exclude(TWO, TWO, 1).hasExclusion()).isFalse();
        assertThat(exclude(FIVE, THREE, 1, 2).hasExclusion()).isFalse();
        assertThat(exclude(THREE, TWO, 3).hasExclusion()).isFalse();
    }

    @Test
    void excludesNoneBesideUnavailableMember() {
        ReplicaSet replicas = ReplicaSet.of(THREE, THREE, 1);

        assertThat(replicas.withExcluded(id -> id == 1, id -> id != 2, 7)).isEqualTo(replicas);
    }

    @Test
    void keepsVersionAndRaisesExclusionEpochOnlyForFurtherExclusion() {
        ReplicaSet first = exclude(FIVE, FIVE, 1);
        ReplicaSet second = first.withExcluded(id -> id == 2, _ -> true, 8);

        assertThat(second.version()).isEqualTo(1);
        assertThat(second.exclusionEpoch()).isEqualTo(8);
        assertThat(second.withExcluded(id -> id == 2, _ -> true, 9)).isEqualTo(second);
        assertThat(second.withIncluded(2).exclusionEpoch()).isEqualTo(8);
        assertThat(second.withIncluded(2).withIncluded(1)).isEqualTo(ReplicaSet.of(FIVE, FIVE, 1));
    }

    @Test
    void keepsExclusionWhileItsNodesAreMinorityOfMembers() {
        ReplicaSet replicas = exclude(THREE, THREE, 1);

        assertThat(replicas.withReplaced(2, 8).exclusionEpoch()).isEqualTo(7);
        assertThat(replicas.advance(THREE, new int[] {1, 2, 4}, 8)
                        .withBootstrapped(4)
                        .excluded())
                .containsExactly(1);
        assertThat(replicas.advance(THREE, new int[] {2, 3, 4}, 8)
                        .withBootstrapped(4)
                        .hasExclusion())
                .isFalse();
        assertThat(replicas.advance(THREE, TWO, 8).hasExclusion()).isFalse();
    }

    @Test
    void countsExcludedReplicaOnlyIfOneOrAllAreRequired() {
        ReplicaSet replicas = exclude(THREE, THREE, 1);

        assertThat(QuorumPolicy.forRequests(replicas, 3, _ -> 1).isQuorum(0b001))
                .isTrue();
        assertThat(QuorumPolicy.forRequests(replicas, 3, _ -> 2).isQuorum(0b011))
                .isFalse();
        assertThat(QuorumPolicy.forRequests(replicas, 3, _ -> 2).isQuorum(0b110))
                .isTrue();
        assertThat(QuorumPolicy.forRequests(replicas, 3, _ -> 3).isQuorum(0b111))
                .isTrue();
    }

    @Test
    void encodesExclusionOnlyIfThereIsOne() {
        ReplicaSet replicas = exclude(THREE, THREE, 1);

        assertThat(Cbor.decode(Cbor.encode(replicas), ReplicaSet.class)).isEqualTo(replicas);
        assertThat(new String(Cbor.encode(replicas.withIncluded(1)), StandardCharsets.ISO_8859_1))
                .doesNotContain("exclu");
    }

    private static ReplicaSet exclude(int[] current, int[] target, Integer... nodeIds) {
        return ReplicaSet.of(current, target, 1).withExcluded(Set.of(nodeIds)::contains, _ -> true, 7);
    }
}
