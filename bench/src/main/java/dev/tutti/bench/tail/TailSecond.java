package dev.tutti.bench.tail;

import java.util.Map;

/**
 * The slowest 1% of the requests, reads and writes together, that completed in one second.
 *
 * @param endSeconds on the time axis of the windows
 * @param causePercents how many of them each cause explains, largest first
 */
public record TailSecond(double endSeconds, double p99Millis, double maxMillis, Map<String, Double> causePercents) {}
