package dev.tutti.server.warmup;

import dev.tutti.server.warmup.PipelinedClient.Execution;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Sends a mix of {@link SyntheticStatement}s in each way that drivers do, on skewed keys. Not thread-safe. */
final class SyntheticLoad {
    private static final int MAX_BATCH_SIZE = 128;
    private static final int REQUESTS_PER_REQUEST_AT_ALL = 32;

    /** The other statements cost several times as much, and need only be compiled, not optimized for. */
    private static final int REQUESTS_PER_OTHER_REQUEST = 10;

    private static final int OTHER_REQUESTS_PER_BATCH_STATEMENT = 8;
    private static final int OTHER_REQUESTS_PER_SIMPLE_STATEMENT = 8;
    private static final int STATEMENTS_PER_BATCH_STATEMENT = 3;

    /** Each page is a round trip in which the other requests wait. */
    private static final int BATCHES_PER_PAGED_READ = 4;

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

    private record PreparedStatement(byte[] id, SyntheticStatement statement) {}

    private final List<PipelinedClient> clients;

    // A statement is in its list as many times as its weight.
    private final List<PreparedStatement> commonStatements;
    private final List<PreparedStatement> otherWrites;
    private final List<PreparedStatement> otherStatements;
    private final List<PreparedStatement> pagedReads;

    private final SplittableRandom random = new SplittableRandom();
    private long timestampMicros;
    private long batchCount;

    /** Creates the schema and prepares the statements. */
    SyntheticLoad(List<PipelinedClient> clients) throws IOException {
        this.clients = new ArrayList<>(clients);
        for (String definition : SyntheticStatement.SCHEMA) {
            clients.getFirst().execute(definition);
        }
        commonStatements = prepareStatements(clients, SyntheticStatement.COMMON_STATEMENTS);
        otherWrites = prepareStatements(clients, SyntheticStatement.OTHER_WRITES);
        otherStatements = new ArrayList<>(otherWrites);
        otherStatements.addAll(prepareStatements(clients, SyntheticStatement.OTHER_READS));
        pagedReads = prepareStatements(clients, List.of(SyntheticStatement.PAGED_READ));
    }

    private static List<PreparedStatement> prepareStatements(
            List<PipelinedClient> clients, List<SyntheticStatement> statements) throws IOException {
        var prepared = new ArrayList<PreparedStatement>();
        for (SyntheticStatement statement : statements) {
            byte[] id = {};
            for (PipelinedClient client : clients) {
                id = client.prepare(statement.text());
            }
            prepared.addAll(Collections.nCopies(statement.weight(), new PreparedStatement(id, statement)));
        }
        return prepared;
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
        var _ = clients.getLast()
                .prepare(drawStatement(batchCount % 2 == 0 ? commonStatements : otherStatements)
                        .statement()
                        .text());
        if (batchCount % BATCHES_PER_PAGED_READ == 0) {
            clients.getFirst().readPages(bindValues(drawStatement(pagedReads)));
        }
        timestampMicros = Math.max(timestampMicros, System.currentTimeMillis() * 1_000);
        int batchSize = 1 + SyntheticValue.drawSkewed(random, MAX_BATCH_SIZE);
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
        // A text that the statement cache has seen would not be compiled again.
        String select = "SELECT *" + " ".repeat((int) Math.min(batchCount, INITIAL_METADATA_READ_COUNT)) + " FROM ";
        for (String table : METADATA_TABLES) {
            client.execute(select + table);
        }
        // What a driver reads when a node returns.
        for (String table : List.of("system.peers WHERE", "system.peers_v2 WHERE peer_port = 9042 AND")) {
            client.execute(select + table + " peer = :address", "address", new byte[Integer.BYTES]);
        }
    }

    private PreparedStatement drawStatement(List<PreparedStatement> statements) {
        return statements.get(random.nextInt(statements.size()));
    }

    private Execution bindValues(PreparedStatement prepared) {
        return new Execution(prepared.id(), prepared.statement().drawValues(random));
    }

    private void addRequest(PipelinedClient client) {
        boolean isCommon = random.nextInt(REQUESTS_PER_OTHER_REQUEST) > 0;
        PreparedStatement prepared = drawStatement(isCommon ? commonStatements : otherStatements);
        if (!isCommon && random.nextInt(OTHER_REQUESTS_PER_BATCH_STATEMENT) == 0) {
            List<Execution> writes = Stream.generate(() -> bindValues(drawStatement(otherWrites)))
                    .limit(STATEMENTS_PER_BATCH_STATEMENT)
                    .toList();
            client.addBatchStatement(writes, random.nextBoolean(), ++timestampMicros);
        } else if (!isCommon && random.nextInt(OTHER_REQUESTS_PER_SIMPLE_STATEMENT) == 0) {
            SyntheticStatement statement = prepared.statement();
            client.addSimpleStatement(statement.text(), statement.drawValues(random), ++timestampMicros);
        } else {
            // A read at QUORUM avoids a replica that is behind, and so never repairs it.
            boolean isAtAll = random.nextInt(REQUESTS_PER_REQUEST_AT_ALL) == 0;
            client.addExecution(bindValues(prepared), isAtAll, random.nextInt(8) > 0, ++timestampMicros);
        }
    }
}
