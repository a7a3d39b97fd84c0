package dev.tutti.cluster.log;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.core.runtime.WorkClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file in {@link MirroredFormat} that is replaced as a whole. Confined to the control loop, but for
 * {@link #read}.
 */
public final class DurableFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(DurableFile.class);
    private static final MirroredFormat FORMAT = new MirroredFormat(FormatVersion.CLUSTER_FILE);
    private static final long DISK_FULL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** @param content null if the file is absent or both copies are damaged */
    public record Reading(byte @Nullable [] content, boolean isDamaged) {}

    private final EventLoop loop;
    private final FileSystem fileSystem;
    private final Path path;
    private byte[] latestContent = Bytes.EMPTY;
    /** Shared by all writes that wait for the one in progress. */
    private @Nullable CompletableFuture<Void> nextWrite;

    private boolean isWriting;

    public DurableFile(EventLoop loop, FileSystem fileSystem, Path path) {
        this.loop = loop;
        this.fileSystem = fileSystem;
        this.path = path;
    }

    /** Reads the file, and rewrites it if only one copy is intact. Blocks. */
    public Reading read() throws IOException {
        if (!fileSystem.exists(path)) {
            return new Reading(null, false);
        }
        byte[] file = SalvagingReader.readMirroredFile(fileSystem, path, FORMAT);
        byte[] content = FORMAT.decode(file, path);
        if (content == null) {
            LOGGER.error("both copies in {} are damaged", path);
        } else if (!Arrays.equals(file, FORMAT.encode(content))) {
            LOGGER.warn("{} has one damaged copy; rewriting it", path);
            tryReplace(content);
        }
        return new Reading(content, content == null);
    }

    /**
     * Completes once this content or a later one is durable. A full disk delays it; any other failure stops the node.
     */
    public CompletableFuture<Void> write(byte[] content) {
        latestContent = content;
        CompletableFuture<Void> completion = nextWrite == null ? new CompletableFuture<>() : nextWrite;
        nextWrite = completion;
        maybeStartWrite();
        return completion;
    }

    private void maybeStartWrite() {
        CompletableFuture<Void> completion = nextWrite;
        if (!isWriting && completion != null) {
            isWriting = true;
            nextWrite = null;
            writeLatest(completion);
        }
    }

    private void writeLatest(CompletableFuture<Void> completion) {
        byte[] content = latestContent;
        loop.requireSuccess(loop.submitBlocking(WorkClass.LOG, () -> tryReplace(content))
                .thenAccept(isWritten -> {
                    if (isWritten) {
                        isWriting = false;
                        completion.complete(null);
                        maybeStartWrite();
                    } else {
                        loop.schedule(DISK_FULL_RETRY_NANOS, () -> writeLatest(completion));
                    }
                }));
    }

    private boolean tryReplace(byte[] content) throws IOException {
        try {
            fileSystem.replaceAtomically(path, FORMAT.encode(content));
            return true;
        } catch (DiskFullException e) {
            LOGGER.warn("cannot write {} yet: {}", path, e.getMessage());
            return false;
        }
    }
}
