package dev.tutti.server.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The description of a snapshot. It gets its final name last, so a directory that has that name is complete.
 *
 * @param startTime ISO 8601; the snapshot holds every write acknowledged at QUORUM before it
 * @param keyspaceNames the argument of --keyspace, sorted; empty if all keyspaces were requested
 * @param savesRoles whether all roles were requested, and not only those of keyspaceNames
 * @param parts have disjoint ranges
 * @param batches null if the cluster refused logged batches
 */
public record SnapshotManifest(
        int formatVersion,
        String id,
        String startTime,
        List<String> keyspaceNames,
        boolean savesRoles,
        Source source,
        List<Part> parts,

        @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        SavedBatches batches) {
    public static final int FORMAT_VERSION = FormatVersion.SNAPSHOT.getCurrent();

    private static final String PARTIAL_PREFIX = "manifest";
    private static final String PARTIAL_SUFFIX = ".partial";

    /** The CRC32C of the compact JSON of all other properties. Earlier releases did not write it. */
    private static final String CHECKSUM_PROPERTY = "checksum";

    private record Header(int formatVersion) {}

    /** Returns the manifest of a snapshot that has no parts yet. */
    public static SnapshotManifest createEmpty(
            Instant startTime, List<String> keyspaceNames, boolean savesRoles, Source source) {
        return new SnapshotManifest(
                FORMAT_VERSION,
                UUID.randomUUID().toString(),
                startTime.toString(),
                keyspaceNames,
                savesRoles,
                source,
                List.of(),
                null);
    }

    public static int readFormatVersion(Path file) throws IOException {
        return parseJson(Files.readAllBytes(file), file.toString(), Header.class)
                .formatVersion();
    }

    public static SnapshotManifest read(Path file) throws IOException {
        return parse(Files.readAllBytes(file), file.toString());
    }

    /** @param name of the file or object, for errors */
    static SnapshotManifest parse(byte[] content, String name) {
        int version = parseJson(content, name, Header.class).formatVersion();
        if (version != FORMAT_VERSION) {
            throw new SnapshotException(name + " has formatVersion=" + version + "; expected " + FORMAT_VERSION);
        }
        return decode(content, name, SnapshotManifest.class);
    }

    /** Decodes a manifest of any version, supplying the properties that earlier releases did not write. */
    public static <T> T decode(byte[] content, String name, Class<T> type) {
        ObjectNode root = parseJson(content, name, ObjectNode.class);
        JsonNode checksum = root.remove(CHECKSUM_PROPERTY);
        if (checksum != null && checksum.asLong(-1) != computeChecksum(root)) {
            throw new SnapshotException(name + " is damaged or was edited: its checksum does not match");
        }
        root.putIfAbsent("keyspaceNames", root.arrayNode());
        root.putIfAbsent("savesRoles", root.booleanNode(true));
        for (JsonNode table : findRecords(root, "columns")) {
            ((ObjectNode) table).putIfAbsent("columnDrops", root.arrayNode());
            ((ObjectNode) table).putIfAbsent("timestampFloorMicros", root.numberNode(Long.MIN_VALUE));
        }
        findRecords(root, "replication")
                .forEach(keyspace -> ((ObjectNode) keyspace).putIfAbsent("types", root.arrayNode()));
        findRecords(root, "gcGraceSeconds")
                .forEach(options -> ((ObjectNode) options).putIfAbsent("isInImportMode", root.booleanNode(false)));
        return AdminJson.decode(AdminJson.encode(root), type);
    }

    /** Returns the objects that have the component. A tuning option's map of texts can have a key of any name. */
    private static List<JsonNode> findRecords(ObjectNode root, String componentName) {
        return root.findParents(componentName).stream()
                .filter(parent -> !parent.get(componentName).isTextual())
                .toList();
    }

    public static boolean hasChecksum(Path file) throws IOException {
        return parseJson(Files.readAllBytes(file), file.toString(), ObjectNode.class)
                .has(CHECKSUM_PROPERTY);
    }

    private static <T> T parseJson(byte[] content, String name, Class<T> type) {
        try {
            return AdminJson.decode(content, type);
        } catch (AdminException e) {
            throw new SnapshotException(name + " is damaged: " + e.getMessage(), e);
        }
    }

    private static long computeChecksum(ObjectNode content) {
        return SavedBatches.computeChecksum(AdminJson.encode(content));
    }

    SnapshotManifest withCatalog(Catalog catalog) {
        return new SnapshotManifest(
                formatVersion, id, startTime, keyspaceNames, savesRoles, source.withCatalog(catalog), parts, batches);
    }

    SnapshotManifest withId(String newId) {
        return new SnapshotManifest(formatVersion, newId, startTime, keyspaceNames, savesRoles, source, parts, batches);
    }

    SnapshotManifest withParts(List<Part> newParts) {
        return new SnapshotManifest(formatVersion, id, startTime, keyspaceNames, savesRoles, source, newParts, batches);
    }

    SnapshotManifest withBatches(@Nullable SavedBatches newBatches) {
        return new SnapshotManifest(formatVersion, id, startTime, keyspaceNames, savesRoles, source, parts, newBatches);
    }

    public List<SavedBatches.Page> listBatchPages() {
        return batches == null || batches.pages() == null ? List.of() : batches.pages();
    }

    /** Returns the names of the files that {@link SnapshotDirectory#getPart} locates. */
    public List<String> listPartNames() {
        return Stream.concat(
                        parts.stream().map(Part::name),
                        listBatchPages().stream().map(SavedBatches.Page::name))
                .toList();
    }

    /** Returns the ranges that no part has, for each keyspace that has any. */
    public List<KeyspaceRanges> listMissingRanges() {
        var missing = new ArrayList<KeyspaceRanges>();
        for (Keyspace keyspace : source.catalog().keyspaces()) {
            var ranges = new BitSet();
            ranges.set(0, source.rangeCount());
            parts.forEach(part -> ranges.andNot(getRanges(part, keyspace.name())));
            if (!ranges.isEmpty()) {
                missing.add(new KeyspaceRanges(keyspace.name(), ranges.toByteArray()));
            }
        }
        return missing;
    }

    public static BitSet getRanges(Part part, String keyspaceName) {
        return part.ranges().stream()
                .filter(ranges -> ranges.keyspace().equals(keyspaceName))
                .map(ranges -> BitSet.valueOf(ranges.rangeBits()))
                .findFirst()
                .orElseGet(BitSet::new);
    }

    public long getSizeBytes() {
        return parts.stream().mapToLong(Part::sizeBytes).sum();
    }

    byte[] encode() {
        ObjectNode root = AdminJson.decode(AdminJson.encode(this), ObjectNode.class);
        root.put(CHECKSUM_PROPERTY, computeChecksum(root));
        return AdminJson.format(root).getBytes(StandardCharsets.UTF_8);
    }

    public void writeDurably(Path file) throws IOException {
        Path directory = file.resolveSibling("");
        // A temporary file is readable only by its owner, which suits the roles' password hashes.
        Path partialFile = Files.createTempFile(directory, PARTIAL_PREFIX, PARTIAL_SUFFIX);
        Files.write(partialFile, encode(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        new DiskFileSystem().syncDirectory(directory);
    }

    /** Returns whether file is what a failed {@link #writeDurably} has left. */
    public static boolean isPartialFile(Path file) {
        return file.getFileName().toString().matches(PARTIAL_PREFIX + "\\d+" + Pattern.quote(PARTIAL_SUFFIX));
    }
}
