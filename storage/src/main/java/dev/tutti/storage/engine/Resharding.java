package dev.tutti.storage.engine;

import dev.tutti.core.data.Shards;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StateResharder;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.file.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Changes the shard count of a data directory without copying rows. Each new shard gets hard links to the files that
 * hold its ranges, and a staged manifest that hides their other ranges. Shard 0's is staged first and installed first,
 * and that rename commits the change for the whole node. Methods block.
 */
final class Resharding {
    private static final String STAGED_MANIFEST_NAME = ManifestFile.NAME + ".staged";
    private static final Pattern SHARD_NAME = Pattern.compile("shard(\\d{1,4})");

    private final Path directory;
    private final FileSystem fileSystem;
    private long lastFileId;

    Resharding(Path directory, FileSystem fileSystem) {
        this.directory = directory;
        this.fileSystem = fileSystem;
    }

    /**
     * Completes or undoes a change that a crash has interrupted, and returns the directory's shard count, which is
     * expectedCount if it has none yet.
     */
    int recoverShardCount(int expectedCount) throws IOException {
        fileSystem.createDirectories(directory);
        NavigableSet<Integer> shards = listShards();
        for (int shard : shards) {
            // The last process may have been killed between the commit and the sync of its directory.
            fileSystem.syncDirectory(getDirectory(shard));
        }
        boolean isCommitted = !fileSystem.exists(getStagedManifest(0));
        for (int shard : shards.descendingSet()) {
            if (isCommitted) {
                installManifest(shard);
            } else {
                fileSystem.delete(getStagedManifest(shard));
                fileSystem.syncDirectory(getDirectory(shard));
            }
        }
        for (int shard : shards) {
            Manifest manifest = getManifestFile(shard).read();
            if (manifest != null && manifest.layout().shardCount() > 0) {
                deleteShardsFrom(manifest.layout().shardCount());
                return manifest.layout().shardCount();
            }
        }
        if (!shards.isEmpty()
                && shards.last() + 1 != expectedCount
                && getManifestFile(shards.last()).read() != null) {
            throw new IOException(directory + " has " + (shards.last() + 1) + " shards, not " + expectedCount
                    + "; start once with that count before changing it");
        }
        return expectedCount;
    }

    /** The log must hold no record that the manifests of the oldCount shards lack, and no engine may be open. */
    void changeShardCount(int oldCount, int newCount, long recoveredPosition, StateResharder resharder)
            throws IOException {
        var sources = new ArrayList<Manifest>();
        for (int shard = 0; shard < oldCount; shard++) {
            Manifest source = getManifestFile(shard).read();
            if (source == null) {
                throw new IOException("the manifest of " + getDirectory(shard) + " is missing or corrupt");
            }
            sources.add(source);
            source.files().forEach(file -> lastFileId = Math.max(lastFileId, file.id()));
        }
        var oldShards = new StateResharder.OldShards(
                sources.stream().map(source -> source.checkpoint().state()).toList(), recoveredPosition);
        for (int shard = 0; shard < newCount; shard++) {
            BitSet ranges = Shards.selectRanges(
                    shard, newCount, sources.getFirst().layout().rangeCount());
            Manifest empty = createManifest(sources, newCount, resharder.createState(oldShards, shard, ranges));
            stageShard(shard, empty, ranges, sources);
        }
        for (int shard = 0; shard < newCount; shard++) {
            installManifest(shard);
        }
        deleteShardsFrom(newCount);
    }

    /** Positions and generations never decrease for any shard index, since the marker and peers have seen them. */
    private static Manifest createManifest(List<Manifest> sources, int shardCount, SortedMap<String, byte[]> state) {
        long logPosition = 0;
        long generation = 0;
        for (Manifest source : sources) {
            logPosition = Math.max(logPosition, source.checkpoint().logPosition());
            generation = Math.max(generation, source.generation());
        }
        return new Manifest(
                sources.getFirst().layout().withShardCount(shardCount),
                new Manifest.Checkpoint(logPosition, state, null),
                List.of(),
                List.of(),
                0,
                null,
                generation);
    }

    private void stageShard(int shard, Manifest empty, BitSet ranges, List<Manifest> sources) throws IOException {
        fileSystem.createDirectories(getDirectory(shard));
        Manifest manifest = empty;
        for (int sourceShard = 0; sourceShard < sources.size(); sourceShard++) {
            BitSet movedRanges = Shards.selectRanges(
                    sourceShard, sources.size(), empty.layout().rangeCount());
            movedRanges.and(ranges);
            if (movedRanges.isEmpty()) {
                continue;
            }
            Manifest source = sources.get(sourceShard);
            var newIds = new HashMap<Long, Long>();
            for (Manifest.FileEntry file : source.files()) {
                newIds.put(file.id(), ++lastFileId);
                Path link = FileStore.locateFile(getDirectory(shard), lastFileId);
                // No manifest has this id, but an interrupted change or compaction may have left a file with it.
                fileSystem.delete(link);
                fileSystem.createLink(link, FileStore.locateFile(getDirectory(sourceShard), file.id()));
            }
            manifest =
                    importDamage(manifest.importFiles(source, movedRanges, id -> newIds.getOrDefault(id, 0L)), source);
        }
        fileSystem.syncDirectory(getDirectory(shard));
        getManifestFile(shard).writeTo(getStagedManifest(shard), manifest);
    }

    private static Manifest importDamage(Manifest manifest, Manifest source) {
        DamageReport damage = source.damage();
        return damage == null
                ? manifest
                : manifest.withDamage(DamageTracker.extendReport(
                        manifest.damage(), 1, damage.getRanges(), damage.isStateLost(), damage.description()));
    }

    private void installManifest(int shard) throws IOException {
        if (fileSystem.exists(getStagedManifest(shard))) {
            fileSystem.rename(getStagedManifest(shard), getDirectory(shard).resolve(ManifestFile.NAME));
            fileSystem.syncDirectory(getDirectory(shard));
        }
    }

    private void deleteShardsFrom(int firstShard) throws IOException {
        for (int shard : listShards().tailSet(firstShard)) {
            for (String name : fileSystem.list(getDirectory(shard))) {
                fileSystem.delete(getDirectory(shard).resolve(name));
            }
            fileSystem.delete(getDirectory(shard));
            fileSystem.syncDirectory(directory);
        }
    }

    private NavigableSet<Integer> listShards() throws IOException {
        var shards = new TreeSet<Integer>();
        for (String name : fileSystem.list(directory)) {
            Matcher matcher = SHARD_NAME.matcher(name);
            if (matcher.matches()) {
                shards.add(Integer.parseInt(matcher.group(1)));
            }
        }
        return shards;
    }

    private Path getDirectory(int shard) {
        return getManifestFile(shard).directory();
    }

    private Path getStagedManifest(int shard) {
        return getDirectory(shard).resolve(STAGED_MANIFEST_NAME);
    }

    private ManifestFile getManifestFile(int shard) {
        return ManifestFile.ofShard(fileSystem, directory, shard);
    }
}
