package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.time.TimestampGenerator;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is paused before it dies, so that requests are in flight there. A named pipe holds each COPY until then. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeLossRetryTest {
    /** Lets requests reach the paused node. If none has, the test passes without showing anything. */
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private static final int ROW_BYTES = 1_000;

    private TestCluster cluster;
    private CqlSession session;
    private Path pipe;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start("node-loss-retry", 3);
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE test.events (id int, position int, state text, PRIMARY KEY (id, position))");
        pipe = directory.resolve("pipe");
        CommandResult.runProcess(new ProcessBuilder("mkfifo", pipe.toString())).assertSuccess();
    }

    @AfterEach
    void stopCluster() throws Exception {
        session.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retriedLineDoesNotOverwriteALaterOne(boolean isNodeKilled) throws Exception {
        session.execute("ALTER TABLE test.events WITH gc_grace_seconds = 0");
        int keyCount = 60;
        Future<CommandResult> result = startShell("COPY test.events FROM '" + pipe + "' WITH DIALECT = 'rfc4180'");
        try (Writer input = Files.newBufferedWriter(pipe)) {
            input.append("id,position,state\n-1,0,later\n").flush();
            awaitFirstRow();
            cluster.signalNode(3, "STOP");
            for (int id = 0; id < keyCount; id++) {
                input.write(id + ",0,earlier\n" + id + ",0,later\n");
            }
        }
        if (isNodeKilled) {
            killPausedNode();
        } else {
            result.get();
            cluster.killNodes(3);
        }

        result.get().assertSuccess("Imported 121 rows");
        assertThat(session.execute(SimpleStatement.newInstance("SELECT state FROM test.events")
                                .setIdempotent(true))
                        .all())
                .extracting(row -> row.getString(0))
                .hasSize(keyCount + 1)
                .containsOnly("later");
    }

    /** After an orderly close, the kernel would go on delivering those writes, perhaps after a later TRUNCATE. */
    @Test
    void importResetsConnectionWithAbandonedWrites() throws Exception {
        Path exportPipe = pipe.resolveSibling("export");
        CommandResult.runProcess(new ProcessBuilder("mkfifo", exportPipe.toString()))
                .assertSuccess();
        Future<CommandResult> result = startShell("COPY test.events FROM '" + pipe
                + "' WITH DIALECT = 'rfc4180'; COPY test.events TO '" + exportPipe + "'");
        try (Writer input = Files.newBufferedWriter(pipe)) {
            input.append("id,position,state\n-1,0,first\n").flush();
            awaitFirstRow();
            cluster.signalNode(3, "STOP");
            for (int id = 0; id < 60; id++) {
                input.append(id + ",0," + "x".repeat(ROW_BYTES) + "\n").flush();
            }
            TestCluster.awaitCondition("the paused node has unread writes").until(this::hasUnreadWrites);
        }
        try {
            TestCluster.awaitCondition("the connection is reset").until(() -> !hasUnreadWrites());
        } finally {
            cluster.killNodes(3);
            Files.readAllBytes(exportPipe);
        }
        result.get().assertSuccess("Imported 61 rows");
    }

    @Test
    void exportContinuesOnOtherNodes() throws Exception {
        int partitionCount = 60;
        int rowsPerPartition = 1_000;
        String positions =
                IntStream.range(0, rowsPerPartition).mapToObj(Integer::toString).collect(Collectors.joining(","));
        for (int id = 0; id < partitionCount; id++) {
            session.execute("UPDATE test.events SET state = 'played' WHERE id = " + id + " AND position IN ("
                    + positions + ")");
        }
        Future<CommandResult> result = startShell("COPY test.events TO '" + pipe + "' WITH HEADER = false");
        try (BufferedReader output = Files.newBufferedReader(pipe)) {
            cluster.signalNode(3, "STOP");
            var distinctLineCount = CompletableFuture.supplyAsync(
                    () -> output.lines().distinct().count(),
                    task -> Thread.ofPlatform().daemon().start(task));
            killPausedNode();

            result.get().assertSuccess("Exported 60,000 rows");
            assertThat(distinctLineCount.get()).isEqualTo((long) partitionCount * rowsPerPartition);
        }
    }

    @Test
    void scriptContinuesAfterLossOfControlNode() throws Exception {
        // The value exceeds the pipe's buffer, so the first COPY waits for the reader.
        session.execute("INSERT INTO test.events (id, position, state) VALUES (0, 0, ?)", "x".repeat(200_000));
        Future<CommandResult> result = startShell(
                "USE test; COPY events TO '" + pipe + "'; COPY events TO '/dev/null'; SELECT id FROM events");
        try (BufferedReader output = Files.newBufferedReader(pipe)) {
            cluster.killNodes(1);
            output.transferTo(Writer.nullWriter());
        }

        result.get().assertSuccess("(1 row)");
    }

    /** Follows the advice on retries in docs/develop/data-modelling.md. */
    @Test
    void retriedWriteWithItsOwnTimestampDoesNotUndoALaterDelete() throws Exception {
        Node liveNode = session.getMetadata().getNodes().values().stream()
                .filter(node -> "rack1".equals(node.getRack()))
                .findFirst()
                .orElseThrow();
        TimestampGenerator clock = session.getContext().getTimestampGenerator();
        cluster.signalNode(3, "STOP");
        var inserts = new ArrayList<CompletableFuture<?>>();
        for (int id = 0; id < 30; id++) {
            inserts.add(session.executeAsync(SimpleStatement.newInstance(
                                    "INSERT INTO test.events (id, position) VALUES (?, 0) USING TIMESTAMP ?",
                                    id,
                                    clock.next())
                            .setIdempotent(true))
                    .toCompletableFuture());
            session.execute(SimpleStatement.newInstance(
                            "DELETE FROM test.events USING TIMESTAMP ? WHERE id = ?", clock.next(), id)
                    .setNode(liveNode));
        }
        cluster.killNodes(3);
        inserts.forEach(CompletableFuture::join);

        assertThat(session.execute(SimpleStatement.newInstance("SELECT * FROM test.events")
                                .setNode(liveNode))
                        .all())
                .isEmpty();
    }

    private void awaitFirstRow() {
        TestCluster.awaitCondition("the import has prepared its statement")
                .until(() -> session.execute("SELECT * FROM test.events WHERE id = -1")
                                .one()
                        != null);
    }

    /** Returns whether a client socket of node 3 has at least ROW_BYTES in its receive queue. */
    private boolean hasUnreadWrites() throws IOException {
        int address = ByteBuffer.wrap(
                        InetAddress.ofLiteral(cluster.getNode(3).getAddress()).getAddress())
                .order(ByteOrder.nativeOrder())
                .getInt();
        String localEnd = "%08X:%04X".formatted(address, 9042);
        var lines = new ArrayList<String>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            lines.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
        }
        return lines.stream()
                .map(line -> line.strip().split(" +", -1))
                .anyMatch(fields -> fields[1].endsWith(localEnd)
                        && Long.parseLong(fields[4].substring(fields[4].indexOf(':') + 1), 16) >= ROW_BYTES);
    }

    private Future<CommandResult> startShell(String statement) {
        return CompletableFuture.supplyAsync(
                () -> cluster.runCql(statement),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private void killPausedNode() throws InterruptedException {
        Thread.sleep(PAUSE);
        cluster.killNodes(3);
    }
}
