package dev.tutti.cluster.admission;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.ExclusionException;
import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.StartupListener;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.log.MetadataLog;
import dev.tutti.cluster.log.RefusalRecord;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.paxos.EpochEvidence;
import dev.tutti.cluster.version.ProtocolVersions;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.WorkClass;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a data directory, empty or not, into a member's identity and metadata. Confined to the control loop. */
public final class NodeStartup {
    /**
     * @param candidate how this process runs, which localNode may not record yet
     * @param isNewDisk whether this process created the disk's identity
     */
    public record Result(
            MetadataLog log,
            NodeInfo localNode,
            Candidate candidate,
            StartKind startKind,
            boolean isNewDisk,
            DurableFile voteFile,
            DurableFile.Reading storedVote,
            EpochEvidence evidence,
            RefusalRecord refusal) {}

    /** @param clusterId null until the disk is admitted, and so while it holds no data */
    record DiskIdentity(long diskId, @Nullable UUID clusterId) {}

    private record Stored(
            DurableFile.Reading identity, DurableFile.Reading metadata, DurableFile.Reading vote, long refusedEpoch) {}

    private final EventLoop loop;
    private final Rpc rpc;
    private final FileSystem fileSystem;
    private final Path directory;
    private final ClusterSettings settings;
    private final int shardCount;
    private final DurableFile identityFile;
    private final DurableFile metadataFile;
    private final DurableFile voteFile;

    public NodeStartup(
            EventLoop loop, Rpc rpc, FileSystem fileSystem, Path directory, ClusterSettings settings, int shardCount) {
        this.loop = loop;
        this.rpc = rpc;
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.settings = settings;
        this.shardCount = shardCount;
        identityFile = new DurableFile(loop, fileSystem, directory.resolve("identity"));
        metadataFile = new DurableFile(loop, fileSystem, directory.resolve("metadata"));
        voteFile = new DurableFile(loop, fileSystem, directory.resolve("vote"));
    }

    /** Binds marker to the disk. Fails with {@link MembershipException} if the node may not be a member. */
    public CompletableFuture<Result> run(DiskMarker marker, StartupListener listener) {
        return loop.submitBlocking(WorkClass.LOG, () -> {
                    fileSystem.createDirectories(directory);
                    // The last process may have been killed between creating or renaming an entry and syncing its
                    // directory.
                    fileSystem.syncDirectory(Objects.requireNonNull(directory.getParent()));
                    fileSystem.syncDirectory(directory);
                    return new Stored(
                            identityFile.read(),
                            metadataFile.read(),
                            voteFile.read(),
                            RefusalRecord.readEpoch(fileSystem, directory));
                })
                .thenCompose(stored -> {
                    DiskIdentity identity = loadIdentity(stored);
                    return loadSnapshot(stored, identity, marker, listener)
                            .thenCompose(snapshot -> finish(stored, identity, snapshot, marker));
                });
    }

    private DiskIdentity loadIdentity(Stored stored) {
        if (stored.identity().content() != null) {
            return Cbor.decode(stored.identity().content(), DiskIdentity.class);
        }
        if (stored.identity().isDamaged()
                || stored.metadata().isDamaged()
                || stored.metadata().content() != null) {
            throw new MembershipException(directory.resolve("identity")
                    + " is missing or damaged; empty the data directory and start with --replace");
        }
        return new DiskIdentity(loop.getRandom().nextLong(), null);
    }

    private CompletableFuture<byte[]> loadSnapshot(
            Stored stored, DiskIdentity identity, DiskMarker marker, StartupListener listener) {
        if (stored.metadata().content() != null) {
            return CompletableFuture.completedFuture(stored.metadata().content());
        }
        // A disk that may be refused admission must not erase the marker of a member's disk.
        EpochEvidence evidence =
                loadEvidence(stored, identity, identity.clusterId() == null ? DiskMarker.createVolatile() : marker);
        // The disk id is durable before any seed hears of it, so a crash while joining resumes as the same node.
        return identityFile
                .write(Cbor.encode(identity))
                .thenCompose(_ -> {
                    var seedClient = new SeedClient(
                            loop,
                            rpc,
                            settings,
                            createCandidate(identity),
                            identity.clusterId(),
                            evidence,
                            FormerMembers.readAddresses(marker));
                    listener.handleSeedWait(seedClient);
                    return seedClient.obtainSnapshot();
                })
                .thenCompose(snapshot -> metadataFile.write(snapshot).thenApply(_ -> snapshot));
    }

    private static EpochEvidence loadEvidence(Stored stored, DiskIdentity identity, DiskMarker marker) {
        marker.bindDisk(identity.diskId());
        return new EpochEvidence(marker, stored.vote());
    }

    private CompletableFuture<Result> finish(Stored stored, DiskIdentity identity, byte[] snapshot, DiskMarker marker) {
        var log = new MetadataLog(loop, metadataFile, snapshot);
        ClusterMetadata metadata = log.getMetadata();
        Candidate candidate = createCandidate(identity);
        NodeInfo node = requireMember(metadata, candidate);
        EpochEvidence evidence = loadEvidence(stored, identity, marker);
        evidence.trackEpochs(log);
        FormerMembers.recordAddresses(marker, metadata);
        log.addListener(next -> FormerMembers.recordAddresses(marker, next));
        var refusal = new RefusalRecord(loop, fileSystem, directory, stored.refusedEpoch(), marker);
        boolean isNewDisk = stored.identity().content() == null;
        if (identity.clusterId() != null) {
            return CompletableFuture.completedFuture(new Result(
                    log, node, candidate, StartKind.RESTARTED, isNewDisk, voteFile, stored.vote(), evidence, refusal));
        }
        StartKind startKind = node.isReplacement()
                ? StartKind.REPLACED
                : node.incarnationEpoch() == 1 ? StartKind.FOUNDED : StartKind.JOINED;
        return identityFile
                .write(Cbor.encode(new DiskIdentity(
                        identity.diskId(), metadata.getIdentity().id())))
                .thenApply(_ -> new Result(
                        log, node, candidate, startKind, isNewDisk, voteFile, stored.vote(), evidence, refusal));
    }

    private Candidate createCandidate(DiskIdentity identity) {
        return new Candidate(
                rpc.getLocalEndpoint().address(),
                settings.rack(),
                shardCount,
                identity.diskId(),
                settings.maxProtocolVersion());
    }

    private NodeInfo requireMember(ClusterMetadata metadata, Candidate actual) {
        NodeInfo node = requireDisk(metadata, actual.diskId());
        requireUnchanged("clusterName", metadata.getIdentity().name(), settings.clusterName());
        requireProtocolVersion(metadata, actual);
        return node;
    }

    static NodeInfo requireDisk(ClusterMetadata metadata, long diskId) {
        NodeInfo node = metadata.getNodeByDiskId(diskId);
        if (node == null || node.state() == NodeState.REMOVING) {
            throw new ExclusionException(metadata, diskId, false);
        }
        return node;
    }

    /** Throws {@link MembershipException} unless the process speaks the version that the cluster uses. */
    static void requireProtocolVersion(ClusterMetadata metadata, Candidate process) {
        var offered = new ProtocolVersions(ProtocolVersions.SUPPORTED.oldest(), process.protocolVersion());
        if (!offered.contains(metadata.getProtocolVersion())) {
            throw new MembershipException("the cluster uses protocol version " + metadata.getProtocolVersion()
                    + ", and this node offers only " + offered + "; run a release that speaks it, and check"
                    + " cluster.max_protocol_version");
        }
    }

    private static void requireUnchanged(String parameter, Object recorded, Object configured) {
        if (!recorded.equals(configured)) {
            throw new MembershipException("the data directory belongs to a node with " + parameter + "=" + recorded
                    + ", but the node was started with " + parameter + "=" + configured);
        }
    }
}
