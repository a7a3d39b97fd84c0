package dev.tutti.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * A mix of the common statement kinds and column types, on skewed keys. Its purpose is coverage: a branch that it never
 * takes is left out of the compiled code, which is discarded when a client's request first needs that branch.
 */
final class SyntheticLoad {
    private static final int PARTITION_COUNT = 4_096;
    private static final int ROWS_PER_PARTITION = 64;
    private static final int MAX_BATCH_SIZE = 128;
    private static final int MAX_TEXT_LENGTH = 160;
    private static final int REQUESTS_PER_REQUEST_AT_ALL = 32;

    private static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE scratch WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
            "CREATE TABLE scratch.a (k bigint, c bigint, n int, t text, d timestamp, PRIMARY KEY (k, c))",
            "CREATE TABLE scratch.b (k uuid, c int, n bigint, t text, d blob, PRIMARY KEY (k, c))",
            "CREATE TABLE scratch.c (k text, c text, n double, t uuid, d bigint, PRIMARY KEY (k, c))"
                    + " WITH CLUSTERING ORDER BY (c DESC)");

    /** What a driver reads when it moves its control connection, as it does when that connection's node fails. */
    private static final List<String> METADATA_TABLES = List.of(
            "system.local WHERE key = 'local'",
            "system.peers_v2",
            "system.peers",
            "system_schema.keyspaces",
            "system_schema.keyspaces WHERE keyspace_name IN ('scratch')",
            "system_schema.tables",
            "system_schema.columns",
            "system_schema.types",
            "system_schema.indexes",
            "system_schema.views",
            "system_schema.functions",
            "system_schema.aggregates");

    private static final int BATCHES_PER_METADATA_READ = 64;

    /** Enough for the code that compiles a statement to leave the interpreter. */
    private static final int INITIAL_METADATA_READ_COUNT = 24;

    private enum Encoding {
        INT,
        LONG,
        UUID,
        TEXT
    }

    /** @param encodings of the columns in {@link #COLUMN_NAMES} */
    private record Table(String name, List<Encoding> encodings) {}

    private static final String COLUMN_NAMES = "kcntd";
    private static final List<Table> TABLES = List.of(
            new Table("a", List.of(Encoding.LONG, Encoding.LONG, Encoding.INT, Encoding.TEXT, Encoding.LONG)),
            new Table("b", List.of(Encoding.UUID, Encoding.INT, Encoding.LONG, Encoding.TEXT, Encoding.TEXT)),
            new Table("c", List.of(Encoding.TEXT, Encoding.TEXT, Encoding.LONG, Encoding.UUID, Encoding.LONG)));

    /** @param boundColumns one letter of {@link #COLUMN_NAMES} per marker */
    private record Template(String text, String boundColumns, int weight) {
        String formatText(Table table) {
            return text.formatted("scratch." + table.name());
        }
    }

    private static final List<Template> TEMPLATES = List.of(
            new Template("INSERT INTO %s (k, c, n, t, d) VALUES (?, ?, ?, ?, ?)", "kcntd", 3),
            new Template("INSERT INTO %s (k, c, d) VALUES (?, ?, ?) USING TTL 600", "kcd", 1),
            new Template("UPDATE %s SET n = ?, t = ? WHERE k = ? AND c = ?", "ntkc", 3),
            new Template("DELETE FROM %s WHERE k = ? AND c = ?", "kc", 1),
            new Template("SELECT n, t FROM %s WHERE k = ? AND c = ?", "kc", 5),
            new Template("SELECT * FROM %s WHERE k = ? AND c = ?", "kc", 3),
            new Template("SELECT c, n, t, d FROM %s WHERE k = ? LIMIT 20", "k", 2),
            new Template("SELECT c, d FROM %s WHERE k = ?", "k", 1),
            new Template("SELECT * FROM %s WHERE k = ? AND c >= ? ORDER BY c DESC LIMIT 5", "kc", 1));

    private record Statement(byte[] id, Table table, Template template) {}

    private final List<PipelinedClient> clients;
    private final List<Statement> weightedStatements = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private long timestampMicros;
    private long batchCount;

    /** Creates the schema and prepares the statements. */
    SyntheticLoad(List<PipelinedClient> clients) throws IOException {
        this.clients = new ArrayList<>(clients);
        for (String definition : SCHEMA) {
            clients.getFirst().execute(definition);
        }
        for (Table table : TABLES) {
            for (Template template : TEMPLATES) {
                byte[] id = {};
                for (PipelinedClient client : clients) {
                    id = client.prepare(template.formatText(table));
                }
                for (int i = 0; i < template.weight(); i++) {
                    weightedStatements.add(new Statement(id, table, template));
                }
            }
        }
    }

    void removeClient(PipelinedClient client) {
        clients.remove(client);
    }

    /** Sends one batch through every client, and returns the number of requests that succeeded. */
    int runBatches() throws IOException {
        if (batchCount < INITIAL_METADATA_READ_COUNT || batchCount % BATCHES_PER_METADATA_READ == 0) {
            readMetadata(clients.getFirst());
        }
        batchCount++;
        // Drivers prepare their statements again after a failure, which the parser should not meet interpreted.
        Statement prepared = drawStatement();
        var _ = clients.getLast().prepare(prepared.template().formatText(prepared.table()));
        timestampMicros = Math.max(timestampMicros, System.currentTimeMillis() * 1_000);
        int batchSize = 1 + drawSkewed(MAX_BATCH_SIZE);
        for (PipelinedClient client : clients) {
            for (int i = 0; i < batchSize; i++) {
                addRequest(client);
            }
            client.sendBatch();
        }
        int successCount = 0;
        for (PipelinedClient client : clients) {
            successCount += client.receiveBatch();
        }
        return successCount;
    }

    private void readMetadata(PipelinedClient client) throws IOException {
        for (String table : METADATA_TABLES) {
            // A text that the statement cache has seen would not be compiled again.
            client.execute("SELECT *" + " ".repeat((int) Math.min(batchCount, INITIAL_METADATA_READ_COUNT)) + " FROM "
                    + table);
        }
        client.execute("SELECT * FROM system.peers WHERE peer = :address", "address", new byte[Integer.BYTES]);
    }

    private Statement drawStatement() {
        return weightedStatements.get(random.nextInt(weightedStatements.size()));
    }

    private void addRequest(PipelinedClient client) {
        Statement statement = drawStatement();
        String boundColumns = statement.template().boundColumns();
        var values = new ArrayList<byte[]>(boundColumns.length());
        for (int i = 0; i < boundColumns.length(); i++) {
            int columnIndex = COLUMN_NAMES.indexOf(boundColumns.charAt(i));
            int number = columnIndex == 0 ? drawSkewed(PARTITION_COUNT) : drawSkewed(ROWS_PER_PARTITION);
            values.add(encodeValue(statement.table().encodings().get(columnIndex), number));
        }
        // A read at QUORUM avoids a replica that is behind, and so never repairs it.
        boolean isAtAll = random.nextInt(REQUESTS_PER_REQUEST_AT_ALL) == 0;
        client.addExecution(statement.id(), values, isAtAll, random.nextInt(8) > 0, ++timestampMicros);
    }

    /** Returns a number below limit, each power of two about as likely as the next. */
    private int drawSkewed(int limit) {
        return (int) Math.pow(limit, random.nextDouble()) - 1;
    }

    private static byte[] encodeValue(Encoding encoding, int number) {
        var value = new ByteWriter(2 * Long.BYTES);
        return switch (encoding) {
            case INT -> value.writeInt(number).toByteArray();
            case LONG -> value.writeLong(number).toByteArray();
            case UUID -> value.writeLong(0x4000).writeLong(number).toByteArray();
            case TEXT -> (number + "x".repeat(number * 3 % MAX_TEXT_LENGTH)).getBytes(UTF_8);
        };
    }
}
