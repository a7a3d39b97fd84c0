package dev.tutti.cli.local;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.apache.commons.io.file.PathUtils;

/** A {@link LocalCluster} in a new directory. Closing it, or this process's exit, kills its nodes and deletes it. */
final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final LocalCluster cluster;
    private boolean closed;

    TemporaryCluster(Path parentDirectory, LocalClusterLayout layout) throws IOException, GeneralSecurityException {
        directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "tutti-");
        try {
            cluster = LocalCluster.create(directory, layout, false);
        } catch (RuntimeException e) {
            PathUtils.deleteDirectory(directory);
            throw e;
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
            PathUtils.deleteDirectory(directory);
        } catch (IOException e) {
            throw new CommandException("cannot delete " + directory + ": " + Errors.describeError(e), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
