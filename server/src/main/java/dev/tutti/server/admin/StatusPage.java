package dev.tutti.server.admin;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** The files of the read-only status page. The node serves all of them, so the page works without Internet access. */
final class StatusPage {
    private static final String CHART_LIBRARY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private StatusPage() {}

    static List<HttpRoute> createRoutes() {
        return List.of(
                createRoute("/", "status.html", "text/html"),
                createRoute("/status.css", "status.css", "text/css"),
                createRoute("/status.js", "status.js", "text/javascript"),
                createRoute("/uplot.css", CHART_LIBRARY + "uPlot.min.css", "text/css"),
                createRoute("/uplot.js", CHART_LIBRARY + "uPlot.iife.min.js", "text/javascript"));
    }

    private static HttpRoute createRoute(String path, String resource, String mediaType) {
        return new HttpRoute(path, HttpRoute.Access.QUERY, _ -> {
            try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(resource), resource)) {
                return new HttpReply(HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
