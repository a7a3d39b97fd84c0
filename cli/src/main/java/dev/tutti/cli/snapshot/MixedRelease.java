package dev.tutti.cli.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.SavedParts;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Gives the parts that nodes of release b18cc03 save during an upgrade the same guarantees as others. Thread-safe. */
final class MixedRelease {
    private static final AdminEndpoint<CopyRequest, ObjectNode> COPY_ON_ANY_RELEASE =
            new AdminEndpoint<>(AdminEndpoint.COPY_SNAPSHOT.path(), true, CopyRequest.class, ObjectNode.class);
    private static final int MAX_EPOCH_POLL_COUNT = 10;
    private static final Duration EPOCH_POLL_INTERVAL = Duration.ofMillis(500);

    private final NodeClients nodes;
    private final SnapshotDirectory directory;
    private final SavedParts savedParts;
    private final Set<String> unusableFileNames = ConcurrentHashMap.newKeySet();
    private volatile boolean hasOldCopier;

    MixedRelease(NodeClients nodes, SnapshotDirectory directory) {
        this.nodes = nodes;
        this.directory = directory;
        savedParts = new SavedParts(new DiskFileSystem(), directory);
    }

    /** A node of b18cc03 captures at its own epoch, at which it may still own ranges that have moved away. */
    void waitForEpoch(String address, long epoch) {
        for (int pollCount = 0; pollCount < MAX_EPOCH_POLL_COUNT; pollCount++) {
            var status = nodes.call(address, AdminEndpoint.STATUS, new AdminEndpoint.Empty(), SnapshotRun.CALL_TIMEOUT);
            if (status.epoch() >= epoch) {
                return;
            }
            LockSupport.parkNanos(EPOCH_POLL_INTERVAL.toNanos());
        }
        throw new AdminException(address + ": this node has not adopted epoch " + epoch);
    }

    /** Sends one copy request. A response without a position is from a node that verifies nothing. */
    CopyProgress copyStep(String address, CopyRequest request) {
        ObjectNode response = nodes.call(address, COPY_ON_ANY_RELEASE, request, SnapshotRun.CALL_TIMEOUT);
        if (!response.has("position")) {
            hasOldCopier = true;
            response.putPOJO("position", request.position());
        }
        return AdminJson.decode(AdminJson.encode(response), CopyProgress.class);
    }

    /** Returns whether a node of b18cc03 has copied. It may have replaced a file that another part had verified. */
    boolean hasOldCopier() {
        return hasOldCopier;
    }

    /** Returns whether a file failed its verification, so that the base snapshot's copy must not be linked again. */
    boolean wasUnusable(String fileName) {
        return unusableFileNames.contains(fileName);
    }

    /** Returns a verified part that has the rows of part in tables, and no others. */
    synchronized Part excludeOtherTables(Part part, List<Table> tables) throws IOException {
        Part filtered = savedParts.excludeOtherTables(
                part, tables, ThreadLocalRandom.current().nextLong());
        if (!filtered.equals(part)) {
            try {
                verifyPart(filtered.name());
            } catch (AdminException e) {
                throw new CommandException(e.getMessage() + ". Repeat the command to continue", e);
            }
        }
        return filtered;
    }

    /** Deletes what is unusable, because a node of b18cc03 copies only files that are absent. */
    synchronized void verifyPart(String partName) {
        try {
            List<String> names = savedParts.findUnusableFiles(partName);
            unusableFileNames.addAll(names);
            for (String name : names) {
                Files.deleteIfExists(directory.getFileDirectory().resolve(name));
            }
            if (!names.isEmpty()) {
                throw new AdminException(
                        "the files " + names + " in " + directory.getFileDirectory() + " are unusable");
            }
        } catch (IOException e) {
            throw new AdminException("snapshot part " + directory.getPart(partName) + " is unusable: " + e, e);
        }
    }
}
