package dev.tutti.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Request and response over a {@link Transport}, for messages off the request path. The network may duplicate a
 * request, so handlers must be idempotent. Confined to one event loop, on which all futures complete.
 */
public final class Rpc {
    public interface Handler<Q, R> {
        /**
         * Returns the response, completed on any thread. A failed future becomes the caller's {@link RpcException}; a
         * thrown exception is a bug and stops the node.
         */
        CompletableFuture<R> handleRequest(Endpoint sender, Q request);
    }

    private record Registration<Q, R>(RpcMethod<Q, R> method, Handler<Q, R> handler) {
        CompletableFuture<R> invoke(Endpoint sender, ByteReader payload) {
            return handler.handleRequest(sender, decodeRemainder(payload, method.requestType()));
        }
    }

    private record Call<R>(Endpoint target, RpcMethod<?, R> method, CompletableFuture<R> future, Cancellable timeout) {
        void complete(ByteReader payload) {
            try {
                future.complete(decodeRemainder(payload, method.responseType()));
            } catch (MalformedDataException e) {
                fail("returned a malformed response: " + e.getMessage(), true);
            }
        }

        void fail(String reason, boolean isResponse) {
            future.completeExceptionally(new RpcException(method.name() + " at " + target + " " + reason, isResponse));
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final LargeResponses largeResponses;
    private final Map<String, Registration<?, ?>> registrations = new HashMap<>();
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private final ByteWriter message = new ByteWriter();

    /** Starts at a random value, so that a response to an earlier start of this node matches no call. */
    private long nextCallId;

    public Rpc(EventLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
        largeResponses = new LargeResponses(loop, this);
        nextCallId = loop.getRandom().nextLong();
        transport.setHandler(MessageType.RPC_REQUEST, this::handleRequest);
        transport.setHandler(MessageType.RPC_RESPONSE, this::handleResponse);
        transport.addDisconnectListener(this::failCalls);
    }

    public Endpoint getLocalEndpoint() {
        return transport.getLocalEndpoint();
    }

    /** See {@link Transport#findCertificateFingerprint}. */
    public Optional<String> findCertificateFingerprint(String address) {
        return transport.findCertificateFingerprint(address);
    }

    /** See {@link Transport#isConnectionRefused}. */
    public boolean isConnectionRefused(String address) {
        return transport.isConnectionRefused(address);
    }

    public <Q, R> void register(RpcMethod<Q, R> method, Handler<Q, R> handler) {
        Cbor.prepare(method.requestType());
        Cbor.prepare(method.responseType());
        registrations.put(method.name(), new Registration<>(method, handler));
    }

    /** Returns the response, or fails with {@link RpcException}. The future is never complete on return. */
    public <Q, R> CompletableFuture<R> call(Endpoint target, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        long callId = nextCallId++;
        message.clear().writeLong(callId).writeSizedBytes(method.name().getBytes(UTF_8));
        boolean isSent = transport.send(target, MessageType.RPC_REQUEST, message.writeBytes(Cbor.encode(request)));
        Cancellable timeout = loop.schedule(
                isSent ? timeoutNanos : 0, () -> failCall(callId, isSent ? "timed out" : "is unreachable", false));
        var future = new CompletableFuture<R>();
        calls.put(callId, new Call<>(target, method, future, timeout));
        return future;
    }

    private void handleRequest(Endpoint sender, ByteReader payload) {
        long callId = payload.readLong();
        Registration<?, ?> registration = registrations.get(new String(payload.readSizedBytes(), UTF_8));
        loop.runNamed(
                registration == null ? "unknown method" : registration.method().name(),
                () -> answerRequest(sender, callId, registration, payload));
    }

    private void answerRequest(
            Endpoint sender, long callId, @Nullable Registration<?, ?> registration, ByteReader payload) {
        CompletableFuture<?> response = registration == null
                ? CompletableFuture.failedFuture(new RpcException("the method is not being served"))
                : registration.invoke(sender, payload);
        loop.requireSuccess(response.handleAsync(
                (value, failure) -> {
                    message.clear().writeLong(callId).writeBoolean(failure == null);
                    byte[] body = Cbor.encode(failure == null ? value : describeFailure(failure));
                    if (failure == null && body.length > Transport.MAX_PAYLOAD_BYTES - message.length()) {
                        message.clear().writeLong(callId).writeBoolean(false);
                        body = Cbor.encode(largeResponses.retainResponse(sender, callId, body));
                    }
                    return transport.send(sender, MessageType.RPC_RESPONSE, message.writeBytes(body));
                },
                loop));
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = Futures.unwrap(failure);
        String description = cause.getMessage();
        return description == null ? cause.toString() : description;
    }

    private void handleResponse(Endpoint sender, ByteReader payload) {
        long callId = payload.readLong();
        if (!payload.readBoolean()) {
            String reason = decodeRemainder(payload, String.class);
            if (reason.equals(LargeResponses.FAILURE_REASON)) {
                fetchLargeResponse(callId);
            } else {
                failCall(callId, "failed: " + reason, true);
            }
            return;
        }
        Call<?> call = calls.remove(callId);
        if (call != null) {
            call.timeout().cancel();
            loop.runNamed(call.method().name() + " response", () -> call.complete(payload));
        }
    }

    /** Each part has a timeout of its own, which replaces that of the call. */
    private void fetchLargeResponse(long callId) {
        Call<?> call = calls.remove(callId);
        if (call == null) {
            return;
        }
        call.timeout().cancel();
        var _ = largeResponses.fetchResponse(call.target(), callId).whenComplete((payload, failure) -> {
            if (failure == null) {
                call.complete(payload);
            } else {
                call.fail("failed: " + describeFailure(failure), true);
            }
        });
    }

    private void failCalls(Endpoint target) {
        List<Long> callIds = calls.entrySet().stream()
                .filter(entry -> entry.getValue().target().equals(target))
                .map(Map.Entry::getKey)
                .toList();
        callIds.forEach(callId -> failCall(callId, "lost its connection", false));
    }

    private void failCall(long callId, String reason, boolean isResponse) {
        Call<?> call = calls.remove(callId);
        if (call != null) {
            call.timeout().cancel();
            call.fail(reason, isResponse);
        }
    }

    private static <T> T decodeRemainder(ByteReader payload, Class<T> type) {
        return Cbor.decode(payload.array(), payload.position(), payload.remaining(), type);
    }
}
