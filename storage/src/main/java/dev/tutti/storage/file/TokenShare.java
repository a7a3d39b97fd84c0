package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySpan;
import java.util.BitSet;

/**
 * Locates a file's rows without reading it: by its root index, and within a segment by assuming that tokens are spread
 * evenly over the file's ranges.
 */
final class TokenShare {
    private TokenShare() {}

    /**
     * Estimates the share of the table's rows in allRanges that lie in span and in someRanges, a subset of allRanges.
     * The result is 0 only if there are none.
     */
    static double estimate(SortedFile file, TableSummary table, KeySpan span, BitSet someRanges, BitSet allRanges) {
        KeySpan extent = table.getExtent();
        if (!extent.overlaps(span)) {
            return 0;
        }
        KeySpan common = extent.intersect(span);
        if (common.equals(extent) && someRanges.equals(allRanges)) {
            return countTokens(extent, allRanges, file.getRangeCount()) == 0 ? 0 : 1;
        }
        double bytes = estimateBytes(file, extent, common, someRanges);
        return bytes == 0 ? 0 : Math.min(1, bytes / estimateBytes(file, extent, extent, allRanges));
    }

    /** Returns whether the table's extent has a token in span and in ranges. Unlike an estimate, this is exact. */
    static boolean overlaps(SortedFile file, TableSummary table, KeySpan span, BitSet ranges) {
        if (!table.getExtent().overlaps(span)) {
            return false;
        }
        KeySpan common = table.getExtent().intersect(span);
        int range = ranges.nextSetBit(file.getRange(common.start().token()));
        return range >= 0 && range <= file.getRange(common.getLastToken());
    }

    private static double estimateBytes(SortedFile file, KeySpan extent, KeySpan span, BitSet ranges) {
        double tokenCount = countTokens(span, ranges, file.getRangeCount());
        if (tokenCount == 0) {
            return 0;
        }
        double spanBytes = estimateOffset(file, extent, span.end()) - estimateOffset(file, extent, span.start());
        return Math.max(1, spanBytes) * tokenCount / countTokens(span, file.getRanges(), file.getRangeCount());
    }

    /** Estimates where in the file the rows at position are, which lies within extent or at its end. */
    private static double estimateOffset(SortedFile file, KeySpan extent, KeyPosition position) {
        BlockIndex root = file.getRoot();
        int segment =
                root.findCeiling(new PartitionKey(position.tableId(), position.token(), Bytes.EMPTY), Bytes.EMPTY);
        long startOffset = segment == 0 ? 0 : root.getBlockOffset(segment - 1);
        if (segment == root.getEntryCount()) {
            return (double) startOffset;
        }
        KeySpan segmentSpan = extent.intersect(
                new KeySpan(segment == 0 ? extent.start() : getEnd(root, segment - 1), getEnd(root, segment)));
        var earlierSpan = new KeySpan(segmentSpan.start(), position);
        double earlierCount =
                earlierSpan.isEmpty() ? 0 : countTokens(earlierSpan, file.getRanges(), file.getRangeCount());
        double earlierShare =
                earlierCount == 0 ? 0 : earlierCount / countTokens(segmentSpan, file.getRanges(), file.getRangeCount());
        return startOffset + earlierShare * (root.getBlockOffset(segment) - startOffset);
    }

    private static KeyPosition getEnd(BlockIndex root, int segment) {
        return KeyPosition.after(root.getTableId(segment), root.getToken(segment));
    }

    private static double countTokens(KeySpan span, BitSet ranges, int rangeCount) {
        long firstToken = span.start().token();
        long lastToken = span.getLastToken();
        int firstRange = Tokens.getRange(firstToken, rangeCount);
        int lastRange = Tokens.getRange(lastToken, rangeCount);
        if (firstRange == lastRange) {
            return ranges.get(firstRange) ? countTokens(firstToken, lastToken) : 0;
        }
        return ranges.get(firstRange + 1, lastRange).cardinality() * (0x1p64 / rangeCount)
                + (ranges.get(firstRange) ? countTokens(firstToken, Tokens.getLastToken(firstRange, rangeCount)) : 0)
                + (ranges.get(lastRange) ? countTokens(Tokens.getFirstToken(lastRange, rangeCount), lastToken) : 0);
    }

    private static double countTokens(long firstToken, long lastToken) {
        return (double) lastToken - (double) firstToken + 1;
    }
}
