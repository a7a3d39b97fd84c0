package dev.tutti.bench.workload;

import java.util.List;
import java.util.Locale;

/**
 * The benchmark's tables. Each has a bigint partition key, an int clustering key and a bigint column that encodes the
 * row's version; the other columns are functions of that version.
 */
public enum BenchTable {
    RESUME("user_id", "item_id", new Column("position_ms", Content.VERSION), new Column("device", Content.DEVICE)),
    LIKES("user_id", "track_id", new Column("liked_at", Content.VERSION)),
    PLAYLIST(
            "playlist_id",
            "position",
            new Column("track_id", Content.VERSION),
            new Column("added_by", Content.NUMBER),
            new Column("note", Content.NOTE)),
    /** Rows that are written once, for the outage and divergence scenarios. */
    PLAYS("user_id", "play_id", new Column("played_at", Content.VERSION), new Column("note", Content.NOTE)),
    /** Rows that are written once and then deleted, for the delete scenarios. */
    QUEUE("user_id", "position", new Column("track_id", Content.VERSION), new Column("note", Content.NOTE));

    enum Content {
        VERSION("bigint"),
        NUMBER("bigint"),
        DEVICE("text"),
        NOTE("text");

        final String cqlType;

        Content(String cqlType) {
            this.cqlType = cqlType;
        }
    }

    record Column(String name, Content content) {}

    final String partitionColumn;
    final String clusteringColumn;

    /** The first column holds the version. */
    @SuppressWarnings("ImmutableEnumChecker") // List.of is unmodifiable.
    final List<Column> columns;

    BenchTable(String partitionColumn, String clusteringColumn, Column... columns) {
        this.partitionColumn = partitionColumn;
        this.clusteringColumn = clusteringColumn;
        this.columns = List.of(columns);
    }

    public String getCqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getDefinition() {
        var definition = new StringBuilder(partitionColumn + " bigint, " + clusteringColumn + " int, ");
        columns.forEach(column -> definition
                .append(column.name())
                .append(' ')
                .append(column.content().cqlType)
                .append(", "));
        return definition + "PRIMARY KEY (" + partitionColumn + ", " + clusteringColumn + ")";
    }
}
