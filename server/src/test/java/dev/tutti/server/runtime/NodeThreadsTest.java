package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeThreadsTest {
    @ParameterizedTest
    @EnumSource(names = {"BACKUP", "BACKUP_COPY"})
    void closesWhileTaskIsBlockedOnBackupMount(WorkClass workClass) {
        var threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, Throwable::printStackTrace);
        var start = new CompletableFuture<Void>();
        var end = new CompletableFuture<Boolean>();
        NettyEventLoop loop = threads.getControlLoop();
        loop.execute(() -> loop.requireSuccess(loop.submitBlocking(workClass, () -> {
            start.complete(null);
            return end.join();
        })));
        start.join();

        try {
            assertThat(CompletableFuture.runAsync(threads::close)).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            end.complete(true);
        }
    }
}
