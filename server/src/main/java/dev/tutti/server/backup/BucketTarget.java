package dev.tutti.server.backup;

import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.StoredFile;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.Inventory.VerifiedFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt's snapshot in a bucket. It shares the objects that {@link BucketRepository} allows. */
public final class BucketTarget implements SnapshotTarget {
    private static final Logger LOGGER = LoggerFactory.getLogger(BucketTarget.class);

    /** A step may make two slow requests to the bucket. */
    private static final Duration UPLOAD_TIMEOUT =
            S3ObjectStore.CALL_TIMEOUT.multipliedBy(2).plus(SnapshotRun.CALL_TIMEOUT);

    /**
     * @param verifyPeriod each shared file is read back once per period, and whenever its entity tag has changed; zero
     *     reads back all of them
     */
    public record Policy(SnapshotRetention retention, Duration verifyPeriod) {}

    private final BucketLease lease;
    private final BucketRepository repository;
    private final NodeCaller nodes;
    private final List<String> memberAddresses;
    private final Policy policy;
    private final long startMillis;
    private final Inventory base;
    private final Map<String, String> storedNamesByFileName = new HashMap<>();

    /** By stored name: those of the base, and those that this attempt has verified. */
    private final Map<String, VerifiedFile> verifiedFiles = new ConcurrentHashMap<>();

    /** Blocks. */
    public BucketTarget(
            BucketLease lease, NodeCaller nodes, List<String> memberAddresses, Policy policy, Instant startTime)
            throws IOException {
        this.lease = lease;
        this.nodes = nodes;
        this.memberAddresses = memberAddresses;
        this.policy = policy;
        startMillis = startTime.toEpochMilli();
        repository = lease.getRepository();
        base = repository.findInventory(lease.getBaseNumber()).orElse(Inventory.EMPTY);
        if (base.number() != lease.getBaseNumber()) {
            LOGGER.warn(
                    "Uploading all files again, because the inventory of snapshot {} is missing or damaged",
                    lease.getBaseNumber());
        }
        repository.listKeys(BucketKeys.FILES, lease.getBaseNumber(), lease.getNumber()).stream()
                .map(key -> key.substring(BucketKeys.FILES.length()))
                .forEach(name -> storedNamesByFileName.put(BucketKeys.removeNumber(name), name));
        base.streamFiles().forEach(file -> {
            storedNamesByFileName.put(BucketKeys.removeNumber(file.name()), file.name());
            verifiedFiles.put(file.name(), file);
        });
    }

    @Override
    public SnapshotDirectory getDirectory() {
        return getBucket().getDirectory();
    }

    @Override
    public BucketLocation getBucket() {
        return repository.location();
    }

    @Override
    public Part savePart(Part part, LongConsumer copyListener) {
        List<StoredFile> files =
                part.fileNames().stream().map(this::describeFile).toList();
        var entityTags = new ArrayList<String>();
        var step = new UploadProgress(0, List.of(), false, UploadPosition.atFile(0));
        while (!step.isComplete()) {
            lease.requireNotLost();
            var request = new UploadRequest(getBucket(), lease.getNumber(), part.name(), files, step.position());
            step = SnapshotRun.callWithRetries(
                    _ -> nodes.call(part.address(), AdminEndpoint.UPLOAD_SNAPSHOT, request, UPLOAD_TIMEOUT));
            entityTags.addAll(step.entityTags());
            copyListener.accept(step.uploadedBytes());
        }
        for (int index = 0; index < files.size(); index++) {
            StoredFile file = files.get(index);
            if (!entityTags.get(index).equals(file.verifiedTag())) {
                verifiedFiles.put(file.name(), new VerifiedFile(file.name(), entityTags.get(index), startMillis));
            }
        }
        return new Part(
                BucketKeys.addNumber(lease.getNumber(), part.name()),
                part.address(),
                part.ranges(),
                files.stream().map(StoredFile::name).toList(),
                part.sizeBytes());
    }

    @Override
    public String saveBatchPage(String name, byte[] content) throws IOException {
        lease.requireNotLost();
        String storedName = BucketKeys.addNumber(lease.getNumber(), name);
        repository.store().writeAndReadBack(BucketKeys.PARTS + storedName, content);
        return storedName;
    }

    private StoredFile describeFile(String fileName) {
        String name = storedNamesByFileName.getOrDefault(fileName, BucketKeys.addNumber(lease.getNumber(), fileName));
        VerifiedFile verified = verifiedFiles.get(name);
        return new StoredFile(name, verified == null || isVerificationDue(verified) ? null : verified.entityTag());
    }

    /** Each file's periods begin at a time of its own, so that every snapshot reads back an equal share. */
    private boolean isVerificationDue(VerifiedFile file) {
        long periodMillis = policy.verifyPeriod().toMillis();
        if (periodMillis == 0) {
            return true;
        }
        long phaseMillis = new SplittableRandom(file.name().hashCode()).nextLong(periodMillis);
        return (startMillis + phaseMillis) / periodMillis != (file.verifiedMillis() + phaseMillis) / periodMillis;
    }

    /** A repeated command captures anew, so that its snapshot has the writes since this attempt. It shares the uploads. */
    @Override
    public boolean isResumable() {
        return false;
    }

    @Override
    public void recordProgress(SnapshotManifest manifest) {
        lease.requireNotLost();
    }

    @Override
    public void completeSnapshot(SnapshotManifest manifest, long copiedBytes) throws IOException {
        long number = lease.getNumber();
        repository.writeInventory(createInventory(manifest));
        SnapshotManifest numbered = manifest.withId(BucketKeys.addNumber(number, manifest.id()));
        repository.store().writeAndReadBack(BucketKeys.getManifestKey(number), numbered.encode());
        BucketIndex index = lease.commit(
                new Listing(number, startMillis, manifest.getSizeBytes(), copiedBytes, false, number),
                policy.retention());
        try {
            repository.sweep(index);
        } catch (IOException | SnapshotException e) {
            LOGGER.warn(
                    "Snapshot {} is complete, but unneeded objects stay until the next one: {}",
                    number,
                    e.getMessage());
        }
    }

    private Inventory createInventory(SnapshotManifest manifest) {
        var filesByAddress = new HashMap<>(base.filesByAddress());
        filesByAddress.keySet().retainAll(memberAddresses);
        filesByAddress.putAll(manifest.parts().stream()
                .collect(Collectors.groupingBy(
                        Part::address,
                        Collectors.flatMapping(
                                part -> part.fileNames().stream()
                                        .map(name -> Objects.requireNonNull(verifiedFiles.get(name))),
                                Collectors.toList()))));
        return new Inventory(lease.getNumber(), manifest.listPartNames(), filesByAddress);
    }
}
