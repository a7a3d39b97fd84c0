package dev.tutti.replication.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The deletes of its original that a restored table has in a suffix of its comment, where CQL enforces them. Its
 * metadata can take them only once its older rows are written and the cluster uses protocol version 4.
 *
 * @param timestampFloorMicros the highest timestamp that clients may not write, or {@link Long#MIN_VALUE}
 */
public record DeferredDeletions(long timestampFloorMicros, List<ColumnDrop> columnDrops) {
    private static final DeferredDeletions NONE = new DeferredDeletions(Long.MIN_VALUE, List.of());
    private static final String PREFIX = " [restored";
    private static final String FLOOR_TEXT = "; refuses timestamps up to ";
    private static final String DROP_TEXT = "; dropped column 0x";
    private static final Pattern DROP =
            Pattern.compile(DROP_TEXT + "((?:[0-9a-f]{2})++) at (-?\\d{1,18})/(-?\\d{1,18})");
    private static final Pattern SUFFIX = Pattern.compile(
            Pattern.quote(PREFIX) + "(?=;)(?:" + FLOOR_TEXT + "(?<floor>-?\\d{1,18}))?(?:" + DROP + ")*+]\\z");

    static DeferredDeletions of(Table table) {
        return new DeferredDeletions(table.timestampFloorMicros(), table.columnDrops());
    }

    public static DeferredDeletions parseComment(String comment) {
        Matcher suffix = SUFFIX.matcher(comment);
        if (!comment.endsWith("]") || !suffix.find()) {
            return NONE;
        }
        String floor = suffix.group("floor");
        List<ColumnDrop> drops = DROP.matcher(suffix.group())
                .results()
                .map(drop -> new ColumnDrop(
                        new String(HexFormat.of().parseHex(drop.group(1)), UTF_8),
                        Long.parseLong(drop.group(2)),
                        Long.parseLong(drop.group(3))))
                .toList();
        return new DeferredDeletions(floor == null ? Long.MIN_VALUE : Long.parseLong(floor), drops);
    }

    public static String removeSuffix(String comment) {
        return SUFFIX.matcher(comment).replaceFirst("");
    }

    public String appendSuffix(String comment) {
        if (isEmpty()) {
            return comment;
        }
        return comment
                + PREFIX
                + (timestampFloorMicros == Long.MIN_VALUE ? "" : FLOOR_TEXT + timestampFloorMicros)
                + columnDrops.stream()
                        .map(drop ->
                                DROP_TEXT + HexFormat.of().formatHex(drop.name().getBytes(UTF_8)) + " at "
                                        + drop.wallMicros() + "/" + drop.confirmedMicros())
                        .collect(Collectors.joining())
                + "]";
    }

    public Optional<ColumnDrop> findDrop(String columnName) {
        return columnDrops.stream()
                .filter(drop -> drop.name().equals(columnName))
                .findFirst();
    }

    boolean isEmpty() {
        return equals(NONE);
    }

    /** Returns the change that gives table these deletes. A TRUNCATE has ended the floor, as it does for any table. */
    SchemaChange.InheritDeletions createChange(String keyspaceName, TableMetadata table, ClusterMetadata metadata) {
        long floorMicros = RestorePlan.wasTruncated(table, metadata) ? Long.MIN_VALUE : timestampFloorMicros;
        return new SchemaChange.InheritDeletions(keyspaceName, table.name(), floorMicros, columnDrops);
    }
}
