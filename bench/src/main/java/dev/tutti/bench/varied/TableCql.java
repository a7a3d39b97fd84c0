package dev.tutti.bench.varied;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The CQL of one drawn table. Its statements bind key columns in key order, after any values that they set. */
final class TableCql {
    private final TableSpec table;
    private final List<String> partitionKey;
    private final List<String> clustering;

    /** The regular and static columns, each as its name and type. */
    private final List<String> mainColumns;

    private final List<String> detailColumns;
    private final List<String> collectionColumns;
    private final List<String> staticColumns;

    TableCql(TableSpec table) {
        this.table = table;
        partitionKey = listColumns(
                "p", table.partitionKey().stream().map(type -> type.cqlName).toList());
        clustering = listColumns(
                "c", table.clustering().stream().map(type -> type.cqlName).toList());
        mainColumns = listGroup("m", table.mainCells());
        detailColumns = table.detailCells().isEmpty() ? List.of() : listGroup("d", table.detailCells());
        String collection = (table.isMap() ? "e map<%s, bigint>" : "e set<%s>").formatted(table.elementType().cqlName);
        collectionColumns = table.elementCount() == 0 ? List.of() : List.of(collection);
        staticColumns = table.hasStatic() ? listGroup("s", VariedTable.STATIC_CELLS) : List.of();
    }

    private static List<String> listColumns(String prefix, List<String> types) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> prefix + index + " " + types.get(index))
                .toList();
    }

    private static List<String> listGroup(String prefix, List<CellType> cells) {
        return listColumns(
                prefix,
                Stream.concat(Stream.of(CellType.BIGINT), cells.stream())
                        .map(type -> type.cqlName)
                        .toList());
    }

    /** Returns the columns and the primary key, without the enclosing parentheses. */
    String formatDefinition() {
        List<String> statics =
                staticColumns.stream().map(column -> column + " STATIC").toList();
        return "%s, PRIMARY KEY ((%s)%s)"
                .formatted(
                        String.join(", ", concat(List.of(listInsertedColumns(), statics))),
                        join(partitionKey, "%s", ", "),
                        join(clustering, ", %s", ""));
    }

    String formatOptions() {
        return table.descendingMask() == 0
                ? ""
                : IntStream.range(0, clustering.size())
                        .mapToObj(position -> "c" + position + (table.isDescending(position) ? " DESC" : " ASC"))
                        .collect(Collectors.joining(", ", "CLUSTERING ORDER BY (", ")"));
    }

    /**
     * @param name the table's qualified name
     * @param using the USING clause of an INSERT or UPDATE with its leading space, or the empty string
     */
    String formatWrite(WriteKind kind, String name, String using) {
        String update = "UPDATE " + name + using + " SET ";
        List<String> inserted = listInsertedColumns();
        return switch (kind) {
            case INSERT, BATCH, PARTITIONS_BATCH ->
                "INSERT INTO %s (%s) VALUES (%s)%s"
                        .formatted(name, join(inserted, "%s", ", "), formatMarkers(inserted.size()), using);
            case UPDATE_DETAILS -> update + join(detailColumns, "%s = ?", ", ") + formatWhere(clustering.size());
            case UPDATE_STATIC -> update + join(staticColumns, "%s = ?", ", ") + formatWhere(0);
            case ADD_ELEMENT -> update + (table.isMap() ? "e[?] = ?" : "e = e + ?") + formatWhere(clustering.size());
            case DELETE_DETAILS ->
                "DELETE " + join(detailColumns, "%s", ", ") + " FROM " + name + formatWhere(clustering.size());
            case DELETE_ELEMENT -> update + "e = e - ?" + formatWhere(clustering.size());
            case DELETE_ROW -> "DELETE FROM " + name + formatWhere(clustering.size());
            case DELETE_RANGE -> "DELETE FROM " + name + formatSlice();
            case DELETE_PARTITION -> "DELETE FROM " + name + formatWhere(0);
        };
    }

    /** Every read selects the last column of the partition key, the clustering columns, and then the others in the order of the definition. */
    String formatRead(ReadKind kind, String name, TableMix mix) {
        List<String> keys = concat(List.of(List.of(partitionKey.getLast()), clustering));
        List<String> columns = kind == ReadKind.PROJECTED_ROW
                ? concat(List.of(keys, mainColumns))
                : concat(List.of(keys, mainColumns, detailColumns, collectionColumns, staticColumns));
        String in = " IN (" + formatMarkers(mix.keyCount()) + ")";
        String limit = " LIMIT " + VariedReads.getRowLimit(kind, mix);
        return "SELECT " + join(columns, "%s", ", ") + " FROM " + name
                + switch (kind) {
                    case ROW, PROJECTED_ROW -> formatWhere(clustering.size());
                    case FIRST_ROWS, PAGES -> formatWhere(0) + limit;
                    case LAST_ROWS ->
                        formatWhere(0) + " ORDER BY c0 " + (table.isDescending(0) ? "ASC" : "DESC") + limit;
                    case SLICE -> formatSlice();
                    case IN_ROWS -> formatWhere(clustering.size() - 1) + " AND " + getName(clustering.getLast()) + in;
                    case IN_PARTITIONS ->
                        formatWhere(clustering.size())
                                .replace(
                                        getName(partitionKey.getLast()) + " = ?", getName(partitionKey.getLast()) + in);
                };
    }

    private List<String> listInsertedColumns() {
        return concat(List.of(mainColumns, detailColumns, collectionColumns, partitionKey, clustering));
    }

    private String formatWhere(int clusteringCount) {
        return " WHERE "
                + join(concat(List.of(partitionKey, clustering.subList(0, clusteringCount))), "%s = ?", " AND ");
    }

    /** The bounds are inclusive, and the one that comes first in the table's order is bound first. */
    private String formatSlice() {
        int position = clustering.size() - 1;
        String bounds = table.isDescending(position) ? " AND %1$s <= ? AND %1$s >= ?" : " AND %1$s >= ? AND %1$s <= ?";
        return formatWhere(position) + bounds.formatted(getName(clustering.getLast()));
    }

    private static String formatMarkers(int count) {
        return String.join(", ", Collections.nCopies(count, "?"));
    }

    private static List<String> concat(List<List<String>> lists) {
        return lists.stream().flatMap(List::stream).toList();
    }

    private static String join(List<String> columns, String format, String separator) {
        return columns.stream().map(column -> format.formatted(getName(column))).collect(Collectors.joining(separator));
    }

    private static String getName(String column) {
        return column.substring(0, column.indexOf(' '));
    }
}
