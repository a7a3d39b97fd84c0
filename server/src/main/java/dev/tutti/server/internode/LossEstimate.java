package dev.tutti.server.internode;

/**
 * Decides from recent retransmissions whether the path to a peer loses packets. A healthy one has a few too, as when an
 * acknowledgement is delayed. Not thread-safe.
 */
final class LossEstimate {
    private static final int MIN_RETRANSMISSION_COUNT = 4;
    private static final double MIN_RETRANSMISSIONS_PER_SEND = 0.002;

    /** Each tick multiplies the counts by this, so they cover about ten ticks. */
    private static final double DECAY_FACTOR = 0.9;

    private double sendCount;
    private double retransmissionCount;
    private boolean isLossy;

    boolean isLossy() {
        return isLossy;
    }

    void recordSend() {
        sendCount++;
    }

    void recordRetransmissions(int count) {
        retransmissionCount += count;
    }

    void handleTick() {
        isLossy = retransmissionCount >= Math.max(MIN_RETRANSMISSION_COUNT, sendCount * MIN_RETRANSMISSIONS_PER_SEND);
        sendCount *= DECAY_FACTOR;
        retransmissionCount *= DECAY_FACTOR;
    }
}
