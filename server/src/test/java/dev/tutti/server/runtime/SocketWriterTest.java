package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.TestNetwork;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketWriterTest {
    private static final int VALUE_COUNT = 20_000_000;
    private static final int MAX_UNSENT_BYTES = 1 << 18;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop("test", true, _ -> Runnable::run, failure::complete);
    private final Random random = new Random(1);
    private int nextValue;

    @AfterEach
    void stopLoop() throws InterruptedException {
        loop.stop();
        loop.awaitStop();
        assertThat(failure).isNotDone();
    }

    /** The small send buffer makes writes partial, so the stream changes between the two paths again and again. */
    @Test
    void keepsBytesInOrderAcrossBothPathsAndClosesAfterTheLast() throws IOException {
        loop.start();
        Channel server = Sockets.listen(loop, Sockets.createAddress(TestNetwork.FIRST_ADDRESS, 0), channel -> {
            channel.config().setOption(ChannelOption.SO_SNDBUF, MAX_UNSENT_BYTES / 4);
            loop.execute(() -> writeValues(channel, new SocketWriter(loop, channel)));
        });

        try (Socket socket = TestNetwork.connect(((InetSocketAddress) server.localAddress()).getPort())) {
            var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            int orderedCount = 0;
            while (orderedCount < VALUE_COUNT && input.readInt() == orderedCount) {
                orderedCount++;
            }

            assertThat(orderedCount).isEqualTo(VALUE_COUNT);
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    private void writeValues(Channel channel, SocketWriter writer) {
        // Further flushes make the loop count as busy.
        for (int i = random.nextInt(8); i > 0; i--) {
            loop.runFlush(() -> {});
        }
        loop.runFlush(() -> {
            if (writer.getUnsentBytes() <= random.nextInt(2) * MAX_UNSENT_BYTES) {
                ByteBuf buffer = channel.alloc().directBuffer();
                for (int i = random.nextInt(20_000); i >= 0 && nextValue < VALUE_COUNT; i--) {
                    buffer.writeInt(nextValue++);
                }
                writer.write(buffer);
            }
            if (nextValue == VALUE_COUNT) {
                writer.closeAfterWrites();
            } else {
                var _ = loop.schedule(random.nextInt(50_000), () -> writeValues(channel, writer));
            }
        });
    }
}
