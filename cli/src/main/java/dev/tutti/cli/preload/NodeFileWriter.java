package dev.tutti.cli.preload;

import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.workload.AgedRows;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cluster.log.MetadataLog;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TypeScope;
import dev.tutti.server.DataDirectory;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.runtime.DiskFileSystem;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.compaction.FileCutter;
import dev.tutti.storage.compaction.RunWriter;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Adds a benchmark's rows to the empty data directory of a stopped node, as a base run and a few newer runs. */
final class NodeFileWriter {
    private static final int EDIT_RUN_COUNT = 3;
    private static final int ESTIMATED_BYTES_PER_LISTENER = 1_400;

    private final FileSystem fileSystem = new DiskFileSystem();
    private final Path directory;
    private final ClusterMetadata metadata;
    private final NodeInfo node;
    private final KeyspaceMetadata keyspace;

    NodeFileWriter(Path directory, String address, String keyspaceName) throws IOException {
        this.directory = directory;
        Path file = directory.resolve("cluster").resolve("metadata");
        metadata = MetadataLog.decode(requirePresent(
                new MirroredFormat(FormatVersion.CLUSTER_FILE).decode(Files.readAllBytes(file), file), "metadata"));
        node = requirePresent(metadata.getNodeByAddress(address), "node at " + address);
        keyspace = requirePresent(metadata.getKeyspace(keyspaceName), "keyspace " + keyspaceName);
    }

    /** Returns the size of the written files. */
    long writeRows(List<WorkloadSettings> generators, AgedRows rows) throws IOException {
        try (var _ = DataDirectory.lock(fileSystem, directory)) {
            for (int shard = 0; shard < node.shardCount(); shard++) {
                if (!readManifest(shard).files().isEmpty()) {
                    throw new CommandException(directory + " already has rows; start from a new cluster");
                }
            }
            long[][] keysByRange = collectKeys(generators);
            return IntStream.range(0, node.shardCount())
                    .parallel()
                    .mapToLong(shard -> writeShard(shard, keysByRange, rows))
                    .sum();
        }
    }

    /** Returns the partition keys of each range, and none for a range that the node does not replicate. */
    private long[][] collectKeys(List<WorkloadSettings> generators) {
        int rangeCount = metadata.getRangeCount();
        var ranges = new BitSet();
        var slices = new BitSet();
        for (int range = 0; range < rangeCount; range++) {
            if (metadata.getReplicaSet(keyspace.id(), range).isMember(node.id())) {
                ranges.set(range);
                slices.set(
                        range * generators.size() / rangeCount,
                        Math.ceilDiv((range + 1) * generators.size(), rangeCount));
            }
        }
        List<LongStream.Builder> builders = IntStream.range(0, rangeCount)
                .mapToObj(_ -> LongStream.builder())
                .toList();
        slices.stream()
                .mapToObj(generators::get)
                .forEach(generator -> IntStream.range(0, generator.listenerCount())
                        .parallel()
                        .mapToLong(generator::computePartitionKey)
                        .forEach(key -> {
                            int range = Tokens.getRange(RingSlice.computeToken(key), rangeCount);
                            if (ranges.get(range)) {
                                synchronized (builders.get(range)) {
                                    builders.get(range).add(key);
                                }
                            }
                        }));
        return builders.stream().map(builder -> builder.build().toArray()).toArray(long[][]::new);
    }

    private long writeShard(int shard, long[][] keysByRange, AgedRows rows) {
        List<long[]> keys = Shards.selectRanges(shard, node.shardCount(), keysByRange.length).stream()
                .mapToObj(range -> keysByRange[range])
                .toList();
        long shardBytes = keys.stream().mapToLong(array -> array.length).sum() * ESTIMATED_BYTES_PER_LISTENER;
        StorageSettings settings = Configuration.load(null, Map.of("shards", Integer.toString(node.shardCount())))
                .dataNode()
                .storageByRangeCount()
                .apply(keysByRange.length);
        var manifestFile = ManifestFile.ofShard(fileSystem, directory, shard);
        var store = new FileStore(
                manifestFile.directory(),
                fileSystem,
                settings,
                0,
                ThreadLocalRandom.current().nextLong());

        long fileBytes = FileCutter.computeFileBytes(settings, shardBytes);
        List<List<List<SortedFile>>> runsByTable = ZoltWorkload.TABLES.parallelStream()
                .map(benchTable -> {
                    TableMetadata table = requirePresent(
                            metadata.getTable(keyspace.name(), benchTable.getCqlName()),
                            "table " + benchTable.getCqlName());
                    List<RunWriter> runs = IntStream.rangeClosed(0, EDIT_RUN_COUNT)
                            .mapToObj(run -> new RunWriter(
                                    store,
                                    keysByRange.length,
                                    fileBytes,
                                    run == 0
                                            ? FileOptions.forBaseRun(settings, shardBytes)
                                            : FileOptions.forNewerRun(settings)))
                            .toList();
                    return new TableFileWriter(
                                    new Table(keyspace.name(), table, TypeScope.SYSTEM), benchTable, rows, runs)
                            .writePartitions(keys);
                })
                .toList();
        try {
            Manifest manifest = readManifest(shard);
            for (List<List<SortedFile>> runs : runsByTable) {
                for (int run = 0; run < runs.size(); run++) {
                    long runId = run == 0 ? LiveFile.BASE_RUN : run;
                    manifest = manifest.addFiles(runs.get(run), manifest.discardSequence(), _ -> runId);
                }
            }
            fileSystem.syncDirectory(manifestFile.directory());
            manifestFile.write(manifest.withNextGeneration());
            return manifest.files().stream()
                    .mapToLong(Manifest.FileEntry::sizeBytes)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Manifest readManifest(int shard) throws IOException {
        return requirePresent(ManifestFile.ofShard(fileSystem, directory, shard).read(), "manifest of shard " + shard);
    }

    private <T> T requirePresent(@Nullable T value, String description) {
        if (value == null) {
            throw new CommandException(directory + " has no " + description);
        }
        return value;
    }
}
