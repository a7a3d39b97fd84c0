package dev.tutti.cluster.metadata;

/**
 * A column of a table.
 *
 * @param id at least {@link #FIRST_ID}, and never reused within the table
 * @param position the index within the partition key or the clustering key; -1 for other columns
 * @param type the CQL type, as in {@code system_schema.columns}
 */
public record ColumnMetadata(int id, String name, ColumnKind kind, int position, String type, boolean isDescending) {
    /** Lower ids denote the row tombstone and the row marker. */
    public static final int FIRST_ID = 2;
}
