package dev.tutti.cluster.metadata;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * An operator's use of {@code --accept-data-loss}. {@code tutti status} warns of it until {@code tutti clear-data-loss}.
 *
 * @param command as the operator knows it, such as {@code tutti remove-node}
 * @param address of the node that the command concerned
 * @param affectedData what may be lost, such as the result of {@link #describeRanges}
 */
public record AcceptedDataLoss(String command, String address, String affectedData, long wallMicros) {
    private static final int MAX_LISTED_KEYSPACE_COUNT = 8;
    private static final int MAX_LISTED_SPAN_COUNT = 16;

    /** Returns a text such as {@code 5 ranges of keyspace music (0-3, 9)}. */
    public static String describeRanges(Map<String, BitSet> rangesByKeyspace) {
        List<String> keyspaces = rangesByKeyspace.entrySet().stream()
                .map(entry -> entry.getValue().cardinality() + " ranges of keyspace " + entry.getKey() + " ("
                        + abbreviate(listSpans(entry.getValue()), MAX_LISTED_SPAN_COUNT) + ")")
                .toList();
        return abbreviate(keyspaces, MAX_LISTED_KEYSPACE_COUNT);
    }

    /** Returns whether other records a repetition of the same command. */
    public boolean isSameLoss(AcceptedDataLoss other) {
        return command.equals(other.command)
                && address.equals(other.address)
                && affectedData.equals(other.affectedData);
    }

    public String formatWarning() {
        Instant time = Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS);
        return "data loss was accepted for " + address + " at " + time + " with `" + command
                + " --accept-data-loss`. It affects " + affectedData
                + ". Run `tutti repair --all --full --wait` and check that data, then run `tutti clear-data-loss`";
    }

    private static List<String> listSpans(BitSet ranges) {
        var spans = new ArrayList<String>();
        int first = ranges.nextSetBit(0);
        while (first >= 0) {
            int end = ranges.nextClearBit(first);
            spans.add(end == first + 1 ? Integer.toString(first) : first + "-" + (end - 1));
            first = ranges.nextSetBit(end);
        }
        return spans;
    }

    private static String abbreviate(List<String> items, int maxCount) {
        return items.size() <= maxCount
                ? String.join(", ", items)
                : String.join(", ", items.subList(0, maxCount)) + " and " + (items.size() - maxCount) + " more";
    }
}
