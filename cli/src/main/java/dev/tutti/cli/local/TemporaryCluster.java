package dev.tutti.cli.local;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "delete-cluster"));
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
