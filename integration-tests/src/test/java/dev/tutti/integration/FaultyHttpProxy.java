package dev.tutti.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards HTTP to an S3 server. Once faults are enabled, the first request with each request line gets the next fault. */
final class FaultyHttpProxy implements AutoCloseable {
    enum Fault {
        THROTTLE,
        CUT_REQUEST,
        LOSE_RESPONSE,
        CUT_RESPONSE
    }

    private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code><Message>Reduce your rate</Message></Error>";

    private final ServerSocket listener;
    private final int serverPort;
    private final Set<String> seenRequestLines = ConcurrentHashMap.newKeySet();
    private final Map<String, AtomicInteger> faultCountsByMethod = new ConcurrentHashMap<>();
    private final Set<String> injectedFaults = ConcurrentHashMap.newKeySet();
    private volatile boolean isFaulty;

    FaultyHttpProxy(String address, int serverPort) throws IOException {
        this.serverPort = serverPort;
        listener = new ServerSocket(0, 100, InetAddress.getByName(address));
        Thread.startVirtualThread(this::acceptUntilClosed);
    }

    String getEndpoint() {
        return "http://" + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    void setFaulty(boolean newValue) {
        isFaulty = newValue;
    }

    /** Returns entries such as "PUT THROTTLE". */
    Set<String> getInjectedFaults() {
        return injectedFaults;
    }

    private void acceptUntilClosed() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> forwardRequests(client));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    /** The client waits for each response, so a request begins with a read. */
    private void forwardRequests(Socket client) {
        try (client;
                var server = new Socket(listener.getInetAddress(), serverPort)) {
            var losesResponse = new AtomicBoolean();
            var cutsResponse = new AtomicBoolean();
            Thread.startVirtualThread(() -> forwardResponses(server, client, losesResponse, cutsResponse));
            boolean cutsRequest = false;
            var buffer = new byte[64 << 10];
            for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
                if (cutsRequest) {
                    server.getOutputStream().write(buffer, 0, length / 2);
                    return;
                }
                String line = new String(buffer, 0, Math.min(length, 1024), ISO_8859_1).split("\r\n", 2)[0];
                if (isFaulty && line.matches("[A-Z]+ /\\S* HTTP/1.1") && seenRequestLines.add(line)) {
                    switch (selectFault(line.substring(0, line.indexOf(' ')))) {
                        case THROTTLE -> {
                            client.getOutputStream()
                                    .write(("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: "
                                                    + SLOW_DOWN.length() + "\r\n\r\n" + SLOW_DOWN)
                                            .getBytes(ISO_8859_1));
                            return;
                        }
                        case CUT_REQUEST -> cutsRequest = true;
                        case LOSE_RESPONSE -> losesResponse.set(true);
                        case CUT_RESPONSE -> cutsResponse.set(true);
                    }
                }
                server.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    private Fault selectFault(String method) {
        int count = faultCountsByMethod
                .computeIfAbsent(method, _ -> new AtomicInteger())
                .getAndIncrement();
        Fault fault = Fault.values()[count % Fault.values().length];
        injectedFaults.add(method + " " + fault);
        return fault;
    }

    private static void forwardResponses(
            Socket server, Socket client, AtomicBoolean losesResponse, AtomicBoolean cutsResponse) {
        try (client;
                InputStream input = server.getInputStream()) {
            var buffer = new byte[64 << 10];
            for (int length; (length = input.read(buffer)) > 0; ) {
                boolean isInterim = new String(buffer, 0, Math.min(length, 12), ISO_8859_1).equals("HTTP/1.1 100");
                if (!isInterim && (losesResponse.get() || cutsResponse.get())) {
                    client.getOutputStream().write(buffer, 0, losesResponse.get() ? 0 : length - 1);
                    return;
                }
                client.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
