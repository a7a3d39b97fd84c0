package dev.tutti.server.client;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.CqlConnection;
import dev.tutti.server.config.ClientSettings;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.SocketHandler;
import dev.tutti.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket. While the client does not read its responses, its requests are neither read nor started, so it cannot
 * grow the node's memory; if that lasts, it is disconnected. Confined to its shard's loop.
 */
final class ClientSocket extends SocketHandler implements ClientChannel {
    /** Above this share of the socket buffers in use, a connection with unsent output is throttled. */
    private static final double THROTTLE_BUFFER_SHARE = 0.25;

    /** Above this share, stalled connections are closed as new output needs their buffers. */
    private static final double NO_BACKLOG_BUFFER_SHARE = 0.7;

    /** While others wait for memory, a client that has read nothing for this long is disconnected. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Large output goes to the socket before the iteration ends, so that backpressure notices it. */
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    /** From this mean size on, the bytes that an iteration may read from a client are only a few requests. */
    private static final int MIN_LARGE_REQUEST_BYTES = 2 << 10;

    private static final int TYPICAL_REFUSAL_BYTES = 64;
    private static final int INPUT_PIECE_BYTES = 16 << 10;
    private static final int MAX_SPARE_OUTPUT_COUNT = 32;

    /** The buffers that the sockets of one loop share, so that an idle connection holds none. */
    static final class Buffers {
        private final byte[] input = new byte[INPUT_PIECE_BYTES];
        private final ArrayDeque<ByteWriter> spareOutputs = new ArrayDeque<>();

        /** The sockets with a stall timeout, by the time of their last known progress. */
        private final SequencedSet<ClientSocket> stalledSockets = new LinkedHashSet<>();

        private final DoubleSupplier usedShare;
        private final DeferredOutput.Budget deferredBudget;

        /** @param usedShare returns the part of their budget that the node's socket buffers take */
        Buffers(DoubleSupplier usedShare, long maxDeferredBytes) {
            this.usedShare = usedShare;
            deferredBudget = new DeferredOutput.Budget(maxDeferredBytes);
        }

        /** Reading usedShare takes the allocator's locks, so a loop without unsent output skips it. */
        private boolean exceedsShare(double share) {
            return !stalledSockets.isEmpty() && usedShare.getAsDouble() > share;
        }
    }

    private final Buffers buffers;
    private final ClientSettings settings;
    private final String remoteAddress;

    private final Runnable flushTask = this::flush;
    private final CqlConnection connection;
    private final Cancellable loginTimeout;
    private final UploadTimeout uploadTimeout;

    /** The unsent responses of a client that does not keep up. */
    private final Reservation backlog;

    private final DeferredOutput deferredOutput;

    private CompletableFuture<Void> writability = CompletableFuture.completedFuture(null);
    private long writtenBytes;

    /** Runs before the response that completes the login is sent; null afterwards. */
    private @Nullable Runnable loginListener;

    private @Nullable ByteWriter output;
    private @Nullable Cancellable stallTimeout;

    /** While set, the connection is not writable and defers its output, until the kernel has accepted all of it. */
    private boolean isThrottled;

    private boolean isFlushQueued;
    private boolean isClosing;
    private boolean isReadingPaused;
    private boolean hasLargeRequests;
    private @Nullable ConnectionDrain drain;

    ClientSocket(
            NettyEventLoop loop,
            Channel channel,
            ClientSettings settings,
            Buffers buffers,
            Runnable loginListener,
            Function<ClientChannel, CqlConnection> open) {
        super(loop, channel);
        this.settings = settings;
        this.buffers = buffers;
        this.loginListener = loginListener;
        backlog = loop.getMemory().createReservation(MemoryPool.RESULT);
        deferredOutput = new DeferredOutput(buffers.deferredBudget);
        remoteAddress = Sockets.getRemoteHost(channel);
        channel.config()
                .setWriteBufferWaterMark(
                        new WriteBufferWaterMark(settings.maxOutputBytes() / 2 + 1, settings.maxOutputBytes() + 1));
        connection = open.apply(this);
        uploadTimeout = new UploadTimeout(loop, settings.stallTimeoutNanos(), () -> Sockets.abort(channel));
        loginTimeout = loop.schedule(settings.loginTimeoutNanos(), () -> {
            if (!connection.isReady()) {
                Sockets.abort(channel);
            }
        });
    }

    /** Starts or continues to drain the connection. Call it periodically until the socket has closed. */
    void continueDraining() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (drain == null) {
            drain = new ConnectionDrain(connection, nowNanos);
        } else if (drain.isCloseDue(nowNanos, false)) {
            closeAfterFlush();
        }
    }

    @Override
    protected void handleInput(ByteBuf input) {
        if (drain != null) {
            drain.recordInput(loop.getClock().getMonotonicNanos());
        }
        int previousLength = output == null ? 0 : output.length();
        int inputBytes = input.readableBytes();
        int previousInFlightCount = connection.getInFlightCount();
        byte[] piece = buffers.input;
        while (input.isReadable() && !isClosing) {
            int length = Math.min(input.readableBytes(), piece.length);
            input.readBytes(piece, 0, length);
            connection.receive(piece, 0, length);
        }
        uploadTimeout.recordInput(inputBytes, connection.getPartialRequestBytes());
        int answeredBytes = output == null ? 0 : output.length() - previousLength;
        noteRequestSize(
                inputBytes,
                connection.getInFlightCount() - previousInFlightCount + answeredBytes / TYPICAL_REFUSAL_BYTES);
        // What was answered at once is mostly refusals, which need not wait for the work that this iteration admitted.
        if (output != null && answeredBytes > 0) {
            writeOutput(output);
        }
    }

    private void noteRequestSize(int inputBytes, int requestCount) {
        boolean areLarge = inputBytes > (long) requestCount * MIN_LARGE_REQUEST_BYTES;
        if (areLarge != hasLargeRequests) {
            hasLargeRequests = areLarge;
            Sockets.setLargeClientRequests(channel, areLarge);
        }
    }

    @Override
    public ByteWriter getOutput() {
        if (output == null) {
            output = buffers.spareOutputs.isEmpty() ? new ByteWriter() : buffers.spareOutputs.pop();
        }
        return output;
    }

    @Override
    public void requestFlush() {
        if (loginListener != null && connection.isReady()) {
            loginListener.run();
            loginListener = null;
        }
        // Beside slow readers, a connection must learn soon that it is throttled, since each may be one.
        int maxBufferedBytes = buffers.stalledSockets.isEmpty() ? MAX_BUFFERED_BYTES : DeferredOutput.CHUNK_BYTES;
        if (output != null && output.length() > maxBufferedBytes) {
            writeOutput(output);
        }
        if (!isFlushQueued) {
            isFlushQueued = true;
            loop.runFlush(flushTask);
        }
    }

    private void flush() {
        if (drain != null && drain.isCloseDue(loop.getClock().getMonotonicNanos(), true)) {
            closeAfterFlush();
        }
        isFlushQueued = false;
        if (output != null) {
            writeOutput(output);
            if (buffers.spareOutputs.size() < MAX_SPARE_OUTPUT_COUNT) {
                buffers.spareOutputs.push(output);
            }
            output = null;
        }
        if (isClosing && deferredOutput.isEmpty()) {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void writeOutput(ByteWriter frames) {
        if (frames.length() == 0 || !channel.isOpen()) {
            frames.clear();
            return;
        }
        writtenBytes += frames.length();
        boolean shouldDefer = isThrottled
                || (frames.length() > DeferredOutput.CHUNK_BYTES && buffers.exceedsShare(THROTTLE_BUFFER_SHARE));
        if (!shouldDefer || !deferredOutput.tryAppend(frames)) {
            writeToSocketBuffers(frames);
        }
        if (isThrottled) {
            backlog.forceResize(getBacklogBytes());
        } else if (getBacklogBytes() > 0) {
            sendDeferredOutput();
        }
    }

    /** Writes the deferred output and then frames, however little of them the kernel accepts. */
    private void writeToSocketBuffers(ByteWriter frames) {
        if (buffers.exceedsShare(NO_BACKLOG_BUFFER_SHARE)) {
            abortStalledSockets(deferredOutput.getByteCount() + frames.length());
        }
        if (!channel.isOpen()) {
            frames.clear();
            return;
        }
        while (!deferredOutput.isEmpty()) {
            var _ = channel.write(deferredOutput.removeChunk(), channel.voidPromise());
        }
        writeAndClear(frames);
    }

    /** Writes as much deferred output as the kernel accepts, and then starts, continues or ends the throttling. */
    private void sendDeferredOutput() {
        while (!deferredOutput.isEmpty() && getUnsentBytes() == 0 && channel.isOpen()) {
            var _ = channel.writeAndFlush(deferredOutput.removeChunk(), channel.voidPromise());
        }
        if (!channel.isOpen()) {
            return;
        }
        if (getUnsentBytes() > 0) {
            startStallTimeout();
        }
        isThrottled =
                !deferredOutput.isEmpty() || (getUnsentBytes() > 0 && buffers.exceedsShare(THROTTLE_BUFFER_SHARE));
        if (isThrottled) {
            // The listener runs within a flush, while the empty buffer still counts as unsent.
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> loop.execute(this::resumeOutput));
        }
        updateWritability();
        if (!writability.isDone()) {
            backlog.forceResize(getBacklogBytes());
        }
    }

    private void resumeOutput() {
        sendDeferredOutput();
        if (isClosing && deferredOutput.isEmpty() && channel.isOpen()) {
            requestFlush();
        }
    }

    private long getBacklogBytes() {
        return getUnsentBytes() + deferredOutput.getByteCount();
    }

    /** Frees byteCount of socket buffers, from the clients that have read nothing for longest. */
    private void abortStalledSockets(long byteCount) {
        for (long freedBytes = 0; freedBytes < byteCount && !buffers.stalledSockets.isEmpty(); ) {
            ClientSocket socket = buffers.stalledSockets.getFirst();
            socket.cancelStallTimeout();
            if (socket.getUnsentBytes() > 0 || socket.isClosing) {
                freedBytes += socket.getUnsentBytes();
                socket.isClosing = true;
                Sockets.abort(socket.channel);
            }
        }
    }

    @Override
    public CompletableFuture<Void> waitUntilWritable() {
        return writability;
    }

    @Override
    public void setReadingPaused(boolean isPaused) {
        isReadingPaused = isPaused;
        updateAutoRead();
    }

    private void updateAutoRead() {
        boolean isReading = isWritable() && !isReadingPaused;
        channel.config().setAutoRead(isReading);
        uploadTimeout.setSuspended(!isReading);
        uploadTimeout.restartTimeout();
    }

    @Override
    public void closeAfterFlush() {
        if (!isClosing) {
            isClosing = true;
            requestFlush();
            startStallTimeout();
        }
    }

    @Override
    public String getRemoteAddress() {
        return remoteAddress;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateWritability();
    }

    private boolean isWritable() {
        return channel.isWritable() && !isThrottled;
    }

    private void updateWritability() {
        boolean isWritable = isWritable();
        if (isWritable == writability.isDone() || !channel.isOpen()) {
            return;
        }
        updateAutoRead();
        if (!isClosing) {
            cancelStallTimeout();
            startStallTimeout();
        }
        if (!isWritable) {
            writability = new CompletableFuture<>();
        } else {
            backlog.release();
            writability.complete(null);
        }
    }

    private void startStallTimeout() {
        if (stallTimeout == null && channel.isOpen()) {
            buffers.stalledSockets.addLast(this);
            scheduleStallCheck(settings.stallTimeoutNanos());
        }
    }

    private void scheduleStallCheck(long remainingNanos) {
        long delayNanos = Math.min(remainingNanos, PROGRESS_TIMEOUT_NANOS);
        long sentBytes = getSentBytes();
        stallTimeout = loop.schedule(delayNanos, () -> {
            boolean isMemoryShort = loop.getMemory().hasSharedWaiters(MemoryPool.RESULT);
            boolean hasProgressed = getSentBytes() > sentBytes || Sockets.hasTransmittedWithin(channel, delayNanos);
            if (hasProgressed) {
                buffers.stalledSockets.addLast(this);
            }
            if (!isClosing && getBacklogBytes() == 0) {
                cancelStallTimeout();
            } else if (!isClosing
                    && hasProgressed
                    && channel.isWritable()
                    && getBacklogBytes() <= settings.maxOutputBytes()) {
                scheduleStallCheck(settings.stallTimeoutNanos());
            } else if (delayNanos == remainingNanos || (isMemoryShort && !hasProgressed)) {
                Sockets.abort(channel);
            } else {
                scheduleStallCheck(remainingNanos - delayNanos);
            }
        });
    }

    /** Returns a count that grows as the kernel accepts output. */
    private long getSentBytes() {
        return writtenBytes - getBacklogBytes();
    }

    private void cancelStallTimeout() {
        buffers.stalledSockets.remove(this);
        if (stallTimeout != null) {
            stallTimeout.cancel();
            stallTimeout = null;
        }
    }

    @Override
    protected void handleClose() {
        isClosing = true;
        loginTimeout.cancel();
        uploadTimeout.cancel();
        cancelStallTimeout();
        connection.close();
        deferredOutput.clear();
        backlog.release();
        writability.complete(null);
    }
}
