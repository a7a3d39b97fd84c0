package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.OverrideReport;
import dev.tutti.server.api.AdminEndpoint;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TrustDiskTimeoutTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatsCallWithoutResponseButTrustsNoNodeThatStartsMeanwhile() throws IOException {
        var hasHung = new AtomicBoolean();
        var output = new StringWriter();

        int exitStatus = MockAdminApi.runCommand(
                List.of("trust-disk", "--all", "--not-restored"),
                path -> {
                    if (path.equals(AdminEndpoint.STATUS.path())) {
                        return DecommissionCommandTest.createStatus(hasHung.get() ? "NORMAL NORMAL" : "NORMAL");
                    }
                    return hasHung.getAndSet(true)
                            ? new OverrideReport(List.of(), List.of())
                            : MockAdminApi.Fault.NEVER_RESPOND;
                },
                output);

        assertThat(exitStatus).as("%s", output).isZero();
        assertThat(output.toString()).contains("127.0.0.1").doesNotContain("127.0.0.2");
    }
}
