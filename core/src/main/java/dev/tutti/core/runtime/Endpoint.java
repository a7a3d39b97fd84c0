package dev.tutti.core.runtime;

/**
 * One event loop of one node.
 *
 * @param address the node's listen address, as an IP literal
 * @param shard a shard index, or {@link #CONTROL_SHARD}
 */
public record Endpoint(String address, int shard) {
    public static final int CONTROL_SHARD = -1;

    public static Endpoint ofControl(String address) {
        return new Endpoint(address, CONTROL_SHARD);
    }

    @Override
    public String toString() {
        return shard == CONTROL_SHARD ? address : address + "#" + shard;
    }
}
