package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.ClientChannel;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends response frames to a connection's output. Confined to the connection's loop. */
public final class ResponseWriter {

    private static final int NO_FRAME = -1;

    /** Stands in between frames, so that an idle connection keeps no large buffer alive. Never written. */
    private static final ByteWriter NO_OUTPUT = new ByteWriter(0);

    private final ClientChannel channel;
    private final FrameCodec codec;
    private boolean isClosed;
    private ByteWriter output = NO_OUTPUT;
    private int frameOffset = NO_FRAME;

    public ResponseWriter(ClientChannel channel, FrameCodec codec) {
        this.channel = channel;
        this.codec = codec;
    }

    /** Discards all later frames. */
    public void close() {
        isClosed = true;
    }

    /** See {@link ClientChannel#waitUntilWritable}. */
    public CompletableFuture<Void> waitUntilWritable() {
        return channel.waitUntilWritable();
    }

    public String getRemoteAddress() {
        return channel.getRemoteAddress();
    }

    public boolean isClosed() {
        return isClosed;
    }

    /**
     * Starts a frame and returns the buffer for its body. Call {@link #endFrame} within the same task. A frame that an
     * exception left incomplete is replaced.
     */
    public ByteWriter beginFrame(int streamId, int opcode, @Nullable UUID traceId, List<String> warnings) {
        if (frameOffset != NO_FRAME) {
            output.truncate(frameOffset);
        }
        output = isClosed ? new ByteWriter() : channel.getOutput();
        frameOffset = codec.beginResponse(output, streamId, opcode, traceId, warnings);
        return output;
    }

    /** Returns the size of the unfinished frame, before compression. */
    public int getFrameBytes() {
        return output.length() - frameOffset;
    }

    public void endFrame() {
        codec.endResponse(output, frameOffset);
        frameOffset = NO_FRAME;
        output = NO_OUTPUT;
        if (!isClosed) {
            channel.requestFlush();
        }
    }

    public void writeFrame(int streamId, int opcode, Consumer<ByteWriter> bodyWriter) {
        bodyWriter.accept(beginFrame(streamId, opcode, null, List.of()));
        endFrame();
    }

    public void writeError(int streamId, CqlException error) {
        writeFrame(streamId, Frame.ERROR, error::writeBody);
    }
}
