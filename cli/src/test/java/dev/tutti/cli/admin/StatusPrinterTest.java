package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.Transfer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusPrinterTest {
    private static final int NODE_COUNT = 1000;
    private static final long WATERMARK_MICROS = 5_000_000;
    static final NodeReport REPORT = createReport(false);

    static NodeReport createReport(boolean isAcceptorFenced) {
        return new NodeReport(
                ProcessState.SERVING,
                true,
                false,
                false,
                1,
                new NodeReport.Traffic(0, 0, 0, List.of(), List.of()),
                WATERMARK_MICROS,
                3000,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                isAcceptorFenced,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }

    @Test
    void listsOnlyTheUnhealthyNodesOfLargeCluster() {
        var output = new StringWriter();

        StatusPrinter.printStatus(createStatus(1), false, new PrintWriter(output));

        assertThat(output.toString())
                .contains(
                        "999 of 1,000 nodes up", "10.0.0.0", "down", "999 more nodes", "1 of 4 ranges", "10.0 min left")
                .startsWith("QUORUM is served.\n999 of 1,000 nodes up")
                .contains("as seen by reporter.\nCopies agree up to 3 s ago.\n")
                .contains(
                        "Catching up zolt on 10.0.0.2: 2 of 4 ranges, 1.0 KiB received, stalled: no progress for 30 s.")
                .doesNotContain("10.0.0.1");
    }

    @Test
    void staysShortWhenManyNodesAreDown() {
        var output = new StringWriter();

        StatusPrinter.printStatus(createStatus(333), false, new PrintWriter(output));

        assertThat(output.toString().lines()).hasSizeLessThan(2 * StatusPrinter.MAX_LISTED_COUNT);
    }

    @Test
    void convergenceNeedsEveryNodesWatermark() {
        assertThat(Statuses.isConverged(createStatus(0), Instant.ofEpochSecond(5)))
                .isTrue();
        assertThat(Statuses.isConverged(createStatus(0), Instant.ofEpochSecond(6)))
                .isFalse();
        assertThat(Statuses.isConverged(createStatus(1), Instant.ofEpochSecond(5)))
                .isFalse();
    }

    static ClusterStatus createStatus(int downCount) {
        int upCount = NODE_COUNT - downCount;
        var summary = new ClusterStatus.Summary("rack1", NODE_COUNT, upCount, upCount, upCount, 0, 0, 0, 0, 0, 0, 0);
        List<MemberStatus> nodes = IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> new MemberStatus(
                        "10.0." + index / 256 + "." + index % 256,
                        null,
                        "rack1",
                        "NORMAL",
                        index >= downCount,
                        false,
                        0.003,
                        index >= downCount ? REPORT : null))
                .toList();
        var move = new Transfer("zolt", 1, 4, 1024, 600, "");
        var catchUp = new Transfer("zolt", 2, 4, 1024, 600, "no progress for 30 s", "10.0.0.2");
        var verdict = new ClusterStatus.Verdict(
                ClusterStatus.Severity.DEGRADED, "QUORUM is served.", "Copies agree up to 3 s ago.");
        return new ClusterStatus(
                "reporter",
                1,
                3,
                verdict,
                List.of(),
                summary,
                List.of(summary),
                nodes,
                List.of(),
                4,
                List.of(move),
                Collections.nCopies(downCount, catchUp),
                List.of(),
                List.of(),
                null);
    }
}
