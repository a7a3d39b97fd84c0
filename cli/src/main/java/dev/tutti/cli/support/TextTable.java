package dev.tutti.cli.support;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jline.utils.AttributedString;

/** A table with aligned columns for a terminal. Columns of numbers are aligned to the right. */
public final class TextTable {
    private static final Pattern NUMBER = Pattern.compile("null|-|-?[0-9][0-9,]*(\\.[0-9]+)?( ?[a-zA-Z%/]{1,5})?");
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private final List<String> headers;
    private final List<List<String>> rows = new ArrayList<>();

    public TextTable(List<String> headers) {
        this.headers = escapeCells(headers);
    }

    public TextTable(String... headers) {
        this(List.of(headers));
    }

    /** Adds one cell per header, each shown with {@link String#valueOf(Object)}. */
    public void addRow(Object... cells) {
        if (cells.length != headers.size()) {
            throw new IllegalArgumentException(
                    "cellCount=" + cells.length + " differs from headerCount=" + headers.size());
        }
        rows.add(escapeCells(Arrays.asList(cells)));
    }

    public void print(PrintWriter output) {
        List<Column> columns =
                IntStream.range(0, headers.size()).mapToObj(this::measureColumn).toList();
        printRow(output, columns, headers);
        printRow(
                output,
                columns,
                columns.stream().map(column -> "-".repeat(column.width())).toList());
        rows.forEach(row -> printRow(output, columns, row));
        output.flush();
    }

    private Column measureColumn(int index) {
        int width = measureWidth(headers.get(index));
        boolean numeric = true;
        for (List<String> row : rows) {
            width = Math.max(width, measureWidth(row.get(index)));
            numeric &= NUMBER.matcher(row.get(index)).matches();
        }
        return new Column(width, numeric);
    }

    private static void printRow(PrintWriter output, List<Column> columns, List<String> cells) {
        var line = new StringBuilder();
        for (int index = 0; index < cells.size(); index++) {
            String cell = cells.get(index);
            Column column = columns.get(index);
            String padding = " ".repeat(column.width() - measureWidth(cell));
            line.append(column.numeric() ? padding + cell : cell + padding).append("  ");
        }
        output.println(line.toString().stripTrailing());
    }

    private static int measureWidth(String text) {
        return new AttributedString(text).columnLength();
    }

    /** Stored text must not be able to break the layout or send escape sequences to the terminal. */
    private static List<String> escapeCells(List<?> cells) {
        return cells.stream()
                .map(cell -> CONTROL_CHARACTER
                        .matcher(String.valueOf(cell))
                        .replaceAll(match ->
                                "\\\\x%02x".formatted((int) match.group().charAt(0))))
                .toList();
    }

    private record Column(int width, boolean numeric) {}
}
