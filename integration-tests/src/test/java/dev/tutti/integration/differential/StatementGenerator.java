package dev.tutti.integration.differential;

import static dev.tutti.integration.differential.RandomTable.join;

import dev.tutti.integration.differential.RandomTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates reads and writes on one table. Most are valid; the rest break one rule of CQL. */
final class StatementGenerator {
    /** Each statement's TTL is another odd multiple of half of this, so results do not depend on when they are read. */
    static final int TTL_STEP_SECONDS = 10_000;

    private static final long FIRST_TIMESTAMP = 1_000_000;
    private static final List<String> NUMBER_CAST_TYPES =
            List.of("tinyint", "smallint", "int", "bigint", "varint", "float", "double", "decimal", "text", "ascii");
    private static final List<String> OTHER_CAST_TYPES =
            List.of("text", "text", "ascii", "date", "timestamp", "bigint");

    private final RandomTable table;
    private final RandomGenerator random;
    private final List<String> markerLiterals = new ArrayList<>();
    private int statementCount;
    private boolean usesMarkers;
    private boolean isSinglePartition;
    private long partitionIndex;
    private boolean isBatch;
    private boolean hasEmptyIn;
    private boolean isJson;

    StatementGenerator(RandomTable table, RandomGenerator random) {
        this.table = table;
        this.random = random;
    }

    GeneratedStatement generate() {
        statementCount++;
        markerLiterals.clear();
        usesMarkers = isChosen(40);
        isSinglePartition = false;
        isBatch = false;
        hasEmptyIn = false;
        int percentile = random.nextInt(100);
        String text = percentile < 45 ? generateSelect() : percentile < 52 ? generateBatch() : generateWrite(true);
        boolean isSorted = text.matches(".* k\\d IN .* ORDER BY .*");
        int pageSize = isSorted ? 0 : pick(List.of(0, 1, 2, 3, 7, 100));
        return new GeneratedStatement(text, List.copyOf(markerLiterals), generateTimestamp(), pageSize, hasEmptyIn);
    }

    /** Mostly rises, with ties and steps back. */
    private long generateTimestamp() {
        return FIRST_TIMESTAMP + statementCount / 3 - (isChosen(20) ? random.nextInt(10) : 0);
    }

    private String generateBatch() {
        isBatch = true;
        isSinglePartition = isChosen(50);
        partitionIndex = random.nextInt(1_000);
        boolean hasTimestamp = isChosen(30);
        String header = (isChosen(50) ? "BEGIN BATCH " : "BEGIN UNLOGGED BATCH ")
                + (hasTimestamp ? "USING TIMESTAMP " + bind(String.valueOf(generateTimestamp())) + " " : "");
        return header + String.join("; ", repeat(1, 4, () -> generateWrite(!hasTimestamp))) + " APPLY BATCH";
    }

    private String generateWrite(boolean allowsTimestamp) {
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            return generateInsert() + generateUsing(allowsTimestamp, true);
        }
        List<Column> columns = repeat(1, 3, () -> pick(table.getCellColumns()));
        if (percentile < 80) {
            return "UPDATE " + table.name() + generateUsing(allowsTimestamp, true) + " SET "
                    + join((isChosen(80) ? columns.stream().distinct() : columns.stream())
                            .map(this::generateAssignment)
                            .toList())
                    + generateWhere(
                            table.statics().containsAll(columns)
                                    ? 0
                                    : table.clustering().size(),
                            false);
        }
        if (percentile < 90) {
            return "DELETE "
                    + join(columns.stream().map(this::generateCellTarget).toList()) + " FROM " + table.name()
                    + generateUsing(allowsTimestamp, false)
                    + generateWhere(
                            table.statics().containsAll(columns)
                                    ? 0
                                    : table.clustering().size(),
                            false);
        }
        return "DELETE FROM " + table.name() + generateUsing(allowsTimestamp, false)
                + generateWhere(random.nextInt(table.clustering().size() + 1), isChosen(85));
    }

    private String generateInsert() {
        boolean isStaticOnly = !table.statics().isEmpty() && isChosen(10);
        var columns = new ArrayList<Column>();
        var values = new ArrayList<String>();
        for (Column column : table.getAllColumns()) {
            boolean isKey = !column.keyLiterals().isEmpty();
            boolean isRowColumn =
                    table.clustering().contains(column) || table.regulars().contains(column);
            if (!(isStaticOnly && isRowColumn) && isChosen(isKey ? 99 : 70)) {
                columns.add(column);
                values.add(
                        isKey && (isSinglePartition || isChosen(98))
                                ? generateKeyValue(column)
                                : generateValue(column.type()));
            }
        }
        return "INSERT INTO " + table.name() + " (" + join(columns) + ") VALUES (" + join(values) + ")";
    }

    private String generateAssignment(Column column) {
        List<ValueType> parameters = column.type().parameters();
        return switch (parameters.isEmpty() && isChosen(99) ? 0 : random.nextInt(4)) {
            case 0 -> column + " = " + generateValue(column.type());
            case 1 -> column + (isChosen(50) ? " += " : " = " + column + " + ") + generateValue(column.type());
            case 2 ->
                column
                        + (isChosen(50) ? " -= " : " = " + column + " - ")
                        + generateValue(ValueType.createSet(getElementType(column)));
            default ->
                column + "[" + generateValue(getElementType(column)) + "] = "
                        + generateValue(parameters.isEmpty() ? column.type() : parameters.getLast());
        };
    }

    private static ValueType getElementType(Column column) {
        return column.type().parameters().stream().findFirst().orElse(column.type());
    }

    private String generateCellTarget(Column column) {
        boolean isElement = isChosen(column.type().parameters().isEmpty() ? 1 : 70);
        return column + (isElement ? "[" + bindKey(getElementType(column).generate(random)) + "]" : "");
    }

    private String generateUsing(boolean allowsTimestamp, boolean allowsTtl) {
        var options = new ArrayList<String>();
        if (isChosen(allowsTimestamp ? 20 : 1)) {
            options.add("TIMESTAMP " + bind(String.valueOf(generateTimestamp())));
        }
        if (allowsTtl && isChosen(20)) {
            int ttlSeconds = statementCount * TTL_STEP_SECONDS + TTL_STEP_SECONDS / 2;
            options.add("TTL " + bind(Integer.toString(isChosen(90) ? ttlSeconds : pick(List.of(0, -1, 630_720_001)))));
        }
        return options.isEmpty() ? "" : " USING " + String.join(" AND ", options);
    }

    private String generateSelect() {
        boolean isDistinct = isChosen(8);
        boolean isScan = isChosen(20);
        isJson = isChosen(15);
        String text = "SELECT " + (isJson ? "JSON " : "") + (isDistinct ? "DISTINCT " : "")
                + generateSelectors(isDistinct) + " FROM " + table.name();
        int equalityCount = isDistinct || isChosen(50)
                ? 0
                : random.nextInt(table.clustering().size() + 1);
        String where = isScan ? generateTokenWhere() : generateWhere(equalityCount, isChosen(isDistinct ? 5 : 50));
        boolean isFiltered = isChosen(30);
        text += where;
        if (isFiltered) {
            text += (where.isEmpty() ? " WHERE " : " AND ")
                    + String.join(" AND ", repeat(1, 2, () -> generateFilter(isScan, isScan && !where.isEmpty())));
        }
        if (isChosen(25)) {
            text += generateGroupBy();
        }
        if (!table.clustering().isEmpty() && isChosen(isScan ? 3 : 35)) {
            boolean isReversed = isChosen(70);
            int firstIndex = isChosen(20) ? random.nextInt(table.clustering().size()) : 0;
            int endIndex = random.nextInt(firstIndex, table.clustering().size()) + 1;
            text += " ORDER BY "
                    + join(table.clustering().subList(firstIndex, endIndex).stream()
                            .map(column ->
                                    column + ((column.isDescending() != isReversed) == isChosen(97) ? " DESC" : " ASC"))
                            .toList());
        }
        return text
                + (isChosen(15) ? " PER PARTITION LIMIT " + generateLimit() : "")
                + (isChosen(30) ? " LIMIT " + generateLimit() : "")
                + (isFiltered ? " ALLOW FILTERING" : "");
    }

    /** Avoids two defects of Cassandra: it matches deleted elements of static collections, and ignores inverted token bounds beside a key. */
    private String generateFilter(boolean isScan, boolean hasTokenBounds) {
        Column column = pick((isScan || isChosen(20) ? table.getAllColumns() : table.getCellColumns())
                .stream()
                        .filter(candidate -> !table.statics().contains(candidate)
                                || candidate.type().parameters().isEmpty())
                        .filter(candidate ->
                                !hasTokenBounds || !table.partitionKey().contains(candidate))
                        .toList());
        List<ValueType> parameters = column.type().parameters();
        if (!parameters.isEmpty() && isChosen(97)) {
            return switch (random.nextInt(parameters.size() == 1 ? 1 : 3)) {
                case 0 -> column + " CONTAINS " + bindKey(parameters.getLast().generate(random));
                case 1 ->
                    column + " CONTAINS KEY " + bindKey(parameters.getFirst().generate(random));
                default ->
                    column + "[" + bindKey(parameters.getFirst().generate(random)) + "] = "
                            + bindKey(parameters.getLast().generate(random));
            };
        }
        String value =
                column.keyLiterals().isEmpty() ? bindKey(column.type().generate(random)) : generateKeyValue(column);
        return column + pick(List.of(" = ", " < ", " <= ", " > ", " >= ")) + value;
    }

    private String generateGroupBy() {
        var columns = new ArrayList<>(table.partitionKey());
        columns.addAll(
                table.clustering().subList(0, random.nextInt(table.clustering().size() + 1)));
        int firstIndex = isChosen(25) ? random.nextInt(columns.size()) : 0;
        return " GROUP BY "
                + (isChosen(3) ? pick(table.getAllColumns()) : join(columns.subList(firstIndex, columns.size())));
    }

    /** Avoids two documented differences: Cassandra rounds a time before 1970 up to a date, and a varint to 64 bits. */
    private String pickCastType(ValueType source, boolean isNumeric) {
        String target = pick(isNumeric ? NUMBER_CAST_TYPES : OTHER_CAST_TYPES);
        return (source.name() + " " + target).matches("timestamp date|(decimal|float|double) varint") ? "text" : target;
    }

    private String generateElementSelector(Column column) {
        Supplier<String> key = () -> bindKey(getElementType(column).generate(random));
        return column + "["
                + switch (random.nextInt(6)) {
                    case 0 -> key.get() + " .. " + key.get();
                    case 1 -> key.get() + " ..";
                    case 2 -> ".. " + key.get();
                    default -> key.get();
                }
                + "] AS element";
    }

    private String generateLimit() {
        return bind(String.valueOf(isChosen(2) ? 0 : 1 + random.nextInt(6)));
    }

    private String generateSelectors(boolean isDistinct) {
        if (isDistinct && isChosen(80)) {
            return join(Stream.concat(
                            table.partitionKey().stream(),
                            table.statics().stream().filter(_ -> isChosen(50)))
                    .toList());
        }
        return isChosen(50) ? "*" : join(repeat(1, 4, this::generateSelector));
    }

    private String generateSelector() {
        Column column = pick(table.getAllColumns());
        Column cell = isChosen(97) ? pick(table.getCellColumns()) : column;
        boolean isTemporal = column.type().name().matches("timeuuid|date|timestamp|bigint");
        boolean isNumeric = column.type().name().matches("(tiny|small|big|var)?int|float|double|decimal");
        return switch (random.nextInt(24)) {
            case 9, 10 -> pick(List.of("min(", "max(", "count(")) + column + ")";
            case 11, 12 -> isNumeric || isChosen(3) ? pick(List.of("sum(", "avg(")) + column + ")" : column.name();
            case 13 -> "toJson(" + (isChosen(20) ? "max(" + column + ")" : column) + ")";
            case 14, 15 ->
                column.type().name().contains("<") && isChosen(95)
                        ? column.name()
                        : "cast(" + column + " AS " + pickCastType(column.type(), isNumeric) + ")";
            case 16, 17, 18 -> cell.type().parameters().isEmpty() ? cell.name() : generateElementSelector(cell);
            case 0 -> "count(*)";
            case 1, 2 -> "writetime(" + cell + ")";
            // The comparison rounds a remaining TTL only in a column of its own.
            case 3, 4 -> isJson ? cell.name() : "ttl(" + cell + ")";
            case 5 -> "token(" + join(table.partitionKey()) + ")";
            case 6 -> column + " AS alias";
            case 7, 8 ->
                isTemporal
                        ? pick(List.of("to_timestamp(", "minTimeuuid(", "max_timeuuid(")) + column + ")"
                        : column.name();
            default -> column.name();
        };
    }

    private String generateTokenWhere() {
        var relations = new ArrayList<String>();
        for (List<String> operators : List.of(List.of(">", ">=", "="), List.of("<", "<="))) {
            if (isChosen(40)) {
                String operator = pick(operators);
                // Cassandra returns the whole table for a token that equals the minimum, as that of an empty key does.
                if (operator.equals("=")
                        && table.partitionKey().getFirst().type().name().matches("text|blob")) {
                    continue;
                }
                String bound = operator.equals("=") || isChosen(50)
                        ? "token("
                                + join(table.partitionKey().stream()
                                        .map(this::generateKeyValue)
                                        .toList()) + ")"
                        : bind(Long.toString(
                                isChosen(80) ? random.nextLong() : pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE))));
                relations.add("token(" + join(table.partitionKey()) + ") " + operator + " " + bound);
            }
        }
        return formatWhere(relations);
    }

    /** Restricts the partition key, equalityCount clustering columns by = or IN, and optionally the next by bounds. */
    private String generateWhere(int equalityCount, boolean hasBounds) {
        var relations = new ArrayList<String>();
        for (Column column : table.partitionKey()) {
            if (isChosen(99)) {
                relations.add(generateEquality(List.of(column), false, !isSinglePartition && isChosen(20)));
            }
        }
        List<Column> clustering = table.clustering();
        int endIndex = isChosen(98) ? equalityCount : random.nextInt(clustering.size() + 1);
        for (int index = 0, width; index < endIndex; index += width) {
            boolean isTuple = isChosen(20);
            width = isTuple ? 1 + random.nextInt(endIndex - index) : 1;
            if (isChosen(99)) {
                relations.add(generateEquality(clustering.subList(index, index + width), isTuple, isChosen(25)));
            }
        }
        if (hasBounds && endIndex < clustering.size()) {
            boolean hasClusteringIn = relations.stream().anyMatch(relation -> relation.matches("\\(?c.* IN .*"));
            relations.addAll(generateBounds(clustering.subList(endIndex, clustering.size()), hasClusteringIn));
        }
        if (isChosen(2)) {
            Column column = pick(table.getAllColumns());
            String operator = pick(List.of(" = ", " > ", " <= "));
            relations.add(column
                    + (column.type().name().startsWith("tuple") ? " = " : operator)
                    + bindKey(column.type().generate(random)));
        }
        return formatWhere(relations);
    }

    /**
     * Avoids two defects of Cassandra: it loses rows if an IN with a repeated value precedes bounds of different
     * widths, and misreads a single-column bound of a tuple type next to a multi-column one.
     */
    private List<String> generateBounds(List<Column> candidates, boolean needsEqualWidths) {
        var relations = new ArrayList<String>();
        int width = 1 + random.nextInt(candidates.size());
        for (List<String> operators : List.of(List.of(">", ">="), List.of("<", "<="))) {
            width = needsEqualWidths ? width : 1 + random.nextInt(candidates.size());
            boolean isTuple = width > 1
                    || isChosen(30)
                    || candidates.getFirst().type().name().startsWith("tuple");
            List<Column> columns = candidates.subList(0, width);
            if (isChosen(70)) {
                relations.add(
                        formatTarget(columns, isTuple) + " " + pick(operators) + " " + generateKey(columns, isTuple));
            }
        }
        return relations;
    }

    private static String formatWhere(List<String> relations) {
        return relations.isEmpty() ? "" : " WHERE " + String.join(" AND ", relations);
    }

    private String generateEquality(List<Column> columns, boolean isTuple, boolean isIn) {
        String target = formatTarget(columns, isTuple);
        if (!isIn) {
            return target + " = " + generateKey(columns, isTuple);
        }
        int count = !isBatch && isChosen(5) ? 0 : 1 + random.nextInt(3);
        hasEmptyIn |= count == 0;
        if (usesMarkers && isChosen(40)) {
            markerLiterals.add("[" + join(repeat(count, count, () -> pickKeyLiteral(columns, isTuple))) + "]");
            return target + " IN ?";
        }
        return target + " IN (" + join(repeat(count, count, () -> generateKey(columns, isTuple))) + ")";
    }

    private static String formatTarget(List<Column> columns, boolean isTuple) {
        return isTuple ? "(" + join(columns) + ")" : columns.getFirst().name();
    }

    private String generateKey(List<Column> columns, boolean isTuple) {
        if (!isTuple) {
            return generateKeyValue(columns.getFirst());
        }
        return "(" + join(columns.stream().map(this::generateKeyValue).toList()) + ")";
    }

    private String pickKeyLiteral(List<Column> columns, boolean isTuple) {
        String values =
                join(columns.stream().map(column -> pick(column.keyLiterals())).toList());
        return isTuple ? "(" + values + ")" : values;
    }

    private String generateKeyValue(Column column) {
        List<String> literals = column.keyLiterals();
        if (isSinglePartition && table.partitionKey().contains(column)) {
            return bindKey(literals.get((int) (partitionIndex % literals.size())));
        }
        return bindKey(isChosen(97) ? pick(literals) : column.type().generate(random));
    }

    private String generateValue(ValueType type) {
        // Cassandra stores a scalar constant in a tuple column without checking it.
        if (isChosen(1) && !type.name().contains("tuple")) {
            return pick(List.of("1.5", "'text'", "true", "[]", "{1: 2}", "0xabc", "99999999999999999999"));
        }
        return bind(isChosen(8) ? "null" : type.generate(random));
    }

    private String bind(String literal) {
        return usesMarkers && isChosen(3) ? addMarker(GeneratedStatement.UNSET) : bindKey(literal);
    }

    /**
     * Never leaves the value unset: Cassandra reads some null and unset keys in WHERE as empty, and Tutti refuses all.
     */
    private String bindKey(String literal) {
        return usesMarkers && isChosen(80) ? addMarker(literal) : literal;
    }

    private String addMarker(String literal) {
        markerLiterals.add(literal);
        return "?";
    }

    private <T> List<T> repeat(int minCount, int maxCount, Supplier<T> generator) {
        return IntStream.range(0, random.nextInt(minCount, maxCount + 1))
                .mapToObj(_ -> generator.get())
                .toList();
    }

    private <T> T pick(List<T> items) {
        return ValueType.pick(random, items);
    }

    private boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }
}
