package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs against a mock of the admin API, whose only node is up but missing from the reports of the status. */
class StatusCommandTest {
    private static final long WATERMARK_MILLIS = StatusPrinterTest.REPORT.minWatermarkMicros() / 1_000;

    private final StringWriter output = new StringWriter();

    @Test
    void asksNodeWhoseReportWasLate() throws IOException {
        assertThat(runCommand(WATERMARK_MILLIS, true)).isZero();
        assertThat(runCommand(WATERMARK_MILLIS + 1, true)).isOne();
        assertThat(output.toString()).contains("repair has not passed");
    }

    @Test
    void namesNodeThatDoesNotReport() throws IOException {
        assertThat(runCommand(WATERMARK_MILLIS, false)).isOne();
        assertThat(output.toString()).contains("no report from [127.0.0.1]");
    }

    private int runCommand(long convergedMillis, boolean answersDirectly) throws IOException {
        ClusterStatus status = DecommissionCommandTest.createStatus("NORMAL");
        Object report = answersDirectly ? StatusPrinterTest.REPORT : MockAdminApi.Fault.CLOSE_CONNECTION;
        return MockAdminApi.runCommand(
                List.of("status", "--require-converged=" + convergedMillis),
                path -> path.equals(AdminEndpoint.STATUS.path()) ? status : report,
                output);
    }
}
