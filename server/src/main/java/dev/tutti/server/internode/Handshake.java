package dev.tutti.server.internode;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.version.ProtocolVersions;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import io.netty.util.NetUtil;
import java.util.Optional;

/**
 * The first message in each direction: {@code magic:int version:short length:short body}. The connecting side sends
 * nothing else before the reply. The version is the oldest that the sender speaks, and the body ends with its newest. A
 * later version may only append to the body.
 *
 * @param clusterId empty between two control loops, and in a refusal
 * @param refusal in a reply, why the connection is refused; otherwise empty
 */
record Handshake(String clusterId, Endpoint source, Endpoint target, String refusal) {

    private static final int MAGIC = 0x5475_7474;
    private static final int FIRST_VERSION_WITH_RANGE = 3;
    private static final int HEADER_BYTES = 8;
    private static final int MAX_BODY_BYTES = 1024;
    private static final int MAX_CLUSTER_ID_LENGTH = 36;

    ByteWriter encode() {
        var body = new ByteWriter();
        writeText(body, clusterId);
        writeText(body, source.address()).writeInt(source.shard());
        writeText(body, target.address()).writeInt(target.shard());
        writeText(body, refusal).writeShort(ProtocolVersions.SUPPORTED.newest());
        return new ByteWriter()
                .writeInt(MAGIC)
                .writeShort(ProtocolVersions.SUPPORTED.oldest())
                .writeShort(body.length())
                .writeBytes(body.array(), 0, body.length());
    }

    /**
     * Returns the handshake at the start of input and advances past it, or returns empty if it is incomplete.
     *
     * @throws MalformedDataException if input is not the handshake of a peer that shares a version with this node
     */
    static Optional<Handshake> decode(ByteReader input) {
        if (input.remaining() < HEADER_BYTES) {
            return Optional.empty();
        }
        if (input.readInt() != MAGIC) {
            throw new MalformedDataException(
                    "the peer is not a Tutti node, or only one side has security.internode_tls on");
        }
        int oldestVersion = input.readUnsignedShort();
        if (oldestVersion < FIRST_VERSION_WITH_RANGE || oldestVersion > ProtocolVersions.SUPPORTED.newest()) {
            throw createVersionFailure("version " + oldestVersion);
        }
        int length = input.readUnsignedShort();
        if (length > MAX_BODY_BYTES) {
            throw new MalformedDataException("handshake length=" + length + " exceeds " + MAX_BODY_BYTES);
        }
        if (input.remaining() < length) {
            return Optional.empty();
        }
        var body = new ByteReader(input.array(), input.skip(length), length);
        String clusterId = readText(body);
        if (clusterId.length() > MAX_CLUSTER_ID_LENGTH) {
            throw new MalformedDataException("handshake has a cluster id of length=" + clusterId.length());
        }
        var handshake = new Handshake(clusterId, readEndpoint(body), readEndpoint(body), readText(body));
        var peerVersions = new ProtocolVersions(oldestVersion, body.readUnsignedShort());
        if (!peerVersions.overlaps(ProtocolVersions.SUPPORTED)) {
            throw createVersionFailure(peerVersions.toString());
        }
        return Optional.of(handshake);
    }

    private static MalformedDataException createVersionFailure(String peerVersions) {
        return new MalformedDataException("the peer speaks internode protocol " + peerVersions + ", and this node only "
                + ProtocolVersions.SUPPORTED);
    }

    private static Endpoint readEndpoint(ByteReader body) {
        var endpoint = new Endpoint(readText(body), body.readInt());
        if (NetUtil.createByteArrayFromIpAddressString(endpoint.address()) == null
                || endpoint.shard() < Endpoint.CONTROL_SHARD) {
            throw new MalformedDataException("handshake names an invalid endpoint");
        }
        return endpoint;
    }

    private static ByteWriter writeText(ByteWriter output, String text) {
        return output.writeSizedBytes(text.getBytes(UTF_8));
    }

    private static String readText(ByteReader input) {
        return new String(input.readSizedBytes(), UTF_8);
    }
}
