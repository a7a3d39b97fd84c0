package dev.tutti.replication.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.Role.Grant;
import dev.tutti.cluster.metadata.Role.Priority;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TypeMetadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages between the nodes and a command that takes or restores a snapshot. Any of them can be repeated. Records
 * that a manifest holds are part of the snapshot format.
 */
public final class SnapshotProtocol {
    /** A request for a long copy or import returns after about this time, and the command sends the next. */
    static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private SnapshotProtocol() {}

    public record Catalog(List<Table> tables, List<Keyspace> keyspaces, List<Role> roles) {
        public Catalog raiseTimestampFloors(Map<Integer, Long> floorsByTableId) {
            List<Table> raised = tables.stream()
                    .map(table -> table.raiseTimestampFloor(floorsByTableId.getOrDefault(table.id(), Long.MIN_VALUE)))
                    .toList();
            return new Catalog(raised, keyspaces, roles);
        }
    }

    /** @param priority null unless a statement has set it */
    public record Role(
            String name,
            @Nullable String passwordHash,
            boolean isSuperuser,
            List<Grant> grants,

            @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Priority priority) {}

    /** @param types each after those that it contains */
    public record Keyspace(String name, Replication replication, List<UserType> types) {}

    public record UserType(String name, List<TypeMetadata.Field> fields) {}

    /**
     * @param id and the ids of columns are those of the cluster that the snapshot was taken from
     * @param timestampFloorMicros the highest timestamp that the table refused, since it may have purged its deletes
     */
    public record Table(
            int id,
            String keyspace,
            String name,
            List<ColumnMetadata> columns,
            TableOptions options,
            List<ColumnDrop> columnDrops,
            long timestampFloorMicros) {
        public String getQualifiedName() {
            return keyspace + "." + name;
        }

        public Table withName(String newKeyspace, String newName) {
            return new Table(id, newKeyspace, newName, columns, options, columnDrops, timestampFloorMicros);
        }

        public Table raiseTimestampFloor(long floorMicros) {
            return new Table(
                    id, keyspace, name, columns, options, columnDrops, Math.max(timestampFloorMicros, floorMicros));
        }
    }

    /**
     * @param clusterId and rangeCount are those of the cluster that has catalog
     * @param allowsLoggedBatches always true from a node. A snapshot that a node of protocol version 5 runs saves batches only then
     */
    public record Source(
            String clusterId,
            int rangeCount,
            Catalog catalog,

            @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean allowsLoggedBatches) {
        public Source withCatalog(Catalog newCatalog) {
            return new Source(clusterId, rangeCount, newCatalog, allowsLoggedBatches);
        }
    }

    /** Some ranges of a keyspace, as {@link java.util.BitSet#toByteArray}. */
    public record KeyspaceRanges(String keyspace, byte[] rangeBits) {}

    /** Asks which replicas should save the ranges, other than the nodes at excludedAddresses. */
    public record PlanRequest(List<Table> tables, List<KeyspaceRanges> ranges, List<String> excludedAddresses) {}

    public record Assignment(String address, List<KeyspaceRanges> ranges) {}

    /** An epoch that was the latest at some time after the snapshot began, and a node that has it. */
    public record ConfirmedEpoch(long epoch, String address) {}

    public record Plan(ConfirmedEpoch epoch, List<Assignment> assignments) {}

    /**
     * Makes a node link the files that hold the ranges of those of tables that are in their keyspaces.
     *
     * @param excludesOtherTables whether files that also hold other tables are rewritten without them
     * @param bucket replaces directory if it is not null
     */
    public record CaptureRequest(
            String directory,
            ConfirmedEpoch epoch,
            List<Table> tables,
            List<KeyspaceRanges> ranges,
            boolean excludesOtherTables,
            @JsonProperty(required = false) @Nullable BucketLocation bucket) {}

    /**
     * What one shard of the node at address captured.
     *
     * @param name unique; the snapshot has a {@link dev.tutti.storage.snapshot.SavedView} under it once its files are copied
     */
    public record Part(
            String name, String address, List<KeyspaceRanges> ranges, List<String> fileNames, long sizeBytes) {}

    public record Capture(List<Part> parts) {}

    /** Makes a node delete the links of parts that it has captured, and that will not be copied. */
    public record ReleaseRequest(List<String> partNames) {}

    /**
     * How far a part is copied and verified.
     *
     * @param fileIndex the files below it are done
     * @param verifiedBytes of the snapshot's file at fileIndex
     * @param isCopied whether this command had that file copied, rather than found it in the snapshot
     */
    public record CopyPosition(int fileIndex, long verifiedBytes, boolean isCopied) {
        public static final CopyPosition START = new CopyPosition(0, 0, false);
    }

    /** Makes the node that captured a part copy it for a few seconds. Any node can verify a part that is copied. */
    public record CopyRequest(String directory, String partName, CopyPosition position) {}

    /** @param copiedBytes what this request copied */
    public record CopyProgress(long copiedBytes, boolean isComplete, CopyPosition position) {}

    /**
     * A file of a part, as an object of a bucket.
     *
     * @param name see {@link BucketKeys#addNumber}
     * @param verifiedTag an object that has this entity tag is not read back; null to read it back in any case
     */
    public record StoredFile(String name, @Nullable String verifiedTag) {}

    /**
     * How far a part is uploaded and verified. A file passes through INSPECT and VERIFY. If its object is missing or
     * unusable, it passes through UPLOAD and then both again.
     *
     * @param fileIndex the files below it are done
     * @param isUploaded whether this attempt has uploaded that file
     * @param uploadId and chunkTags describe the multipart upload of a large file, in UPLOAD
     * @param entityTag of the object whose first verifiedBytes are intact, in VERIFY
     */
    public record UploadPosition(
            int fileIndex,
            UploadPhase phase,
            boolean isUploaded,
            @Nullable String uploadId,
            List<String> chunkTags,
            @Nullable String entityTag,
            long verifiedBytes) {
        public static UploadPosition atFile(int fileIndex) {
            return new UploadPosition(fileIndex, UploadPhase.INSPECT, false, null, List.of(), null, 0);
        }

        UploadPosition beginUpload() {
            return withUploadId(null);
        }

        UploadPosition withUploadId(@Nullable String newId) {
            return new UploadPosition(fileIndex, UploadPhase.UPLOAD, false, newId, List.of(), null, 0);
        }

        UploadPosition addChunk(String chunkTag) {
            List<String> tags =
                    Stream.concat(chunkTags.stream(), Stream.of(chunkTag)).toList();
            return new UploadPosition(fileIndex, phase, false, uploadId, tags, null, 0);
        }

        UploadPosition finishUpload() {
            return new UploadPosition(fileIndex, UploadPhase.INSPECT, true, null, List.of(), null, 0);
        }

        UploadPosition continueVerification(String objectTag, long offset) {
            return new UploadPosition(fileIndex, UploadPhase.VERIFY, isUploaded, null, List.of(), objectTag, offset);
        }
    }

    public enum UploadPhase {
        INSPECT,
        UPLOAD,
        VERIFY
    }

    /**
     * Makes the node that captured a part upload it for a few seconds.
     *
     * @param number of the attempt; see {@link BucketKeys}
     * @param files in the order of {@link Part#fileNames}
     */
    public record UploadRequest(
            BucketLocation bucket, long number, String partName, List<StoredFile> files, UploadPosition position) {}

    /**
     * @param uploadedBytes what this request uploaded
     * @param entityTags of the files that this request has finished
     */
    public record UploadProgress(
            long uploadedBytes, List<String> entityTags, boolean isComplete, UploadPosition position) {}

    /** @param snapshotId marks the tables of this restore until it is complete */
    public record RestoreRequest(String snapshotId, Catalog catalog) {}

    /**
     * A table that a restore has created.
     *
     * @param table the snapshot's, under its new name
     * @param tableId in the restoring cluster, so that a dropped or truncated table is never taken for it
     */
    public record RestoreTarget(String snapshotId, Table table, int tableId) {}

    /**
     * @param targets in the order of the catalog's tables
     * @param restoredRangeCounts by qualified table name, how many of the snapshot's ranges, from the first, are restored.
     *     It is {@link #ALL_RANGES} once the restore writes no more rows to any table.
     * @param warnings name the permissions that are not restored, and the keyspaces that have too few nodes
     */
    public record RestoreProgress(
            List<RestoreTarget> targets, Map<String, Integer> restoredRangeCounts, List<String> warnings) {
        public static final int ALL_RANGES = RestoreState.Progress.ALL_RANGES;
    }

    public record ProgressRequest(RestoreTarget target, int restoredRangeCount) {}

    public record CompletionRequest(List<RestoreTarget> targets) {}

    /**
     * Makes any node restore some ranges of a part for a few seconds.
     *
     * @param afterKey null at first; then the {@link ImportProgress#lastKey} of the previous request
     * @param bucket replaces directory if it is not null
     * @param acceptsFewerRanges whether the command reads {@link ImportProgress#rangeBits}, which ingesting needs
     */
    public record PartImportRequest(
            RestoreTarget target,
            String directory,
            String partName,
            byte[] rangeBits,
            byte @Nullable [] afterKey,
            @JsonProperty(required = false) @Nullable BucketLocation bucket,
            @JsonProperty(required = false) boolean acceptsFewerRanges) {
        PartImportRequest withRanges(BitSet ranges) {
            return withPosition(ranges, afterKey);
        }

        private PartImportRequest withPosition(BitSet ranges, byte @Nullable [] key) {
            return new PartImportRequest(
                    target, directory, partName, ranges.toByteArray(), key, bucket, acceptsFewerRanges);
        }

        /** Returns the requests for what this one has left, given its response. */
        public List<PartImportRequest> listRemainders(ImportProgress progress) {
            BitSet advanced = BitSet.valueOf(Objects.requireNonNullElse(progress.rangeBits(), rangeBits));
            BitSet untouched = BitSet.valueOf(rangeBits);
            untouched.andNot(advanced);
            var remainders = new ArrayList<PartImportRequest>();
            if (!untouched.isEmpty()) {
                remainders.add(withRanges(untouched));
            }
            if (progress.lastKey() != null) {
                remainders.add(withPosition(advanced, progress.lastKey()));
            }
            return remainders;
        }
    }

    /**
     * @param lastKey the last partition of rangeBits that is restored; null if none remains
     * @param rangeBits the ranges that the node has worked on; null for all of the request's
     */
    public record ImportProgress(
            long rowCount,
            byte @Nullable [] lastKey,
            @JsonProperty(required = false) byte @Nullable [] rangeBits) {}

    /** @param partitions serialized mutations of the table: a page of a snapshot of format version 1 */
    public record PageImportRequest(RestoreTarget target, byte[] partitions) {}
}
