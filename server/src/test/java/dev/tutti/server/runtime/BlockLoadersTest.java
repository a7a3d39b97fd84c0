package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.FileSystem.Mode;
import dev.tutti.server.config.DiskSettings;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads real files, through io_uring and through threads. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class BlockLoadersTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_CONCURRENT_READS = 4;

    private final Random random = new Random(1);
    private final byte[] content = new byte[1_000_003];
    private final CompletableFuture<Throwable> loopFailure = new CompletableFuture<>();
    private final NodeThreads threads = new NodeThreads("test", 2, ProcessorAffinity.NONE, loopFailure::complete);
    private final NettyEventLoop loop = threads.getShardLoops().getLast();

    /** It keeps one file open at a time. */
    private final FileSystem fileSystem = new DiskFileSystem(1);

    @Parameter
    private boolean usesIoUring;

    @TempDir
    private Path directory;

    private BlockLoaders loaders;
    private FileHandle file;

    private final class TestRead implements BlockLoader.Read {
        private final FileHandle source;
        private final int position;
        private final byte[] target;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        TestRead(FileHandle source, int position, int length) {
            this.source = source;
            this.position = position;
            target = new byte[length];
        }

        @Override
        public FileHandle getFile() {
            return source;
        }

        @Override
        public long getPosition() {
            return position;
        }

        @Override
        public int getLength() {
            return getTarget().length;
        }

        @Override
        public byte[] getTarget() {
            return target;
        }

        @Override
        public void complete(@Nullable IOException failure) {
            assertThat(
                            failure == null
                                    ? completion.complete(loop.isOnCurrentThread())
                                    : completion.completeExceptionally(failure))
                    .isTrue();
        }

        void assertLoaded() {
            assertThat(completion).succeedsWithin(TIMEOUT).isEqualTo(true);
            assertThat(target).isEqualTo(Arrays.copyOfRange(content, position, position + target.length));
        }

        void assertFailedWith(Class<? extends IOException> type) {
            assertThat(completion)
                    .failsWithin(TIMEOUT)
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(type);
        }
    }

    @BeforeEach
    void openFile() throws IOException {
        loaders = new BlockLoaders(new DiskSettings(usesIoUring, MAX_CONCURRENT_READS, 0), threads.getShardLoops());
        random.nextBytes(content);
        file = fileSystem.open(Files.write(directory.resolve("data"), content), Mode.READ);
        assumeTrue(loaders.isUsingIoUring() == usesIoUring, "this machine forbids io_uring");
    }

    @AfterEach
    void stopThreads() throws IOException {
        threads.close();
        loaders.close();
        file.close();
        assertThat(loopFailure).isNotDone();
    }

    @Test
    void loadsUnalignedBlocksWhileTheShardMovesBetweenThreads() {
        for (int round = 0; round < 50; round++) {
            List<TestRead> reads = startRandomReads(file);
            threads.getShardThreads().setActiveCount(1 + round % 2);
            reads.forEach(TestRead::assertLoaded);
        }
        assertThat(Arrays.stream(loaders.getTally().getReadCounts()).sum()).isEqualTo(50 * 100);
    }

    @Test
    void loadsLargeBlockAndTheEndOfTheFile() {
        startReads(List.of(new TestRead(file, 7, 300_000), new TestRead(file, content.length - 10, 10)))
                .forEach(TestRead::assertLoaded);
    }

    @Test
    void failsOnlyTheReadPastTheEndOfTheFile() {
        List<TestRead> reads =
                startReads(List.of(new TestRead(file, content.length - 10, 11), new TestRead(file, 0, 1)));

        reads.getFirst().assertFailedWith(EOFException.class);
        reads.getLast().assertLoaded();
    }

    @Test
    void loadsDeletedFileAndFailsOnceItIsClosed() throws IOException {
        fileSystem.delete(directory.resolve("data"));
        startRandomReads(file).forEach(TestRead::assertLoaded);

        file.close();

        startReads(List.of(new TestRead(file, 0, 1))).getFirst().assertFailedWith(ClosedChannelException.class);
    }

    @Test
    void loadsTheSameFileWhileItsDescriptorsAreEvictedAndReused() throws IOException {
        Path otherFile = Files.write(directory.resolve("other"), new byte[content.length]);
        for (int round = 0; round < 20; round++) {
            List<TestRead> reads = startRandomReads(file);
            while (!reads.getLast().completion.isDone() && !loopFailure.isDone()) {
                fileSystem.open(otherFile, Mode.READ).close();
            }
            reads.forEach(TestRead::assertLoaded);
        }
    }

    /** A writable file has no descriptor for direct reads, like every file of a file system without O_DIRECT. */
    @Test
    void loadsFileWithoutDirectDescriptor() throws IOException {
        try (FileHandle bufferedFile = fileSystem.open(directory.resolve("data"), Mode.WRITE)) {
            startRandomReads(bufferedFile).forEach(TestRead::assertLoaded);
        }
        assertThat(loaders.getTally().getSubmissionCount()).isZero();
    }

    @Test
    void submitsNoMoreThanTheLimitAtOnce() {
        startRandomReads(file).forEach(TestRead::assertLoaded);

        SharedDescriptor descriptor = ((DirectReadable) file).acquireDirectDescriptor();
        assumeTrue(descriptor != null, "the temporary directory has no direct I/O");
        descriptor.release();
        assertThat(loaders.getTally().getSubmissionCount())
                .isBetween(usesIoUring ? 100L / MAX_CONCURRENT_READS : 0, usesIoUring ? 100L : 0);
    }

    @Test
    void stopsWithReadsInFlight() throws IOException {
        startRandomReads(file).getFirst().assertLoaded();

        threads.close();
        loaders.close();
        file.close();

        assertThat(((DirectReadable) file).acquireDirectDescriptor()).isNull();
    }

    private List<TestRead> startRandomReads(FileHandle source) {
        var reads = new ArrayList<TestRead>();
        while (reads.size() < 100) {
            reads.add(new TestRead(source, random.nextInt(content.length - 10_000), random.nextInt(1, 10_000)));
        }
        return startReads(reads);
    }

    private List<TestRead> startReads(List<TestRead> reads) {
        loop.execute(() -> loop.getBlockLoader().loadBlocks(reads));
        return reads;
    }
}
