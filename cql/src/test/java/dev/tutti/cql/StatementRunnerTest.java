package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.response.result.Void;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.execution.CqlShard;
import dev.tutti.cql.execution.Planner;
import dev.tutti.cql.execution.RetryReason;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.execution.StatementContext;
import dev.tutti.cql.execution.StatementRunner;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.FrameCodec;
import dev.tutti.cql.protocol.ResponseWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules for running a statement again, with planners that stand for any kind of statement. */
final class StatementRunnerTest {
    private static final int BODY_BYTES = 100;

    private final TestNode node = new TestNode();
    private final TestClient client = node.open();
    private final List<StatementAttempt> attempts = new ArrayList<>();

    static List<Consumer<StatementAttempt>> listRetries() {
        return List.of(
                attempt -> attempt.retry(RetryReason.OUTDATED_PLAN),
                attempt -> attempt.retry(RetryReason.MEMORY_SHORTAGE),
                attempt -> attempt.retry(new RetryReason.IntentConflict(CompletableFuture.completedFuture(true))),
                attempt -> attempt.retryUnlessClockIsConfirmed(Long.MAX_VALUE));
    }

    @ParameterizedTest
    @MethodSource("listRetries")
    void neverRepeatsAnAttemptThatMayHaveBeenApplied(Consumer<StatementAttempt> retry) {
        Message response = runStatement(attempt -> {
            assertThat(attempt.tryBeginWrite()).isTrue();
            retry.accept(attempt);
        });

        assertThat(TestClient.formatError(response)).startsWith("WRITE_FAILURE").contains("not run again");
        assertThat(attempts).hasSize(1);
    }

    @Test
    void neverReportsARefusalAfterAWriteMayHaveBeenApplied() {
        Message response = runStatement(attempt -> {
            assertThat(attempt.tryBeginWrite()).isTrue();
            throw CqlException.outOfMemory(1);
        });

        assertThat(TestClient.formatError(response)).startsWith("WRITE_FAILURE").contains("unknown");
    }

    @ParameterizedTest
    @MethodSource("listRetries")
    void repeatsAnAttemptWhoseWritesWereAllRefused(Consumer<StatementAttempt> retry) {
        Message response = runStatement(attempt -> {
            if (attempts.size() == 1 && attempt.tryBeginWrite()) {
                attempt.recordNothingApplied();
                retry.accept(attempt);
            } else {
                attempt.completeWithVoid();
            }
        });

        assertThat(response).isInstanceOf(Void.class);
        assertThat(attempts).hasSize(2);
    }

    @Test
    void endedAttemptReservesSendsAndAnswersNothing() {
        Message response = runStatement(attempt -> {
            if (attempts.size() == 1) {
                attempt.reserveBytes(1_000);
                attempt.retry(RetryReason.MEMORY_SHORTAGE);
                return;
            }
            StatementAttempt ended = attempts.getFirst();
            ended.reserveBytes(1_000);
            ended.completeWithVoid();
            ended.completeWithRows(List.of(), List.of());
            ended.retry(RetryReason.MEMORY_SHORTAGE);
            ended.fail(CqlException.invalid("late failure"));
            assertThat(ended.tryBeginWrite()).isFalse();
            assertThat(node.loop.getMemory().getReservedBytes(MemoryPool.REQUEST))
                    .isEqualTo(BODY_BYTES);
            attempt.fail(CqlException.invalid("second attempt"));
        });

        assertThat(TestClient.formatError(response)).isEqualTo("INVALID: second attempt");
        assertThat(attempts).hasSize(2);
    }

    @Test
    void refusesAStatementAfterEightOutdatedPlans() {
        Message response = runStatement(attempt ->
                attempt.retry(attempts.size() % 2 == 0 ? RetryReason.OUTDATED_PLAN : RetryReason.MEMORY_SHORTAGE));

        assertThat(TestClient.formatError(response))
                .isEqualTo("OVERLOADED: The schema changed 8 times during the statement");
        assertThat(attempts).hasSize(16);
    }

    /** Returns the statement's only response, after which it must hold nothing. */
    private Message runStatement(Planner planner) {
        var shard = new CqlShard(
                0, 1, node.loop, node.data, node.cluster, CqlSettings.DEFAULTS, node.traces, (_, _, _, _, _, _) -> {});
        var session = new Session(shard, new ResponseWriter(client, new FrameCodec()));
        node.loop.execute(() -> {
            var context = new StatementContext(session, 1, 0, 0);
            context.reserveBody(BODY_BYTES);
            StatementRunner.run(context, attempt -> {
                attempts.add(attempt);
                planner.plan(attempt);
            });
        });

        List<Message> responses = client.receiveAll();
        assertThat(responses).hasSize(1);
        assertThat(session.getInFlightCount()).isZero();
        assertThat(node.loop.getMemory().getReservedBytes(MemoryPool.REQUEST)).isZero();
        return responses.getFirst();
    }
}
