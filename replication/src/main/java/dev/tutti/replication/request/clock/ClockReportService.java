package dev.tutti.replication.request.clock;

import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;

/**
 * Asks peers for their time, and answers them. Under writes with a TTL these exchanges follow each other without a pause, so
 * they are plain messages and not calls. Confined to the shard's event loop.
 *
 * <pre>
 * request   sessionId (8 bytes), sendNanos (8), exchangeIndex (8)
 * response  the request, minWallMicros (8), isUncertain (1)
 * </pre>
 */
final class ClockReportService {
    interface Listener {
        /**
         * May be called more than once for a request.
         *
         * @param minWallMicros see {@link dev.tutti.cluster.time.ClusterClock#getReportedWallMicros}
         * @param isUncertain the peer's own clock awaits confirmation, so minWallMicros may be far behind. Such a report can
         *     refute a time, but confirms none.
         */
        void handleReport(long exchangeIndex, long minWallMicros, boolean isUncertain);
    }

    private static final int REQUEST_BYTES = 3 * Long.BYTES;

    private final ShardContext shard;
    private final long timeoutNanos;
    private final Listener listener;
    private final ByteWriter message = new ByteWriter();

    /** The shard's first incarnation, so that a response to an earlier start of this node matches no request. */
    private final long sessionId;

    ClockReportService(ShardContext shard, long timeoutNanos, Listener listener) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        this.listener = listener;
        sessionId = shard.convergence().getIncarnation();
        shard.transport().setHandler(MessageType.CLOCK_REQUEST, this::handleRequest);
        shard.transport().setHandler(MessageType.CLOCK_RESPONSE, this::handleResponse);
    }

    /** The listener is not called if the request fails, or takes longer than timeoutNanos. */
    void requestReport(Endpoint peer, long exchangeIndex) {

        message.clear()
                .writeLong(sessionId)
                .writeLong(shard.getMonotonicNanos())
                .writeLong(exchangeIndex);
        var _ = shard.transport().send(peer, MessageType.CLOCK_REQUEST, message);
    }

    private void handleRequest(Endpoint sender, ByteReader request) {
        TimeService time = shard.cluster().getTimeService();
        // A confirmation that arrives between the two readings must not make the older time look certain.
        boolean wasUncertain = time.getUncertaintyMicros() > 0;
        message.clear()
                .writeBytes(request.array(), request.skip(REQUEST_BYTES), REQUEST_BYTES)
                .writeLong(readMinWallMicros())
                .writeBoolean(wasUncertain || time.getUncertaintyMicros() > 0);
        var _ = shard.transport().send(sender, MessageType.CLOCK_RESPONSE, message);
    }

    private long readMinWallMicros() {
        return shard.cluster().getTimeService().getClusterClock().getReportedWallMicros(/* acceptsUncertainty= */ true);
    }

    private void handleResponse(Endpoint sender, ByteReader response) {
        if (response.readLong() == sessionId && shard.getMonotonicNanos() - response.readLong() < timeoutNanos) {
            listener.handleReport(response.readLong(), response.readLong(), response.readBoolean());
        }
    }
}
