package dev.tutti.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.config.Configuration;
import dev.tutti.server.warmup.PipelinedClient.Execution;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyntheticLoadTest {
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** The load ignores errors, so a statement that the server refuses would silently compile nothing. */
    @Test
    void serverAcceptsEveryStatementInEveryForm(@TempDir Path directory) throws Exception {
        Configuration configuration = Configuration.load(null, Map.of("shards", "1"));
        try (var cluster = new ScratchCluster(directory.resolve("scratch"), configuration, WarmUpPlan.REQUESTS)) {
            long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
            List<PipelinedClient> clients = cluster.start(() -> System.nanoTime() - deadlineNanos > 0);
            var _ = new SyntheticLoad(clients);
            PipelinedClient client = clients.getFirst();
            var random = new SplittableRandom(1);
            for (SyntheticStatement statement : Stream.of(
                            SyntheticStatement.COMMON_STATEMENTS,
                            SyntheticStatement.OTHER_WRITES,
                            SyntheticStatement.OTHER_READS)
                    .flatMap(List::stream)
                    .toList()) {
                var execution = new Execution(client.prepare(statement.text()), statement.drawValues(random));
                boolean isAccepted = false;
                // A slow machine can make the scratch nodes suspect each other. An invalid request fails every time.
                for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !isAccepted; attempt++) {
                    Thread.sleep(100L * attempt);
                    isAccepted = sendEveryForm(client, statement, execution);
                }
                assertThat(isAccepted).as(statement.text()).isTrue();
            }
        }
    }

    private static boolean sendEveryForm(PipelinedClient client, SyntheticStatement statement, Execution execution)
            throws Exception {
        long timestampMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        boolean isWrite = !statement.text().startsWith("SELECT");
        client.addExecution(execution, false, true, timestampMicros);
        client.addSimpleStatement(statement.text(), execution.values(), timestampMicros);
        if (isWrite) {
            client.addBatchStatement(List.of(execution, execution), true, timestampMicros);
        }
        client.sendBatch();
        return client.receiveBatch() == (isWrite ? 3 : 2);
    }
}
