package dev.tutti.cli.admin;

import com.sun.net.httpserver.HttpServer;
import dev.tutti.cli.TuttiCommand;
import dev.tutti.server.api.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs a command against a mock of the admin API on 127.0.0.1. */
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
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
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
        try {
            String[] allArguments = Stream.concat(
                            arguments.stream(),
                            Stream.of(
                                    "--host=127.0.0.1",
                                    "--port=" + server.getAddress().getPort()))
                    .toArray(String[]::new);
            var writer = new PrintWriter(output, true);
            return TuttiCommand.createCommandLine(allArguments)
                    .setOut(writer)
                    .setErr(writer)
                    .execute(allArguments);
        } finally {
            server.stop(0);
        }
    }
}
