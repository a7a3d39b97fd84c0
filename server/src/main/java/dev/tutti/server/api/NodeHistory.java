package dev.tutti.server.api;

import java.util.List;

/**
 * One node's recent measurements.
 *
 * @param samples oldest first
 */
public record NodeHistory(List<Sample> samples) {
    /** @param ageMillis the time since the sample, which does not depend on the reader's clock */
    public record Sample(long ageMillis, long p99Micros, long repairLagMillis) {}
}
