package dev.tutti.cluster;

import java.util.List;

/**
 * The outcome of an operator's override, in sentences that name the ranges.
 *
 * @param changes what the override did
 * @param waits what it left waiting, with the remedy
 */
public record OverrideReport(List<String> changes, List<String> waits) {}
