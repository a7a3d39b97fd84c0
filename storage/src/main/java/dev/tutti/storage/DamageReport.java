package dev.tutti.storage;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Data that was durable is lost. The report survives restarts until {@link StorageHealth#acknowledgeDamage}.
 *
 * @param sequence distinguishes this report from a later one, which includes it
 * @param rangeBits the affected ranges, as {@link BitSet#toByteArray}
 * @param tableIds the affected tables, or null for all
 * @param isStateLost whether values of {@link PartitionStore#putState} may be missing or outdated; all ranges are then
 *     affected
 * @param description the latest cause, for operators
 */
public record DamageReport(
        long sequence, byte[] rangeBits, @Nullable List<Integer> tableIds, boolean isStateLost, String description) {
    public BitSet getRanges() {
        return BitSet.valueOf(rangeBits);
    }
}
