package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.AdminEndpoint;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class CancelMoveCommandTest {
    @Test
    void namesTheRemedyIfTheNodeIsDown() throws IOException {
        assertThat(cancelMove("10.0.0.0"))
                .contains("wait for it", "tutti remove-node 10.0.0.0 --node-is-stopped")
                .doesNotContain("Cancelled the move");
    }

    @Test
    void reportsSuccessIfTheNodeIsUp() throws IOException {
        assertThat(cancelMove("10.0.0.1")).startsWith("Cancelled the move of 10.0.0.1.");
    }

    /** Only the first node of the mock's status is down. */
    private static String cancelMove(String address) throws IOException {
        var output = new StringWriter();
        int exitStatus = MockAdminApi.runCommand(
                List.of("cancel-move", address),
                path -> path.equals(AdminEndpoint.STATUS.path())
                        ? StatusPrinterTest.createStatus(1)
                        : new AdminEndpoint.Empty(),
                output);
        assertThat(exitStatus).isZero();
        return output.toString();
    }
}
