package dev.tutti.server.admin;

import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A path of the admin port.
 *
 * @param handler takes the request's body, on a thread that may block
 */
record HttpRoute(String path, Access access, Function<byte[], HttpReply> handler) {
    enum Access {
        /** A GET that needs no credentials. */
        PUBLIC,
        /** A GET for either account. */
        QUERY,
        /** A POST for the administrator. */
        COMMAND
    }

    static <Q, R> HttpRoute ofEndpoint(AdminEndpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> operation) {
        return new HttpRoute(endpoint.path(), endpoint.isCommand() ? Access.COMMAND : Access.QUERY, body -> {
            Q request;
            try {
                request = AdminJson.decode(body.length == 0 ? new byte[] {'{', '}'} : body, endpoint.requestType());
            } catch (AdminException e) {
                return HttpReply.ofFailure(HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
            }
            return HttpReply.ofJson(operation.apply(request).join());
        });
    }
}
