package dev.tutti.cli.local;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import dev.tutti.server.runtime.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** A {@link LocalCluster} whose nodes end when it is closed or this process exits. */
final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final LocalCluster cluster;
    private final boolean keepsData;
    private boolean closed;

    /** @param keepsData whether to reuse and keep one subdirectory of parentDirectory, instead of deleting a new one */
    TemporaryCluster(Path parentDirectory, LocalClusterLayout layout, boolean keepsData)
            throws IOException, GeneralSecurityException {
        this.keepsData = keepsData;
        directory = keepsData
                ? parentDirectory.resolve("tutti-bench")
                : Files.createTempDirectory(Files.createDirectories(parentDirectory), "tutti-");
        try {
            cluster = LocalCluster.create(directory, layout, false);
        } catch (RuntimeException e) {
            deleteUnlessKept();
            throw e;
        }
        if (cluster.getNodes().stream().anyMatch(LocalNode::isRunning)) {
            throw new CommandException("another run is using the cluster in " + directory);
        }
        if (keepsData && layout.memoryLimit() != null && Linux.IS_AVAILABLE) {
            evictFiles();
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "delete-cluster"));
    }

    /** Pages that a run without a limit has cached are not charged to the nodes, and would serve their reads. */
    private void evictFiles() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            files.filter(Files::isRegularFile).forEach(Linux::evictFile);
        }
    }

    LocalCluster getCluster() {
        return cluster;
    }

    Path getDirectory() {
        return directory;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            LocalCluster.kill(cluster.getNodes());
            for (LocalNode node : cluster.getNodes()) {
                node.releaseResources();
            }
            deleteUnlessKept();
        } catch (IOException e) {
            throw new CommandException("cannot clean up " + directory + ": " + Errors.describeError(e), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void deleteUnlessKept() throws IOException {
        if (!keepsData) {
            PathUtils.deleteDirectory(directory);
        }
    }
}
