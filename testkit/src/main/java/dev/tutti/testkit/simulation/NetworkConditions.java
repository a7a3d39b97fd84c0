package dev.tutti.testkit.simulation;

import java.time.Duration;

/**
 * What happens to each message between two machines. Every message takes 50 to 500 µs, so messages are reordered
 * even when all probabilities are zero.
 *
 * @param maxDelay the longest additional time that a delayed message or a duplicate takes
 */
public record NetworkConditions(
        double lossProbability, double duplicationProbability, double delayProbability, Duration maxDelay) {
    public static final NetworkConditions RELIABLE = new NetworkConditions(0, 0, 0, Duration.ZERO);
}
