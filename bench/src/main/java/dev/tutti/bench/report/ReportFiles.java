package dev.tutti.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.tutti.bench.load.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes reports for other programs. Field names are snake case. */
public final class ReportFiles {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private ReportFiles() {}

    public static void writeJson(Report report, Path file) throws IOException {
        JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), report);
    }

    /** Writes one line per window. Nested fields become columns such as {@code reads.p99_millis}. */
    public static void writeCsv(Report report, Path file) throws IOException {
        List<Map<String, String>> lines =
                report.windows().stream().map(ReportFiles::flattenWindow).toList();
        var schema = CsvSchema.builder().setUseHeader(!lines.isEmpty());
        lines.stream().flatMap(line -> line.keySet().stream()).distinct().forEach(schema::addColumn);
        new CsvMapper().writer(schema.build()).writeValue(file.toFile(), lines);
    }

    private static Map<String, String> flattenWindow(Window window) {
        var columns = new LinkedHashMap<String, String>();
        JSON.valueToTree(window).forEachEntry((name, value) -> {
            if (value.isObject()) {
                value.forEachEntry((innerName, innerValue) -> columns.put(name + "." + innerName, innerValue.asText()));
            } else {
                columns.put(name, value.asText());
            }
        });
        return columns;
    }
}
