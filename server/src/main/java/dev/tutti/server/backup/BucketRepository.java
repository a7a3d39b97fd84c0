package dev.tutti.server.backup;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.core.runtime.ObjectStore.ObjectContent;
import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketIndex.Subject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The snapshots at one location. Thread-safe; methods block.
 *
 * <p>A snapshot shares only the objects of the latest snapshot's {@link Inventory} and of the failed attempts since, and it
 * is added to the index only if no other was added meanwhile. So if the first kept snapshot at or above an object's number
 * does not need that object, no later one ever will. A sweep deletes only such objects, and may therefore be paused for any
 * time, or run beside anything. See journal/design/bucket-snapshots.md.
 */
public record BucketRepository(BucketLocation location, ObjectStore store) {
    private static final MirroredFormat FORMAT = new MirroredFormat(FormatVersion.BUCKET_INDEX);
    private static final int MAX_UPDATE_ATTEMPT_COUNT = 20;

    /** Manifests come first, so that no restore begins with a snapshot whose files are being deleted. */
    private static final List<String> SWEPT_PREFIXES =
            List.of(BucketKeys.MANIFESTS, BucketKeys.INVENTORIES, BucketKeys.PARTS, BucketKeys.FILES);

    public BucketRepository(BucketLocation location) {
        this(location, new S3ObjectStore(location));
    }

    public BucketIndex readIndex() throws IOException {
        return decodeIndex(readIndexObject());
    }

    /**
     * Returns the index, which it creates for a new location.
     *
     * @throws SnapshotException if the location has snapshots of another subject
     */
    BucketIndex openIndex(Subject subject) throws IOException {
        Optional<ObjectContent> stored = store.findContent(BucketKeys.INDEX);
        // A new index would reuse the numbers of existing snapshots, and its sweeps would delete them.
        if (stored.isEmpty() && !hasManifests()) {
            var _ = store.writeIfUnchanged(
                    BucketKeys.INDEX, encode(new BucketIndex(subject, 0, 0, null, List.of())), null);
        }
        BucketIndex index = decodeIndex(stored.isPresent() ? stored.get() : readIndexObject());
        Subject saved = index.subject();
        if (!saved.clusterId().equals(subject.clusterId())) {
            throw new SnapshotException(location + " has the snapshots of another cluster; use another prefix");
        }
        if (!saved.equals(subject)) {
            throw new SnapshotException(location + " has snapshots that are taken "
                    + (saved.keyspaceNames().isEmpty()
                            ? "without --keyspace"
                            : "with --keyspace=" + String.join(",", saved.keyspaceNames())
                                    + (saved.savesRoles() ? " and --roles" : " and without --roles"))
                    + "; use the same options, or another prefix");
        }
        return index;
    }

    /** Returns the changed index. The change must be idempotent, because a write that took effect may seem to have failed. */
    BucketIndex updateIndex(UnaryOperator<BucketIndex> change) throws IOException {
        for (int attempt = 0; attempt < MAX_UPDATE_ATTEMPT_COUNT; attempt++) {
            ObjectContent stored = readIndexObject();
            BucketIndex current = decodeIndex(stored);
            BucketIndex changed = change.apply(current);
            if (changed.equals(current)
                    || store.writeIfUnchanged(BucketKeys.INDEX, encode(changed), stored.entityTag())) {
                return changed;
            }
        }
        throw new IOException(MAX_UPDATE_ATTEMPT_COUNT + " conditional writes of " + location + "/" + BucketKeys.INDEX
                + " were refused");
    }

    public void setPinned(long number, boolean isPinned) throws IOException {
        if (updateIndex(index -> index.changeSnapshot(number, listing -> listing.withPinned(isPinned)))
                .findSnapshot(number)
                .isEmpty()) {
            throw createMissingSnapshotError(number);
        }
    }

    /** Needs no index. */
    public SnapshotManifest readManifest(long number) throws IOException {
        String key = BucketKeys.getManifestKey(number);
        byte[] content = store.findContent(key)
                .orElseThrow(() -> createMissingSnapshotError(number))
                .bytes();
        SnapshotManifest manifest = SnapshotManifest.parse(content, location + "/" + key);
        if (!manifest.id().startsWith(BucketKeys.addNumber(number, ""))) {
            throw new SnapshotException(location + "/" + key + " has the content of snapshot " + manifest.id());
        }
        return manifest;
    }

    private SnapshotException createMissingSnapshotError(long number) {
        return new SnapshotException(location + " has no snapshot " + number + "; `tutti snapshots` lists them");
    }

    void writeInventory(Inventory inventory) throws IOException {
        store.writeAndReadBack(BucketKeys.getInventoryKey(inventory.number()), encode(inventory));
    }

    /** Returns empty if the object is missing, damaged or another snapshot's. */
    Optional<Inventory> findInventory(long number) throws IOException {
        String key = BucketKeys.getInventoryKey(number);
        Optional<ObjectContent> stored = store.findContent(key);
        return (stored.isEmpty() ? Optional.<Inventory>empty() : decode(stored.get(), key, Inventory.class))
                .filter(inventory -> inventory.number() == number);
    }

    /** Returns the keys under keyPrefix whose numbers are above afterNumber and at most lastNumber. */
    List<String> listKeys(String keyPrefix, long afterNumber, long lastNumber) throws IOException {
        return store
                .listKeys(
                        keyPrefix,
                        keyPrefix + BucketKeys.formatNumber(afterNumber + 1),
                        keyPrefix + BucketKeys.formatNumber(lastNumber + 1))
                .stream()
                .filter(BucketKeys::isNumberedKey)
                .toList();
    }

    /** Deletes what expired snapshots and failed attempts have left. The index may be outdated. */
    void sweep(BucketIndex index) throws IOException {
        long previousNumber = 0;
        for (Listing listing : index.snapshots()) {
            if (listing.sweptAfterNumber() > previousNumber) {
                sweepNumbers(previousNumber, listing.number());
            }
            previousNumber = listing.number();
        }
    }

    private void sweepNumbers(long afterNumber, long number) throws IOException {
        Optional<Inventory> inventory = findInventory(number);
        if (inventory.isEmpty()) {
            // Any of the objects may be needed. The next snapshot's sweep covers them once this one has expired.
            return;
        }
        Set<String> neededKeys = inventory.get().listKeys();
        for (String keyPrefix : SWEPT_PREFIXES) {
            store.delete(listKeys(keyPrefix, afterNumber, number).stream()
                    .filter(key -> !neededKeys.contains(key))
                    .toList());
        }
        String endKey = BucketKeys.FILES + BucketKeys.formatNumber(number + 1);
        store.abortUploads(BucketKeys.FILES, key -> BucketKeys.isNumberedKey(key) && key.compareTo(endKey) < 0);
        var _ = updateIndex(index -> index.changeSnapshot(
                number, listing -> listing.withSweptAfter(Math.min(listing.sweptAfterNumber(), afterNumber))));
    }

    private ObjectContent readIndexObject() throws IOException {
        Optional<ObjectContent> stored = store.findContent(BucketKeys.INDEX);
        if (stored.isEmpty() && !hasManifests()) {
            throw new SnapshotException(
                    location + " has no snapshots; check the prefix, or wait for the first snapshot");
        }
        return stored.orElseThrow(() -> createIndexError("missing"));
    }

    /** Fails if the bucket does not exist, which a read reports as a missing object. */
    private boolean hasManifests() throws IOException {
        return !listKeys(BucketKeys.MANIFESTS, 0, BucketKeys.MAX_NUMBER - 1).isEmpty();
    }

    private BucketIndex decodeIndex(ObjectContent stored) throws IOException {
        return decode(stored, BucketKeys.INDEX, BucketIndex.class).orElseThrow(() -> createIndexError("damaged"));
    }

    private SnapshotException createIndexError(String state) {
        return new SnapshotException(
                location + "/" + BucketKeys.INDEX + " is " + state + ". If " + location + "/" + BucketKeys.MANIFESTS
                        + " has snapshots, restore one with --snapshot, and take new ones to another prefix");
    }

    private static byte[] encode(Object value) {
        return FORMAT.encode(Cbor.encode(value));
    }

    private <T> Optional<T> decode(ObjectContent stored, String key, Class<T> type) throws IOException {
        Path path = location.getDirectory().root().resolve(key);
        return Optional.ofNullable(FORMAT.decode(stored.bytes(), path)).map(content -> Cbor.decode(content, type));
    }
}
