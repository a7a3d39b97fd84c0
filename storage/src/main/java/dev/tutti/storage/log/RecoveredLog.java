package dev.tutti.storage.log;

import java.util.NavigableSet;

/**
 * Where a log continues.
 *
 * @param segments the segment files that exist
 * @param endsWithRecords whether the last frame has a payload
 */
public record RecoveredLog(LogLayout layout, NavigableSet<Long> segments, long endPosition, boolean endsWithRecords) {}
