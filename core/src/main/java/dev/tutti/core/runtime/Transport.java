package dev.tutti.core.runtime;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One event loop's messaging to any endpoint, those of its own node included. Messages may be lost, delayed,
 * duplicated or reordered, but never altered. Confined to the loop; callbacks run on it, never inside {@link #send}.
 */
public interface Transport {
    int MAX_PAYLOAD_BYTES = 64 << 20;

    interface MessageHandler {
        /**
         * The payload is valid only during the call. If this throws {@link
         * dev.tutti.core.bytes.MalformedDataException}, the message is dropped and the loop carries on.
         */
        void handleMessage(Endpoint sender, ByteReader payload);
    }

    Endpoint getLocalEndpoint();

    /**
     * Copies the payload and sends it after the current batch, connecting if necessary.
     *
     * @return false if the message was certainly not sent: the output buffer for target is full, or the last attempt
     *     to connect failed and the next one has not succeeded yet
     */
    boolean send(Endpoint target, MessageType type, ByteWriter payload);

    /** Sets the handler for a type. Messages of a type without a handler are dropped. */
    void setHandler(MessageType type, MessageHandler handler);

    /**
     * Adds a listener for a broken connection or a failed attempt to connect, after which responses to earlier
     * messages are unlikely. A silent failure is reported late or never.
     */
    void addDisconnectListener(Consumer<Endpoint> listener);

    /**
     * Returns whether the host at address refused the last attempt to connect, so that no node ran there. A node that is
     * paused or cut off refuses nothing.
     */
    boolean isConnectionRefused(String address);

    /**
     * Returns the SHA-256 hash, in hexadecimal, of the certificate that address has last presented in a handshake, or that this
     * node uses if address is its own. Empty without internode TLS.
     */
    default Optional<String> findCertificateFingerprint(String address) {
        return Optional.empty();
    }
}
