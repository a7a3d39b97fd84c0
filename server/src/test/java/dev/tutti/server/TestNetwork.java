package dev.tutti.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.awaitility.Awaitility;

/** The loopback addresses of this module's tests, and helpers for raw sockets. */
public final class TestNetwork {
    public static final String FIRST_ADDRESS = "127.0.15.201";
    public static final String SECOND_ADDRESS = "127.0.15.202";

    /** Only a failing test waits this long. */
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Set<Integer> RETURNED_PORTS = ConcurrentHashMap.newKeySet();

    private TestNetwork() {}

    public static int findFreePort() {
        return findFreePort(FIRST_ADDRESS);
    }

    /** Never returns a port twice, although the kernel may offer it again before its first user has bound it. */
    public static int findFreePort(String address) {
        int port;
        do {
            port = bindAnyPort(address);
        } while (!RETURNED_PORTS.add(port));
        return port;
    }

    private static int bindAnyPort(String address) {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(address))) {
            return socket.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Socket connect(int port) throws IOException {
        var socket = new Socket(InetAddress.ofLiteral(FIRST_ADDRESS), port);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    /** Returns what the server sends before it closes the connection; nothing if it resets it. */
    public static String readUntilClosed(Socket socket) throws IOException {
        try {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException _) {
            return "";
        }
    }

    public static void waitUntil(Callable<Boolean> condition) {
        Awaitility.await()
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .until(condition);
    }
}
