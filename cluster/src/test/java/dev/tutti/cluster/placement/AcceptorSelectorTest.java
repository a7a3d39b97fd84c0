package dev.tutti.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestMetadata;
import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptorSelectorTest {
    @ParameterizedTest
    @CsvSource({
        "1, 0",
        "1 1, 0",
        "1 1 1, 012",
        "2 1 1, 012",
        "9 1 1, 012",
        "3 3 3, 00112",
        "9, 00000",
        "2 2 2 2 2 2, 01234"
    })
    void spreadsOverRacks(String rackSizes, String expectedRacks) {
        ClusterMetadata metadata = TestMetadata.createCluster(
                16,
                Arrays.stream(rackSizes.split(" ")).mapToInt(Integer::parseInt).toArray());

        assertThat(metadata.getAcceptorIds().stream()
                        .map(nodeId -> metadata.requireNode(nodeId).rack().replace("rack", ""))
                        .sorted()
                        .collect(Collectors.joining()))
                .isEqualTo(expectedRacks);
    }

    @Test
    void givesUpRackSpreadRatherThanLiveMajority() {
        ClusterMetadata metadata = TestMetadata.createCluster(16, 3, 1, 1);

        assertThat(AcceptorSelector.selectAcceptors(
                        metadata.getNodes(), List.of(), node -> !node.rack().equals("rack0")))
                .containsExactly(1, 4, 5);
    }
}
