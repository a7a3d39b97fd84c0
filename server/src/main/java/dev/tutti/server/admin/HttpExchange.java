package dev.tutti.server.admin;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Futures;
import dev.tutti.server.runtime.SocketHandler;
import dev.tutti.server.runtime.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The one request of an admin connection. Reading pauses after the headers until they are authorized, and the body of
 * a refused request is discarded, so an unauthenticated client cannot make the node hold a large one.
 */
final class HttpExchange extends SimpleChannelInboundHandler<HttpObject> {
    /** Fits the largest logged batch of a restore, in Base64. */
    static final int MAX_BODY_BYTES = 48 << 20;

    /** The time that a client has to send its request, and again to read the response. */
    private static final long TRANSFER_TIMEOUT_SECONDS = 15;

    private final Channel channel;
    private final Map<String, HttpRoute> routes;
    private final AccessPolicy policy;
    private final Future<?> requestTimeout;
    private final ByteWriter body = new ByteWriter();

    /** Completes with the body, or with the reason why it is unusable. */
    private final CompletableFuture<Optional<HttpReply>> bodyOutcome = new CompletableFuture<>();

    private boolean hasHeaders;
    private volatile boolean discardsBody;

    HttpExchange(Channel channel, Map<String, HttpRoute> routes, AccessPolicy policy) {
        this.channel = channel;
        this.routes = routes;
        this.policy = policy;
        requestTimeout = startTimeout();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            endBody(HttpReply.ofFailure(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request"));
        }
        if (message instanceof HttpRequest request && !hasHeaders) {
            hasHeaders = true;
            channel.config().setAutoRead(false);
            Thread.startVirtualThread(() -> sendReply(computeReply(request)));
        }
        if (message instanceof HttpContent content && !bodyOutcome.isDone()) {
            if (!discardsBody) {
                SocketHandler.copyInput(content.content(), body);
            }
            if (body.length() > MAX_BODY_BYTES) {
                endBody(HttpReply.ofFailure(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "the body exceeds " + MAX_BODY_BYTES + " bytes"));
            } else if (content instanceof LastHttpContent) {
                endBody(null);
            }
        }
    }

    private void endBody(@Nullable HttpReply failure) {
        requestTimeout.cancel(false);
        bodyOutcome.complete(Optional.ofNullable(failure));
    }

    /** Blocks. A refusal also waits for the body, because closing with unread input would reset the connection. */
    private HttpReply computeReply(HttpRequest request) {
        HttpRoute route = routes.get(request.uri().replaceFirst("\\?.*", ""));
        if (route == null) {
            return refuse(HttpReply.ofFailure(HttpResponseStatus.NOT_FOUND, "no such path"));
        }
        return policy.findRefusal(request.method(), request.headers(), route.access())
                .map(this::refuse)
                .orElseGet(() -> {
                    discardsBody = route.access() != HttpRoute.Access.COMMAND;
                    return awaitBody().orElseGet(() -> invokeRoute(route));
                });
    }

    private HttpReply refuse(HttpReply refusal) {
        discardsBody = true;
        return awaitBody().orElse(refusal);
    }

    private Optional<HttpReply> awaitBody() {
        channel.config().setAutoRead(true);
        return bodyOutcome.join();
    }

    private HttpReply invokeRoute(HttpRoute route) {
        try {
            return route.handler().apply(body.toByteArray());
        } catch (RuntimeException e) {
            Throwable cause = Futures.unwrap(e);
            String message = cause.getMessage();
            return HttpReply.ofFailure(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, message == null ? cause.toString() : message);
        }
    }

    private void sendReply(HttpReply reply) {
        if (channel.isActive()) {
            FullHttpResponse response = reply.toResponse();
            HttpUtil.setKeepAlive(response, false);
            var _ = startTimeout();
            var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private Future<?> startTimeout() {
        Future<?> timeout =
                channel.eventLoop().schedule(() -> Sockets.abort(channel), TRANSFER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> timeout.cancel(false));
        return timeout;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        endBody(HttpReply.ofFailure(HttpResponseStatus.BAD_REQUEST, "the request is incomplete"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Sockets.close(channel);
    }
}
