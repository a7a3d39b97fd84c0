package dev.tutti.replication.snapshot;

import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The comment of a table that is being restored. It is the only state of a restore, so any command can continue it. */
public record RestoreMarker(String snapshotId) {
    /** The comment with which an operator keeps a partly restored table. */
    public static final String ABANDONED_COMMENT = "abandoned restore";

    private static final String PREFIX = "incomplete restore of snapshot ";
    private static final String ALL_RANGES_TEXT = ", all rows written";
    private static final String FLOOR_TEXT = "; refuses timestamps up to ";
    private static final Pattern COMMENT = Pattern.compile(PREFIX + "(?<id>[\\w-]+)(?:(?<all>" + ALL_RANGES_TEXT
            + ")|, (?<count>\\d{1,9}) ranges written)?(?:" + FLOOR_TEXT + "(?<floor>-?\\d{1,18}))?");

    /** Returns whether comment is the marker of any snapshot. */
    public static boolean isMarker(String comment) {
        return comment.startsWith(PREFIX) && COMMENT.matcher(comment).matches();
    }

    /**
     * Returns the highest timestamp that clients may not write to a table with this comment. The table itself gets that
     * floor only when the restore has written its older rows.
     */
    public static long parseTimestampFloor(String comment) {
        if (!comment.startsWith(PREFIX)) {
            return Long.MIN_VALUE;
        }
        Matcher matcher = COMMENT.matcher(comment);
        String floor = matcher.matches() ? matcher.group("floor") : null;
        return floor == null ? Long.MIN_VALUE : Long.parseLong(floor);
    }

    String formatComment(int restoredRangeCount, long timestampFloorMicros) {
        String progress = switch (restoredRangeCount) {
            case 0 -> "";
            case RestoreProgress.ALL_RANGES -> ALL_RANGES_TEXT;
            default -> ", " + restoredRangeCount + " ranges written";
        };
        return PREFIX
                + snapshotId
                + progress
                + (timestampFloorMicros == Long.MIN_VALUE ? "" : FLOOR_TEXT + timestampFloorMicros);
    }

    /** Returns the restoredRangeCount of {@link #formatComment}, or nothing if comment is not a marker of this snapshot. */
    OptionalInt parseComment(String comment) {
        Matcher matcher = COMMENT.matcher(comment);
        if (!matcher.matches() || !matcher.group("id").equals(snapshotId)) {
            return OptionalInt.empty();
        }
        if (matcher.group("all") != null) {
            return OptionalInt.of(RestoreProgress.ALL_RANGES);
        }
        String count = matcher.group("count");
        return OptionalInt.of(count == null ? 0 : Integer.parseInt(count));
    }
}
