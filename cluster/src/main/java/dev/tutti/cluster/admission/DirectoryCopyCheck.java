package dev.tutti.cluster.admission;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.WorkClass;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a copy of a data directory at a new address if no peer can fence its original. In a range with other replicas,
 * the copy counts only once they have all applied the new address. Without any, both processes would serve the range.
 * Likewise a copy of the only metadata acceptor and its original would each decide the next epoch.
 */
public final class DirectoryCopyCheck {
    /** @param storedIdentity the file identity that {@code identity} had at the last start; null if unknown */
    private record Reading(byte[] actualIdentity, byte @Nullable [] storedIdentity) {}

    private DirectoryCopyCheck() {}

    /** Fails with {@link MembershipException}. Call it on the control loop, before an epoch records the address. */
    public static CompletableFuture<Void> requireStoppedOriginal(
            EventLoop loop,
            FileSystem fileSystem,
            Path directory,
            NodeStartup.Result startup,
            OperatorConfirmations confirmations) {
        var originFile = new DurableFile(loop, fileSystem, directory.resolve("origin"));
        return loop.submitBlocking(
                        WorkClass.LOG,
                        () -> new Reading(
                                Cbor.encode(fileSystem.getFileIdentity(directory.resolve("identity"))),
                                originFile.read().content()))
                .thenAccept(reading -> {
                    if (Arrays.equals(reading.actualIdentity(), reading.storedIdentity())) {
                        return;
                    }
                    if (reading.storedIdentity() != null && !confirmations.isNodeStopped()) {
                        requireSameAddressOrPeers(startup);
                    }
                    // The start does not wait for this write, which a full disk delays.
                    var _ = originFile.write(reading.actualIdentity());
                });
    }

    private static void requireSameAddressOrPeers(NodeStartup.Result startup) {
        ClusterMetadata metadata = startup.log().getMetadata();
        NodeInfo node = startup.localNode();
        boolean lacksPeer = metadata.getAcceptorIds().equals(List.of(node.id()))
                || metadata.countRanges(replicas -> replicas.current().length == 1 && replicas.isCurrent(node.id()))
                        > 0;
        if (lacksPeer && !node.address().equals(startup.candidate().address())) {
            throw new MembershipException(
                    "this data directory is a copy, and has ranges or metadata votes without another"
                            + " replica that could fence its original: "
                            + OperatorConfirmations.describeMissingStopConfirmation(node.address()));
        }
    }
}
