package dev.tutti.replication.convergence.purge;

import java.util.Map;

/**
 * States that no logged batch will write a timestamp at or below its table's horizon with an HLC time above minWatermark.
 *
 * @param minWatermark a range uses the horizons once its watermark has reached this time
 */
public record PurgeRelease(long minWatermark, Map<Integer, Long> horizonsByTableId) {}
