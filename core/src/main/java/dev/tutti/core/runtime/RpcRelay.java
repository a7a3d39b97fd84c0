package dev.tutti.core.runtime;

import dev.tutti.core.bytes.Cbor;
import java.util.concurrent.CompletableFuture;

/**
 * Carries a call through a third endpoint, for a caller that has no link to its target. The handler sees the caller as
 * the sender, so to both ends the relay is only a slower network.
 */
public final class RpcRelay {
    /** @param body the encoded request */
    record RelayRequest(Endpoint target, byte[] body, long timeoutNanos) {}

    record RelayedRequest(Endpoint caller, byte[] body) {}

    private RpcRelay() {}

    /** Like {@link Rpc#register}. It also makes rpc relay the method for others, and answer its relayed calls. */
    public static <Q, R> void registerMethod(Rpc rpc, RpcMethod<Q, R> method, Rpc.Handler<Q, R> handler) {
        var relayed = new RpcMethod<>(method.name() + ".relayed", RelayedRequest.class, method.responseType());
        rpc.register(method, handler);
        rpc.register(
                createRelayMethod(method),
                (caller, request) -> rpc.call(
                        request.target(), relayed, new RelayedRequest(caller, request.body()), request.timeoutNanos()));
        rpc.register(
                relayed,
                (_, request) ->
                        handler.handleRequest(request.caller(), Cbor.decode(request.body(), method.requestType())));
    }

    /** Like {@link Rpc#call}. Both relay and target must have used {@link #registerMethod}. */
    public static <Q, R> CompletableFuture<R> callThroughRelay(
            Rpc rpc, Endpoint relay, Endpoint target, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        var relayRequest = new RelayRequest(target, Cbor.encode(request), timeoutNanos);
        return rpc.call(relay, createRelayMethod(method), relayRequest, timeoutNanos);
    }

    private static <R> RpcMethod<RelayRequest, R> createRelayMethod(RpcMethod<?, R> method) {
        return new RpcMethod<>(method.name() + ".relay", RelayRequest.class, method.responseType());
    }
}
