package dev.tutti.server.runtime;

import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.ThreadBlockLoader;
import dev.tutti.server.config.DiskSettings;
import io.netty.channel.epoll.EpollIoHandle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each of a node's shards the best block loader that the machine allows. Thread-safe. */
public final class BlockLoaders implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockLoaders.class);

    private final DiskReadTally tally = new DiskReadTally();
    private final List<RingBlockLoader> ringLoaders = new CopyOnWriteArrayList<>();
    private final OffHeapCacheMemory cacheMemory;

    public BlockLoaders(DiskSettings settings, List<NettyEventLoop> shardLoops) {
        cacheMemory = new OffHeapCacheMemory(
                new FreeMemory(Path.of("/"))::measureSpareBytes, settings.maxBlockCacheBytes(), shardLoops.size());
        boolean usesRing = settings.ioUring() && Linux.IS_AVAILABLE;
        for (NettyEventLoop loop : shardLoops) {
            BlockLoader threads = createThreadLoader(loop);
            loop.setBlockLoader(threads);
            if (usesRing && loop.getIoLoop().isCompatible(EpollIoHandle.class)) {
                try {
                    ringLoaders.add(
                            new RingBlockLoader(loop, settings.maxConcurrentReads(), threads, cacheMemory, tally));
                    loop.setBlockLoader(ringLoaders.getLast());
                } catch (IOException e) {
                    LOGGER.info("Disk reads use threads, which cost more CPU than io_uring: {}", e.getMessage());
                    usesRing = false;
                }
            }
        }
    }

    private BlockLoader createThreadLoader(NettyEventLoop loop) {
        var threads = new ThreadBlockLoader(loop);
        return reads -> {
            long startNanos = System.nanoTime();
            threads.loadBlocks(reads.stream()
                    .map(read -> new TimedRead(read, startNanos, tally))
                    .toList());
        };
    }

    private record TimedRead(BlockLoader.Read read, long startNanos, DiskReadTally tally) implements BlockLoader.Read {
        @Override
        public FileHandle getFile() {
            return read.getFile();
        }

        @Override
        public long getPosition() {
            return read.getPosition();
        }

        @Override
        public int getLength() {
            return read.getLength();
        }

        @Override
        public byte[] getTarget() {
            return read.getTarget();
        }

        @Override
        public void complete(@Nullable IOException failure) {
            tally.recordRead(getLength(), System.nanoTime() - startNanos);
            read.complete(failure);
        }
    }

    public DiskReadTally getTally() {
        return tally;
    }

    public boolean isUsingIoUring() {
        return !ringLoaders.isEmpty();
    }

    /** The loops must have stopped. */
    @Override
    public synchronized void close() {
        ringLoaders.forEach(RingBlockLoader::close);
        ringLoaders.clear();
        cacheMemory.close();
    }
}
