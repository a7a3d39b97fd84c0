package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.MessageType;

/** The path from one loop to one endpoint. Confined to the sending loop. */
interface TransportLink {
    /** Has the contract of {@link dev.tutti.core.runtime.Transport#send}. */
    boolean send(MessageType type, ByteWriter payload);

    /** Advances the timeouts by one tick. Returns false if the link holds no state and can be dropped. */
    boolean handleTick();
}
