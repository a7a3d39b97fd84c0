package dev.tutti.cli.admin;

import com.sun.net.httpserver.HttpServer;
import dev.tutti.cli.TuttiCommand;
import dev.tutti.server.api.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Runs a command against a mock of the admin API on loopback addresses. */
final class MockAdminApi {
    enum Fault {
        CLOSE_CONNECTION,
        NEVER_RESPOND,
        NOT_FOUND
    }

    private MockAdminApi() {}

    /**
     * Returns the exit status.
     *
     * @param getResponse takes a request's path, and returns the response body or a {@link Fault}
     */
    static int runCommand(List<String> arguments, Function<String, Object> getResponse, Writer output)
            throws IOException {
        return runCommand(arguments, List.of("127.0.0.1"), (_, path) -> getResponse.apply(path), output);
    }

    /** Serves each of addresses, the first of which is --host. getResponse takes the address and the path. */
    static int runCommand(
            List<String> arguments,
            List<String> addresses,
            BiFunction<String, String, Object> getResponse,
            Writer output)
            throws IOException {
        var servers = new ArrayList<HttpServer>();
        try {
            int port = 0;
            for (String address : addresses) {
                servers.add(startServer(address, port, path -> getResponse.apply(address, path)));
                port = servers.getLast().getAddress().getPort();
            }
            var argumentList = new ArrayList<>(arguments);
            argumentList.addAll(
                    arguments.contains("--") ? arguments.indexOf("--") : arguments.size(),
                    List.of("--host=" + addresses.getFirst(), "--port=" + port));
            String[] allArguments = argumentList.toArray(String[]::new);
            var writer = new PrintWriter(output, true);
            return TuttiCommand.createCommandLine(allArguments)
                    .setOut(writer)
                    .setErr(writer)
                    .execute(allArguments);
        } finally {
            servers.forEach(server -> server.stop(0));
        }
    }

    private static HttpServer startServer(String address, int port, Function<String, Object> getResponse)
            throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(address), port), 0, "/", exchange -> {
                    Object response = getResponse.apply(exchange.getRequestURI().getPath());
                    if (!(response instanceof Fault)) {
                        byte[] body = AdminJson.encode(response);
                        exchange.sendResponseHeaders(200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                    if (response == Fault.NOT_FOUND) {
                        exchange.sendResponseHeaders(404, -1);
                    }
                    if (response != Fault.NEVER_RESPOND) {
                        exchange.close();
                    }
                });
        server.start();
        return server;
    }
}
