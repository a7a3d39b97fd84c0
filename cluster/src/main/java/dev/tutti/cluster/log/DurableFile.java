package dev.tutti.cluster.log;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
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
 * A small file that is replaced as a whole. Its two halves are equal copies of {@code checksum, formatVersion,
 * content}, so damage to one place loses nothing. Confined to the control loop, but for {@link #read}.
 */
public final class DurableFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(DurableFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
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
        byte[] file = fileSystem.readAllBytes(path);
        int copyLength = file.length / 2;
        for (int offset : new int[] {0, copyLength}) {
            if (copyLength >= HEADER_BYTES && Bytes.getInt(file, offset) == computeChecksum(file, offset, copyLength)) {
                int version = Bytes.getInt(file, offset + Integer.BYTES);
                if (version != FORMAT_VERSION) {
                    throw new IOException(path + " has formatVersion=" + version + ", expected " + FORMAT_VERSION);
                }
                byte[] content = Arrays.copyOfRange(file, offset + HEADER_BYTES, offset + copyLength);
                if (!Arrays.equals(file, 0, copyLength, file, copyLength, file.length)) {
                    LOGGER.warn("{} has one damaged copy; rewriting it", path);
                    tryReplace(content);
                }
                return new Reading(content, false);
            }
        }
        LOGGER.error("both copies in {} are damaged", path);
        return new Reading(null, true);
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
        byte[] copy = new ByteWriter(HEADER_BYTES + content.length)
                .writeInt(0)
                .writeInt(FORMAT_VERSION)
                .writeBytes(content)
                .toByteArray();
        Bytes.putInt(copy, 0, computeChecksum(copy, 0, copy.length));
        try {
            fileSystem.replaceAtomically(
                    path,
                    new ByteWriter(2 * copy.length)
                            .writeBytes(copy)
                            .writeBytes(copy)
                            .toByteArray());
            return true;
        } catch (DiskFullException e) {
            LOGGER.warn("cannot write {} yet: {}", path, e.getMessage());
            return false;
        }
    }

    private static int computeChecksum(byte[] file, int copyOffset, int copyLength) {
        return Bytes.computeChecksum(file, copyOffset + Integer.BYTES, copyLength - Integer.BYTES);
    }
}
