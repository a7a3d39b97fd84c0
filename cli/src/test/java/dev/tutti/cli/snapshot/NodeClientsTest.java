package dev.tutti.cli.snapshot;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeClientsTest {
    /** The kernel accepts the connections, and nothing reads them, as with a process that is stopped. */
    @Test
    @Timeout(60)
    void abandonsCallToUnresponsiveNodeBeforeItsTimeout() throws IOException {
        try (var unresponsiveNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var nodes = new NodeClients(address -> new AdminClient(
                        new AdminClient.Options(address, unresponsiveNode.getLocalPort(), null, "", null)))) {
            String address = unresponsiveNode.getInetAddress().getHostAddress();

            assertThatThrownBy(() -> nodes.call(
                            address, AdminEndpoint.SNAPSHOT_SOURCE, new AdminEndpoint.Empty(), RestoreRun.CALL_TIMEOUT))
                    .isInstanceOf(AdminException.class)
                    .hasMessageContaining("no answer");
        }
    }
}
