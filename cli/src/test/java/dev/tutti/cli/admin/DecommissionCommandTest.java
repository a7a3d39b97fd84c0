package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Decommissions nodes 2 and 3 against a mock of the admin API, which answers for node 1 too. */
@Timeout(30)
class DecommissionCommandTest {
    private final StringWriter output = new StringWriter();
    private final List<String> requestedPaths = new CopyOnWriteArrayList<>();
    private List<String> nodeArguments = List.of("127.0.0.2", "127.0.0.3");

    @Test
    void removesNoNodeIfHostIsNotListed() throws IOException {
        nodeArguments = List.of("127.0.0.3");

        assertThat(runCommand("NORMAL NORMAL NORMAL", "NORMAL")).isOne();
        assertThat(output.toString()).contains("--host=127.0.0.2 is not among the nodes");
        assertThat(requestedPaths).containsOnly(AdminEndpoint.STATUS.path());
    }

    @Test
    void waitsUntilAllNodesHaveLeft() throws IOException {
        assertThat(runCommand("NORMAL NORMAL NORMAL", "NORMAL LEAVING LEAVING", "NORMAL LEAVING", "NORMAL"))
                .isZero();
        assertThat(output.toString()).contains("127.0.0.2 has left", "127.0.0.3 has left");
    }

    @Test
    void failsIfLaterNodeIsCancelledWhileFirstIsLeaving() throws IOException {
        assertThat(runCommand("NORMAL NORMAL NORMAL", "NORMAL LEAVING LEAVING", "NORMAL LEAVING NORMAL"))
                .isOne();
        assertThat(output.toString()).contains("127.0.0.3 was cancelled");
    }

    @Test
    void waitsForNodeThatRestartsAtNewAddress() throws IOException {
        assertThat(runCommand("NORMAL NORMAL NORMAL", "NORMAL LEAVING@9", "NORMAL LEAVING@9", "NORMAL"))
                .isZero();
        assertThat(requestedPaths)
                .filteredOn(AdminEndpoint.STATUS.path()::equals)
                .hasSize(4);
    }

    @Test
    void failsIfNodeIsCancelledAtNewAddress() throws IOException {
        assertThat(runCommand("NORMAL NORMAL NORMAL", "NORMAL LEAVING LEAVING", "NORMAL NORMAL@9"))
                .isOne();
        assertThat(output.toString()).contains("127.0.0.9 was cancelled");
    }

    @Test
    void failsIfDepartureIsCancelledBeforeFirstPoll() throws IOException {
        assertThat(runCommand("NORMAL NORMAL NORMAL")).isOne();
        assertThat(output.toString()).contains("127.0.0.2 was cancelled");
    }

    /** Each of memberships answers one status request, and the last repeats. */
    private int runCommand(String... memberships) throws IOException {
        var remaining = new ArrayDeque<>(List.of(memberships));
        var epoch = new AtomicLong();
        return MockAdminApi.runCommand(
                Stream.concat(Stream.of("decommission"), nodeArguments.stream()).toList(),
                path -> {
                    requestedPaths.add(path);
                    return path.equals(AdminEndpoint.STATUS.path())
                            ? createStatus(
                                    remaining.size() > 1 ? remaining.remove() : remaining.element(),
                                    epoch.incrementAndGet())
                            : Map.of();
                },
                output);
    }

    /** The membership may end with @ and the last octet of the address, which is otherwise nodeNumber. */
    private static MemberStatus createMember(int nodeNumber, String membership) {
        String[] parts = membership.split("@", 0);
        String address = "127.0.0." + (parts.length > 1 ? parts[1] : String.valueOf(nodeNumber));
        return new MemberStatus(address, new UUID(0, nodeNumber), "rack1", parts[0], true, false, 1, null);
    }

    static ClusterStatus createStatus(String memberships) {
        return createStatus(memberships, 1);
    }

    private static ClusterStatus createStatus(String memberships, long epoch) {
        String[] states = memberships.split(" ", 0);
        List<MemberStatus> nodes = IntStream.range(0, states.length)
                .mapToObj(index -> createMember(index + 1, states[index]))
                .toList();
        var summary = new ClusterStatus.Summary("rack1", states.length, states.length, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        var verdict = new ClusterStatus.Verdict(ClusterStatus.Severity.HEALTHY, "", null);
        return new ClusterStatus(
                "127.0.0.2",
                epoch,
                3,
                verdict,
                List.of(),
                summary,
                List.of(summary),
                nodes,
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }
}
