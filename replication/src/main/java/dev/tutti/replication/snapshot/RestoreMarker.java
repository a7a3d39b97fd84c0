package dev.tutti.replication.snapshot;

import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The comment of a table that is being restored. It is the only state of a restore, so any command can continue it.
 *
 * @param source the snapshot's table
 */
public record RestoreMarker(String snapshotId, Table source) {
    /** The comment with which an operator keeps a partly restored table. */
    public static final String ABANDONED_COMMENT = "abandoned restore";

    private static final String PREFIX = "incomplete restore of snapshot ";
    private static final String ALL_RANGES_TEXT = ", all rows written";
    private static final String SELECTION_TEXT = " to selection ";

    /** Release b18cc03 wrote neither the table nor the selection. */
    private static final Pattern COMMENT =
            Pattern.compile(PREFIX + "(?<id>[\\w-]+)(?:, table (?<table>\\d+))?(?:(?<all>" + ALL_RANGES_TEXT + ")(?:"
                    + SELECTION_TEXT + "\\w+)?|, (?<count>\\d{1,9}) ranges written)?");

    /** Returns whether comment is the marker of any snapshot, table and release. */
    public static boolean isMarker(String comment) {
        return comment.startsWith(PREFIX) && createMatcher(comment).matches();
    }

    /** @param restoredRangeCount below {@link RestoreProgress#ALL_RANGES} */
    String formatComment(int restoredRangeCount) {
        return formatProgress(restoredRangeCount == 0 ? "" : ", " + restoredRangeCount + " ranges written");
    }

    /** Returns the comment that says that all rows of all tables of selection are written, also of those without a marker. */
    String formatFinalComment(List<Table> selection) {
        int hash = selection.stream()
                .map(table -> table.id() + " " + table.getQualifiedName())
                .sorted()
                .toList()
                .hashCode();
        return formatProgress(ALL_RANGES_TEXT + SELECTION_TEXT + Integer.toHexString(hash));
    }

    private String formatProgress(String progress) {
        return DeferredDeletions.of(source).appendSuffix(PREFIX + snapshotId + ", table " + source.id() + progress);
    }

    /** Returns the count of restored ranges, or nothing if comment is not a marker of this snapshot and table. */
    OptionalInt parseComment(String comment) {
        Matcher matcher = createMatcher(comment);
        if (!matcher.matches()
                || !matcher.group("id").equals(snapshotId)
                || !String.valueOf(source.id()).equals(matcher.group("table"))) {
            return OptionalInt.empty();
        }
        if (matcher.group("all") != null) {
            return OptionalInt.of(RestoreProgress.ALL_RANGES);
        }
        String count = matcher.group("count");
        return OptionalInt.of(count == null ? 0 : Integer.parseInt(count));
    }

    private static Matcher createMatcher(String comment) {
        return COMMENT.matcher(DeferredDeletions.removeSuffix(comment));
    }
}
