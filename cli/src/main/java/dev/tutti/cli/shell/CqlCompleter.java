package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes keywords, and the keyspace, table or column names that the preceding word calls for. */
final class CqlCompleter implements Completer {
    private static final List<String> FIRST_KEYWORDS = splitWords(
            "ALTER BEGIN CONSISTENCY COPY CREATE DELETE DESCRIBE DROP EXIT GRANT HELP INSERT LIST REVOKE SELECT"
                    + " TRACING TRUNCATE UPDATE USE");
    private static final List<String> OTHER_KEYWORDS = splitWords(
            "ADD AND APPLY ASC BATCH BY CLUSTERING COUNT COUNTER DESC DISTINCT EXISTS FROM FROZEN IF IN INTO KEY KEYSPACE KEYSPACES"
                    + " LIMIT NOT ORDER PARTITION PER PRIMARY ROLE SET STATIC TABLE TABLES TIMESTAMP TO TOKEN TTL TYPE TYPES"
                    + " UNLOGGED USING VALUES WHERE WITH WRITETIME");

    private final CqlSession session;

    CqlCompleter(CqlSession session) {
        this.session = session;
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        String previousWord = line.wordIndex() == 0 ? "" : line.words().get(line.wordIndex() - 1);
        Stream<String> completions = switch (previousWord.toUpperCase(Locale.ROOT)) {
            case "" -> FIRST_KEYWORDS.stream();
            case "TRACING" -> Stream.of("ON", "OFF");
            case "CONSISTENCY" -> Stream.of("ONE", "QUORUM", "ALL", "SERIAL");
            case "USE", "KEYSPACE" ->
                session.getMetadata().getKeyspaces().keySet().stream().map(CqlCompleter::formatName);
            case "FROM", "INTO", "UPDATE", "TABLE", "TRUNCATE", "COPY" ->
                streamTables().flatMap(this::streamTableNames);
            default -> Stream.concat(OTHER_KEYWORDS.stream(), streamColumnNames(line.words()));
        };
        completions.distinct().map(Candidate::new).forEach(candidates::add);
    }

    private Stream<TableMetadata> streamTables() {
        return session.getMetadata().getKeyspaces().values().stream()
                .map(KeyspaceMetadata::getTables)
                .flatMap(tables -> tables.values().stream());
    }

    private Stream<String> streamTableNames(TableMetadata table) {
        String name = formatName(table.getName());
        String qualifiedName = formatName(table.getKeyspace()) + "." + name;
        return session.getKeyspace().equals(Optional.of(table.getKeyspace()))
                ? Stream.of(name, qualifiedName)
                : Stream.of(qualifiedName);
    }

    private Stream<String> streamColumnNames(List<String> words) {
        return streamTables()
                .filter(table -> streamTableNames(table).anyMatch(words::contains))
                .flatMap(table -> table.getColumns().keySet().stream())
                .map(CqlCompleter::formatName);
    }

    private static String formatName(CqlIdentifier name) {
        return name.asCql(true);
    }

    private static List<String> splitWords(String words) {
        return List.of(words.split(" "));
    }
}
