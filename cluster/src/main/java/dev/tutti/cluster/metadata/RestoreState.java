package dev.tutti.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a restore records about a table. This is the only state of a restore, so any command can continue it. It is stored
 * in the table's comment, where every supported release reads it and an operator sees it.
 *
 * <p>The original table's deletes stay here, where CQL enforces them, until the older rows are written. Only then can the
 * table's own metadata take them.
 *
 * @param progress null unless a restore is incomplete
 * @param timestampFloorMicros the highest timestamp that clients may not write, or {@link Long#MIN_VALUE}
 */
public record RestoreState(@Nullable Progress progress, long timestampFloorMicros, List<ColumnDrop> columnDrops) {
    /**
     * @param sourceTableId the table's id in the snapshot; empty in the records of early releases, which no restore continues
     * @param selectionHash identifies the tables of a restore that has written all ranges of all of them; otherwise empty
     */
    public record Progress(String snapshotId, String sourceTableId, int restoredRangeCount, String selectionHash) {
        public static final int ALL_RANGES = Integer.MAX_VALUE;

        private static final String PREFIX = "incomplete restore of snapshot ";
        private static final String ALL_RANGES_TEXT = ", all rows written";
        private static final String SELECTION_TEXT = " to selection ";
        private static final Pattern TEXT =
                Pattern.compile(PREFIX + "(?<id>[\\w-]+)(?:, table (?<table>\\d+))?(?:(?<all>" + ALL_RANGES_TEXT
                        + ")(?:" + SELECTION_TEXT + "(?<hash>\\w+))?|, (?<count>\\d{1,9}) ranges written)?");

        private static @Nullable Progress parseText(String text) {
            Matcher matcher = TEXT.matcher(text);
            if (!matcher.matches()) {
                return null;
            }
            return new Progress(
                    matcher.group("id"),
                    Objects.requireNonNullElse(matcher.group("table"), ""),
                    matcher.group("all") != null
                            ? ALL_RANGES
                            : Integer.parseInt(Objects.requireNonNullElse(matcher.group("count"), "0")),
                    Objects.requireNonNullElse(matcher.group("hash"), ""));
        }

        public String formatText() {
            return PREFIX + snapshotId + ", table " + sourceTableId
                    + switch (restoredRangeCount) {
                        case 0 -> "";
                        case ALL_RANGES -> ALL_RANGES_TEXT + SELECTION_TEXT + selectionHash;
                        default -> ", " + restoredRangeCount + " ranges written";
                    };
        }
    }

    /** The comment with which an operator keeps a partly restored table. */
    public static final String ABANDONED_COMMENT = "abandoned restore";

    private static final String SUFFIX_START = " [restored";
    private static final String FLOOR_TEXT = "; refuses timestamps up to ";
    private static final String DROP_TEXT = "; dropped column 0x";
    private static final Pattern DROP =
            Pattern.compile(DROP_TEXT + "((?:[0-9a-f]{2})++) at (-?\\d{1,18})/(-?\\d{1,18})");
    private static final Pattern SUFFIX = Pattern.compile(
            Pattern.quote(SUFFIX_START) + "(?=;)(?:" + FLOOR_TEXT + "(?<floor>-?\\d{1,18}))?(?:" + DROP + ")*+]\\z");

    public static RestoreState parseComment(String comment) {
        Progress progress = Progress.parseText(removeDeletions(comment));
        Matcher suffix = SUFFIX.matcher(comment);
        if (!suffix.find()) {
            return new RestoreState(progress, Long.MIN_VALUE, List.of());
        }
        String floor = suffix.group("floor");
        List<ColumnDrop> drops = DROP.matcher(suffix.group())
                .results()
                .map(drop -> new ColumnDrop(
                        new String(HexFormat.of().parseHex(drop.group(1)), UTF_8),
                        Long.parseLong(drop.group(2)),
                        Long.parseLong(drop.group(3))))
                .toList();
        return new RestoreState(progress, floor == null ? Long.MIN_VALUE : Long.parseLong(floor), drops);
    }

    /** Returns comment without the suffix that holds the deletes. */
    public static String removeDeletions(String comment) {
        return SUFFIX.matcher(comment).replaceFirst("");
    }

    /** Returns comment with the suffix that holds the deletes. */
    public String appendDeletions(String comment) {
        if (!hasDeletions()) {
            return comment;
        }
        return comment
                + SUFFIX_START
                + (timestampFloorMicros == Long.MIN_VALUE ? "" : FLOOR_TEXT + timestampFloorMicros)
                + columnDrops.stream()
                        .map(drop ->
                                DROP_TEXT + HexFormat.of().formatHex(drop.name().getBytes(UTF_8)) + " at "
                                        + drop.wallMicros() + "/" + drop.confirmedMicros())
                        .collect(Collectors.joining())
                + "]";
    }

    public boolean isIncomplete() {
        return progress != null;
    }

    public boolean hasDeletions() {
        return timestampFloorMicros != Long.MIN_VALUE || !columnDrops.isEmpty();
    }

    public Optional<ColumnDrop> findDrop(String columnName) {
        return columnDrops.stream()
                .filter(drop -> drop.name().equals(columnName))
                .findFirst();
    }
}
