package dev.tutti.server.admin;

import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** A response of the admin port. */
record HttpReply(HttpResponseStatus status, String contentType, byte[] body) {
    static final String JSON_TYPE = "application/json";

    static HttpReply ofJson(Object value) {
        return new HttpReply(HttpResponseStatus.OK, JSON_TYPE, AdminJson.encode(value));
    }

    static HttpReply ofFailure(HttpResponseStatus status, String message) {
        return new HttpReply(status, JSON_TYPE, AdminJson.encode(new AdminEndpoint.Failure(message)));
    }

    FullHttpResponse toResponse() {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
                .set("cross-origin-resource-policy", "same-origin")
                .set("x-content-type-options", "nosniff");
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Tutti\", charset=\"UTF-8\"");
        }
        return response;
    }
}
