package dev.tutti.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFileLimitTest {
    /** Each jar of the tests' class path takes a descriptor. */
    private static final int DESCRIPTOR_LIMIT = 384;

    private static final String STARTUP_FRAME = "\4\0\0\0\1\0\0\0\26" + "\0\1\0\13CQL_VERSION\0\5" + "3.0.0";

    @Test
    void keepsDescriptorsForFilesWhenIdleClientsWouldTakeAll(@TempDir Path directory) throws Exception {
        String address = Subnets.reserveSubnet() + ".1";
        Path logFile = directory.resolve("log");
        Process node = CommandResult.useTestClasses(new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
                        "sh",
                        CommandResult.LAUNCHER,
                        "node",
                        "--listen-address=" + address,
                        "--data-directory=" + directory.resolve("data"),
                        "--set=shards=1",
                        "--set=cluster.auto_found=true",
                        "--set=warm_up_timeout=0s",
                        "--set=client.login_timeout=10m"))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        var sockets = new ArrayList<Socket>();
        try {
            TestCluster.awaitCondition("the node serves")
                    .until(() -> Files.readString(logFile).contains("Serving CQL"));
            runTutti(address, "shell", "-e", """
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (key int PRIMARY KEY); INSERT INTO k.t (key) VALUES (1)""");

            while (sockets.size() < DESCRIPTOR_LIMIT) {
                sockets.add(new Socket());
                sockets.getLast().connect(new InetSocketAddress(address, 9042));
            }

            TestCluster.awaitCondition("the clients reach their share")
                    .until(() -> Files.readString(logFile).contains("ulimit -n"));
            runTutti(address, "flush");
            runTutti(address, "shell", "-e", "SELECT key FROM k.t");

            int loginCount = 0;
            do {
                sockets.add(new Socket(address, 9042));
            } while (tryLogin(sockets.getLast()) && ++loginCount < DESCRIPTOR_LIMIT);
            assertThat(loginCount).as("logins before a refusal").isBetween(1, DESCRIPTOR_LIMIT * 72 / 100);
            runTutti(address, "compact");
            assertThat(node.isAlive()).isTrue();
        } finally {
            node.destroyForcibly().waitFor();
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static boolean tryLogin(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(STARTUP_FRAME.getBytes(US_ASCII));
            return socket.getInputStream().read() >= 0;
        } catch (SocketException _) {
            return false;
        }
    }

    private static void runTutti(String address, String... arguments) {
        var allArguments = new ArrayList<>(List.of(arguments));
        allArguments.add("--host=" + address);
        CommandResult.runTutti(allArguments).assertSuccess();
    }
}
