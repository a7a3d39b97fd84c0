package dev.tutti.server.runtime;

import static dev.tutti.server.TestNetwork.TIMEOUT;
import static dev.tutti.server.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.WorkClass;
import dev.tutti.server.stall.StallLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @AutoClose
    private final NodeThreads threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, failure::complete);

    private final NettyEventLoop loop = threads.getShardLoops().getFirst();

    @Test
    void flushesAfterTasksAndAfterBatchTasks() {
        var order = new ArrayList<String>();
        var flushed = new CompletableFuture<List<String>>();

        loop.execute(() -> {
            loop.runFlush(() -> flushed.complete(List.copyOf(order)));
            loop.runAfterBatch(() -> {
                order.add("after batch");
                loop.runAfterBatch(() -> order.add("nested"));
            });
            loop.execute(() -> order.add("task"));
        });

        assertThat(flushed).succeedsWithin(TIMEOUT).isEqualTo(List.of("task", "after batch", "nested"));
    }

    @Test
    void runsTimersWhileATaskRequeuesItself() {
        var fired = new CompletableFuture<Boolean>();

        loop.execute(() -> {
            loop.schedule(0, () -> fired.complete(false)).cancel();
            loop.schedule(1_000_000, () -> fired.complete(true));
            requeueUntilDone(fired);
        });

        assertThat(fired).succeedsWithin(TIMEOUT).isEqualTo(true);
    }

    @Test
    void runsTimersAndTasksWhileBackgroundStepsRemain() {
        var fired = new CompletableFuture<Boolean>();

        loop.execute(() -> {
            loop.schedule(1_000_000, () -> loop.execute(() -> fired.complete(true)));
            queueStepsUntilDone(fired);
        });

        assertThat(fired).succeedsWithin(TIMEOUT).isEqualTo(true);
    }

    @Test
    void recordsAnOverrunUnderTheNameOfTheInnermostTask() {
        var finished = new CompletableFuture<Void>();

        loop.execute(() -> {
            loop.executeBackground(
                    "outer",
                    () -> loop.runNamed("inner", () -> spinFor(Duration.ofNanos(LoopOverruns.THRESHOLD_NANOS))));
            loop.executeBackground("last", () -> finished.complete(null));
        });

        assertThat(finished).succeedsWithin(TIMEOUT);
        assertThat(threads.getOverruns().getTallies())
                .hasEntrySatisfying("inner", tally -> assertThat(tally.count()).isOne());
    }

    @Test
    void recordsABlockedTaskAsAStallThatCoversIt() {
        var taskMicros = new CompletableFuture<Long>();

        loop.execute(() -> loop.runNamed("blocked", () -> {
            taskMicros.complete(StallLog.convertToMicros(System.nanoTime()));
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, 200, TimeUnit.MILLISECONDS)
                    .join();
        }));

        long middleMicros = taskMicros.join() + 100_000;
        waitUntil(() -> threads.getStalls().listStalls(middleMicros).stream()
                .anyMatch(stall ->
                        stall.startMicros() < middleMicros && stall.task().equals("blocked")));
    }

    @Test
    void givesBackgroundStepsMoreTimeAfterALongIteration() {
        var order = new ArrayList<String>();
        var finished = new CompletableFuture<List<String>>();

        loop.execute(() -> {
            spinFor(Duration.ofSeconds(1));
            loop.executeBackground("first", () -> {
                loop.execute(() -> order.add("task"));
                spinFor(Duration.ofMillis(1));
            });
            loop.executeBackground("second", () -> finished.complete(List.copyOf(order)));
        });

        assertThat(finished).succeedsWithin(TIMEOUT).isEqualTo(List.of());
    }

    private static void spinFor(Duration duration) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos <= duration.toNanos()) {
            Thread.onSpinWait();
        }
    }

    private void queueStepsUntilDone(CompletableFuture<?> future) {
        if (!future.isDone()) {
            loop.executeBackground("step", () -> queueStepsUntilDone(future));
        }
    }

    @Test
    void runsLogTasksInOrderAndCompletesThemOnTheLoop() {
        var completions = new ArrayList<Integer>();
        var lastThreadName = new CompletableFuture<String>();

        loop.execute(() -> {
            IntStream.range(0, 100)
                    .forEach(index -> loop.requireSuccess(
                            loop.submitBlocking(WorkClass.LOG, () -> index).thenAccept(completions::add)));
            var _ = loop.submitBlocking(WorkClass.LOG, () -> {
                        throw new IOException("expected");
                    })
                    .exceptionally(
                            _ -> lastThreadName.complete(Thread.currentThread().getName()));
        });

        assertThat(lastThreadName).succeedsWithin(TIMEOUT).isEqualTo("test-shard-0");
        assertThat(completions).hasSize(100).isSorted();
    }

    @Test
    void runsNothingAfterATimerThrows() {
        var expected = new IllegalStateException("corrupt state");
        var laterTask = new CompletableFuture<Boolean>();

        loop.execute(() -> loop.schedule(0, () -> {
            loop.execute(() -> laterTask.complete(true));
            throw expected;
        }));

        assertThat(failure).succeedsWithin(TIMEOUT).isSameAs(expected);
        threads.close();
        assertThat(laterTask).isNotDone();
    }

    @Test
    void stopsWhenABlockingTaskThrowsAnError() {
        var expected = new AssertionError("broken invariant");

        loop.execute(() -> {
            var _ = loop.submitBlocking(WorkClass.BACKGROUND, () -> {
                throw expected;
            });
        });

        assertThat(failure).succeedsWithin(TIMEOUT).isSameAs(expected);
    }

    private void requeueUntilDone(CompletableFuture<?> future) {
        if (!future.isDone()) {
            loop.execute(() -> requeueUntilDone(future));
        }
    }
}
