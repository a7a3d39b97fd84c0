package dev.tutti.integration.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random table definition. */
record RandomTable(
        String name, List<Column> partitionKey, List<Column> clustering, List<Column> statics, List<Column> regulars) {
    /** A column; keyLiterals are the few values that statements use for it if it is part of the key. */
    record Column(String name, ValueType type, boolean isDescending, List<String> keyLiterals) {
        @Override
        public String toString() {
            return name;
        }
    }

    static RandomTable generate(String name, RandomGenerator random) {
        int clusteringCount = random.nextInt(4);
        return new RandomTable(
                name,
                generateColumns("k", 1 + random.nextInt(3) / 2, 3, random),
                generateColumns("c", clusteringCount, 12 / Math.max(1, clusteringCount), random),
                generateColumns("s", clusteringCount == 0 ? 0 : random.nextInt(3), 0, random),
                generateColumns("v", 1 + random.nextInt(4), 0, random));
    }

    private static List<Column> generateColumns(String prefix, int count, int keyLiteralCount, RandomGenerator random) {
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    ValueType type =
                            keyLiteralCount > 0 ? ValueType.createKeyType(random) : ValueType.createCellType(random);
                    List<String> literals = Stream.generate(() -> type.generate(random))
                            .limit(keyLiteralCount)
                            .toList();
                    return new Column(prefix + index, type, random.nextInt(3) == 0, literals);
                })
                .toList();
    }

    static String join(List<?> items) {
        return items.stream().map(Object::toString).collect(Collectors.joining(", "));
    }

    List<Column> getCellColumns() {
        return Stream.concat(statics.stream(), regulars.stream()).toList();
    }

    List<Column> getAllColumns() {
        return Stream.of(partitionKey, clustering, statics, regulars)
                .flatMap(List::stream)
                .toList();
    }

    String formatCreateStatement() {
        var elements = new ArrayList<String>();
        for (Column column : getAllColumns()) {
            elements.add(column + " " + column.type() + (statics.contains(column) ? " STATIC" : ""));
        }
        elements.add("PRIMARY KEY ((" + join(partitionKey) + ")" + (clustering.isEmpty() ? "" : ", ") + join(clustering)
                + ")");
        List<String> orders = clustering.stream()
                .map(column -> column + (column.isDescending() ? " DESC" : " ASC"))
                .toList();
        return "CREATE TABLE " + name + " (" + join(elements) + ")"
                + (orders.isEmpty() ? "" : " WITH CLUSTERING ORDER BY (" + join(orders) + ")");
    }
}
