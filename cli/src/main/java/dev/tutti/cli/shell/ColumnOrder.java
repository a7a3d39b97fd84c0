package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import dev.tutti.cli.support.CommandException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The orders in which programs list a table's columns. All start with the primary key, and differ in static columns. */
enum ColumnOrder {
    BY_NAME("cqlsh and current exports of Tutti", (_, _) -> 0),
    STATIC_LAST("DSBulk and earlier exports of Tutti", Comparator.comparing(ColumnMetadata::isStatic)),
    STATIC_FIRST("SELECT *", Comparator.comparing(ColumnMetadata::isStatic).reversed());

    private final String writerNames;

    @SuppressWarnings("ImmutableEnumChecker") // The comparators have no state.
    private final Comparator<ColumnMetadata> kindComparator;

    ColumnOrder(String writerNames, Comparator<ColumnMetadata> kindComparator) {
        this.writerNames = writerNames;
        this.kindComparator = kindComparator;
    }

    List<ColumnMetadata> listColumns(TableMetadata table) {
        List<ColumnMetadata> primaryKey = table.getPrimaryKey();
        return Stream.concat(
                        primaryKey.stream(),
                        table.getColumns().values().stream()
                                .filter(column -> !primaryKey.contains(column))
                                .sorted(kindComparator.thenComparing(
                                        column -> column.getName().asInternal().getBytes(StandardCharsets.UTF_8),
                                        Arrays::compareUnsigned)))
                .toList();
    }

    /**
     * Returns the columns of a file that has neither a header nor a column list.
     *
     * @throws CommandException if the writers of {@code dialects} disagree about the order
     */
    static List<ColumnMetadata> inferColumns(CopyStatement copy, List<CsvDialect> dialects) {
        var ordersByColumns = new LinkedHashMap<List<ColumnMetadata>, ColumnOrder>();
        dialects.stream()
                .flatMap(ColumnOrder::listOrders)
                .sorted()
                .forEach(order -> ordersByColumns.putIfAbsent(order.listColumns(copy.table()), order));
        if (ordersByColumns.size() > 1) {
            throw new CommandException(copy.file() + " has no header, and the order of its columns is ambiguous: "
                    + ordersByColumns.entrySet().stream()
                            .map(entry -> "(" + CopyStatement.joinNames(entry.getKey()) + ") for "
                                    + entry.getValue().writerNames)
                            .collect(Collectors.joining("; "))
                    + ". List the columns after the table's name");
        }
        return ordersByColumns.firstEntry().getKey();
    }

    private static Stream<ColumnOrder> listOrders(CsvDialect dialect) {
        return switch (dialect) {
            case CQLSH, CQLSH_LEGACY -> Stream.of(BY_NAME);
            case DSBULK, DSBULK_BASE64, DSBULK_HEX -> Stream.of(STATIC_LAST);
            case TUTTI -> Stream.of(BY_NAME, STATIC_LAST);
            case RFC4180 -> Stream.of(values());
        };
    }
}
