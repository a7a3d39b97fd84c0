package dev.tutti.testkit.simulation;

/**
 * The virtual time that a process spends on its input and output, whether with a peer or with a client.
 *
 * @param messageNanos for each message that it sends or receives
 * @param byteNanos for each byte of such a message
 */
public record WorkCosts(long messageNanos, long byteNanos) {
    public static final WorkCosts NONE = new WorkCosts(0, 0);
}
