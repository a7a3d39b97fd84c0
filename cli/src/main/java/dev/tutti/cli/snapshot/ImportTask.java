package dev.tutti.cli.snapshot;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.SnapshotBatches;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PageImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.backup.SavedBatches;
import dev.tutti.server.backup.SnapshotManifest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A piece of one table's restore, which any node can do. */
sealed interface ImportTask {
    /** Sends a request to some node, and to others if that fails. */
    interface Caller {
        <Q extends Record, R> R call(AdminEndpoint<Q, R> endpoint, Q request);
    }

    RestoreTarget target();

    /** Returns a range below which this task writes nothing. */
    int firstRange();

    /** Returns whether an earlier restore, which came as far as restoredRangeCount, has done this task. */
    boolean isRestored(int restoredRangeCount);

    /** Returns the number of rows. */
    long run(LocationOptions directory, Caller caller) throws IOException;

    /** Some ranges of a part. */
    record OfPart(RestoreTarget target, int firstRange, String partName, BitSet ranges) implements ImportTask {
        /** Bounds what a repeated restore does again, unless one range is larger. */
        private static final long TARGET_BYTES = 256 << 20;

        /** Returns the tasks in ascending order of range, and about minCount of them or more. */
        static List<ImportTask> list(
                SnapshotManifest manifest, String sourceKeyspace, RestoreTarget target, int minCount) {
            int rangeCount = manifest.source().rangeCount();
            long taskCount = Math.max(minCount, manifest.getSizeBytes() / TARGET_BYTES);
            var tasks = new ArrayList<ImportTask>();
            int rangesPerTask = Math.clamp(rangeCount / taskCount, 1, rangeCount);
            for (Part part : manifest.parts()) {
                int[] ranges = part.fileNames().isEmpty()
                        ? new int[0]
                        : SnapshotManifest.getRanges(part, sourceKeyspace).stream()
                                .toArray();
                for (int start = 0; start < ranges.length; start += rangesPerTask) {
                    var selected = new BitSet();
                    Arrays.stream(ranges, start, Math.min(ranges.length, start + rangesPerTask))
                            .forEach(selected::set);
                    tasks.add(new OfPart(target, ranges[start], part.name(), selected));
                }
            }
            tasks.sort(Comparator.comparingInt(ImportTask::firstRange));
            return tasks;
        }

        @Override
        public boolean isRestored(int restoredRangeCount) {
            return ranges.length() <= restoredRangeCount;
        }

        @Override
        public long run(LocationOptions directory, Caller caller) {
            long rowCount = 0;
            var remaining = new ArrayDeque<PartImportRequest>();
            remaining.push(new PartImportRequest(
                    target,
                    directory.getDirectory().root().toString(),
                    partName,
                    ranges.toByteArray(),
                    null,
                    directory.findBucket(),
                    true));
            while (!remaining.isEmpty()) {
                PartImportRequest request = remaining.pop();
                ImportProgress step = caller.call(AdminEndpoint.IMPORT_PART, request);
                rowCount += step.rowCount();
                request.listRemainders(step).forEach(remaining::push);
            }
            return rowCount;
        }
    }

    /** A page of the logged batches that the parts may hold in part. These precede a table's other tasks. */
    record OfBatches(RestoreTarget target, SavedBatches.Page page, FileSystem fileSystem, LongUnaryOperator getFloor)
            implements ImportTask {
        @Override
        public int firstRange() {
            return 0;
        }

        @Override
        public boolean isRestored(int restoredRangeCount) {
            return restoredRangeCount > 0;
        }

        /** The rows are not counted, since the parts have most of them too. */
        @Override
        public long run(LocationOptions directory, Caller caller) throws IOException {
            byte[] mutations = SnapshotBatches.selectMutations(
                    page.readMutations(fileSystem, directory.getDirectory()),
                    target.table().id(),
                    getFloor);
            var _ = caller.call(AdminEndpoint.IMPORT_PAGE, new PageImportRequest(target, mutations));
            return 0;
        }
    }

    /** A file of format version 1, which the command reads, so the nodes need not have it mounted. */
    record OfPages(RestoreTarget target, PageManifest.DataFile file) implements ImportTask {
        @Override
        public int firstRange() {
            return 0;
        }

        @Override
        public boolean isRestored(int restoredRangeCount) {
            return restoredRangeCount == RestoreProgress.ALL_RANGES;
        }

        @Override
        public long run(LocationOptions directory, Caller caller) {
            file.readPages(
                    directory.getDirectory().root(),
                    page -> caller.call(AdminEndpoint.IMPORT_PAGE, new PageImportRequest(target, page)));
            return file.rowCount();
        }
    }
}
