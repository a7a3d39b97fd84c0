package dev.tutti.core.runtime;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Carries the responses of an {@link Rpc} that exceed {@link Transport#MAX_PAYLOAD_BYTES}. The responder retains such a
 * response and reports {@link #FAILURE_REASON}, on which the caller fetches it in parts. Confined to one event loop.
 */
final class LargeResponses {
    /** Part of the protocol.  */
    static final String FAILURE_REASON = "the response exceeds the message limit and must be fetched in parts";

    private static final int PART_BYTES = 1 << 20;
    private static final long PART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the heap. Further callers fail, and retry later. */
    private static final int MAX_RETAINED_COUNT = 2;

    record PartRequest(long callId, int offset) {}

    record Part(int totalLength, byte[] bytes) {}

    private record CallKey(Endpoint caller, long callId) {}

    private record RetainedResponse(byte[] bytes, Cancellable expiry) {}

    private static final RpcMethod<PartRequest, Part> FETCH_PART =
            new RpcMethod<>("rpc.fetchPart", PartRequest.class, Part.class);

    private final EventLoop loop;
    private final Rpc rpc;
    private final Map<CallKey, RetainedResponse> responses = new HashMap<>();

    LargeResponses(EventLoop loop, Rpc rpc) {
        this.loop = loop;
        this.rpc = rpc;
    }

    /** Returns the failure reason to send instead of response. */
    String retainResponse(Endpoint caller, long callId, byte[] response) {
        var key = new CallKey(caller, callId);
        // A duplicate of the request must not replace a response that is being fetched.
        if (!responses.containsKey(key)) {
            if (responses.size() >= MAX_RETAINED_COUNT) {
                return "maxRetainedCount=" + MAX_RETAINED_COUNT
                        + " responses above the message limit are being fetched";
            }
            rpc.register(FETCH_PART, this::servePart);
            putResponse(key, response);
        }
        return FAILURE_REASON;
    }

    private void putResponse(CallKey key, byte[] response) {
        responses.put(
                key, new RetainedResponse(response, loop.schedule(PART_TIMEOUT_NANOS, () -> responses.remove(key))));
    }

    private CompletableFuture<Part> servePart(Endpoint caller, PartRequest request) {
        var key = new CallKey(caller, request.callId());
        RetainedResponse response = responses.get(key);
        if (response == null || request.offset() < 0 || request.offset() >= response.bytes().length) {
            return CompletableFuture.failedFuture(new RpcException("no response is retained for " + request));
        }
        byte[] bytes = response.bytes();
        int end = request.offset() + Math.min(PART_BYTES, bytes.length - request.offset());
        response.expiry().cancel();
        if (end == bytes.length) {
            responses.remove(key);
        } else {
            putResponse(key, bytes);
        }
        return CompletableFuture.completedFuture(
                new Part(bytes.length, Arrays.copyOfRange(bytes, request.offset(), end)));
    }

    /** Returns the encoded response that target retains for callId, or fails with {@link RpcException}. */
    CompletableFuture<ByteReader> fetchResponse(Endpoint target, long callId) {
        return fetchPart(target, callId, 0).thenCompose(first -> {
            var content = new ByteWriter(first.totalLength()).writeBytes(first.bytes());
            return Futures.repeatWhile(
                            loop,
                            () -> fetchPart(target, callId, content.length())
                                    .thenApply(part ->
                                            content.writeBytes(part.bytes()).length() < first.totalLength()))
                    .thenApply(_ -> new ByteReader(content.array(), 0, content.length()));
        });
    }

    private CompletableFuture<Part> fetchPart(Endpoint target, long callId, int offset) {
        return rpc.call(target, FETCH_PART, new PartRequest(callId, offset), PART_TIMEOUT_NANOS);
    }
}
