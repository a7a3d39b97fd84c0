package dev.tutti.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.Placement;
import dev.tutti.server.api.ProcessState;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs tutti rolling-restart against mock nodes. Its command creates a file with the node's address as the name. */
class RollingRestartStepsTest {
    private static final String FIRST = "127.0.0.1";
    private static final String SECOND = "127.0.0.2";
    private static final String THIRD = "127.0.0.3";
    private static final String REPLACEMENT = "127.0.0.4";

    @TempDir
    private Path directory;

    private final StringWriter output = new StringWriter();
    private Supplier<List<String>> listMembers = () -> List.of(FIRST, SECOND, THIRD);

    /** Takes the observer's address and the node's. */
    private BiPredicate<String, String> isReporting = (_, _) -> true;

    private boolean restartsAtOnce = true;

    @Test
    void waitsWhileTheOtherReplicasCannotReachEachOther() throws IOException {
        isReporting = (observer, node) -> observer.equals(node) || observer.equals(FIRST) || node.equals(FIRST);

        assertThat(runCommand("1s")).isOne();

        assertThat(output.toString()).contains("as seen by " + SECOND, THIRD + " is down or not ready");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void waitsForNodeThatIsUpButDoesNotReport() throws IOException {
        isReporting = (_, node) -> !node.equals(FIRST);

        assertThat(runCommand("1s")).isOne();

        assertThat(output.toString()).contains(FIRST + " is up, but does not report");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void endsNoStepWhileTheFormerProcessServes() throws IOException {
        restartsAtOnce = false;

        assertThat(runCommand("3s")).isOne();

        assertThat(output.toString()).contains(FIRST + " has not restarted", "--resume-from " + FIRST);
        assertThat(hasRunCommand(SECOND)).isFalse();
    }

    @Test
    void followsMembersThatAreReplacedDuringTheRun() throws IOException {
        listMembers = () -> List.of(FIRST, hasRunCommand(FIRST) ? REPLACEMENT : SECOND, THIRD);

        assertThat(runCommand("20s")).as("%s", output).isZero();

        assertThat(List.of(FIRST, THIRD, REPLACEMENT)).allMatch(this::hasRunCommand);
        assertThat(hasRunCommand(SECOND)).isFalse();
    }

    private boolean hasRunCommand(String address) {
        return Files.exists(directory.resolve(address));
    }

    private int runCommand(String timeout) throws IOException {
        return MockAdminApi.runCommand(
                List.of("rolling-restart", "--pause=0s", "--timeout=" + timeout, "--", "touch", directory + "/{}"),
                List.of(FIRST, SECOND, THIRD, REPLACEMENT),
                this::getResponse,
                output);
    }

    private Object getResponse(String observer, String path) {
        List<String> addresses = listMembers.get();
        if (path.equals(AdminEndpoint.PLACEMENT.path())) {
            return new Placement(1, List.of(new Placement.Range(0, 1, addresses, addresses)), 3);
        }
        if (!path.equals(AdminEndpoint.STATUS.path())) {
            return new AdminEndpoint.Empty();
        }
        List<MemberStatus> nodes = addresses.stream()
                .map(address -> new MemberStatus(
                        address,
                        UUID.nameUUIDFromBytes(address.getBytes(UTF_8)),
                        "rack1",
                        "NORMAL",
                        true,
                        false,
                        1,
                        isReporting.test(observer, address)
                                ? createReport(restartsAtOnce && hasRunCommand(address) ? 0 : 3_600)
                                : null))
                .toList();
        ClusterStatus other = StatusPrinterTest.createStatus(0);
        return new ClusterStatus(
                observer,
                1,
                6,
                other.verdict(),
                List.of(new ClusterStatus.Availability("zolt", 0, 0, 1)),
                other.total(),
                List.of(),
                nodes,
                List.of(),
                4,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }

    private static NodeReport createReport(long uptimeSeconds) {
        return new NodeReport(
                ProcessState.SERVING,
                true,
                false,
                false,
                uptimeSeconds,
                StatusPrinterTest.REPORT.traffic(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }
}
