package dev.tutti.replication.convergence.recovery;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One start of a shard, with the evidence that the disk has all of it. The evidence is gathered by later starts.
 *
 * @param position the log position that the start reached; unbounded for the current one
 * @param uptimeMillis for how long it had run by then
 * @param isMarked whether the marker proved that the start ended at position
 * @param isCopied whether the next start found a copy of the directory, which only pulls from all peers can confirm
 * @param attesterDiskIds the peers that had a position from shortly before the end, and no later one
 */
record Boot(
        long bootNumber,
        long bootId,
        long position,
        long uptimeMillis,
        boolean isMarked,
        boolean isCopied,
        @JsonProperty("voucherDiskIds") List<Long> attesterDiskIds) {

    /** Data directory version 1 has no evidence. */
    Boot {
        attesterDiskIds = Objects.requireNonNullElse(attesterDiskIds, List.of());
    }

    static Boot begin(long bootNumber, long bootId) {
        return new Boot(bootNumber, bootId, Long.MAX_VALUE, 0, false, false, List.of());
    }

    Boot addAttester(long diskId) {
        List<Long> diskIds = Stream.concat(attesterDiskIds.stream(), Stream.of(diskId))
                .distinct()
                .toList();
        return new Boot(bootNumber, bootId, position, uptimeMillis, isMarked, isCopied, diskIds);
    }
}
