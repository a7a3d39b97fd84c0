package dev.tutti.server.internode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class DecoderFuzzTest {
    private static final Handshake HANDSHAKE =
            new Handshake("id", new Endpoint("127.0.15.1", 3), Endpoint.ofControl("::1"), "");

    @Property(tries = 300)
    void decodesFramesSplitAnywhere(@ForAll @Size(max = 10) List<byte[]> payloads, @ForAll Random random) {
        var expected = new ByteWriter();
        var frames = new FrameWriter();
        for (byte[] payload : payloads) {
            Frames.writeMessage(expected, MessageType.WRITE_REQUEST, new ByteWriter().writeBytes(payload));
            frames.addMessage(MessageType.WRITE_REQUEST, new ByteWriter().writeBytes(payload));
            if (random.nextBoolean()) {
                var _ = frames.seal();
            }
        }
        byte[] stream = frames.seal().toByteArray();
        var input = new ByteWriter();
        var bodies = new ByteWriter();

        for (int position = 0; position < stream.length; ) {
            int length = 1 + random.nextInt(Math.min(40, stream.length - position));
            Frames.consumeFrames(input.writeBytes(stream, position, length), bodies::writeBytes);
            position += length;
        }

        assertThat(bodies.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(input.length()).isZero();
    }

    @Property(tries = 2_000)
    void detectsEveryFlippedBit(@ForAll byte[] payload, @ForAll Random random) {
        var frames = new FrameWriter();
        frames.addMessage(MessageType.WRITE_REQUEST, new ByteWriter().writeBytes(payload));
        ByteWriter stream = frames.seal();
        stream.array()[random.nextInt(stream.length())] ^= (byte) (1 << random.nextInt(8));
        var bodies = new ByteWriter();

        assertThatThrownBy(() -> Frames.consumeFrames(stream, bodies::writeBytes))
                .isInstanceOf(MalformedDataException.class);
        assertThat(bodies.length()).isZero();
    }

    @Property(tries = 5_000)
    void decodesOrRefusesAnyDamagedHandshake(@ForAll Random random) {
        byte[] valid = HANDSHAKE.encode().toByteArray();
        byte[] damaged = Arrays.copyOf(valid, valid.length - 2 + random.nextInt(5));
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();

        assertThat(Handshake.decode(new ByteReader(valid))).contains(HANDSHAKE);
        try {
            Handshake.decode(new ByteReader(damaged))
                    .ifPresent(decoded -> assertThat(decoded.target().shard()).isGreaterThanOrEqualTo(-1));
        } catch (MalformedDataException e) {
            assertThat(e).message().isNotBlank();
        }
    }
}
