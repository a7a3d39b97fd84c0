package dev.tutti.replication.snapshot;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.RestoreState.Progress;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.List;
import java.util.Optional;

/** The restore of one table of a snapshot, which yields the {@link RestoreState}s that its target passes through. */
record TableRestore(String snapshotId, Table source) {
    /** @param restoredRangeCount below {@link Progress#ALL_RANGES} */
    String formatComment(int restoredRangeCount) {
        return formatComment(restoredRangeCount, "");
    }

    /** Returns the comment that says that all rows of all tables of selection are written, also of those that are complete. */
    String formatFinalComment(List<Table> selection) {
        int hash = selection.stream()
                .map(table -> table.id() + " " + table.getQualifiedName())
                .sorted()
                .toList()
                .hashCode();
        return formatComment(Progress.ALL_RANGES, Integer.toHexString(hash));
    }

    private String formatComment(int restoredRangeCount, String selectionHash) {
        var progress = new Progress(snapshotId, String.valueOf(source.id()), restoredRangeCount, selectionHash);
        return new RestoreState(progress, source.timestampFloorMicros(), source.columnDrops())
                .appendDeletions(progress.formatText());
    }

    /** Returns nothing unless target is in this restore. */
    Optional<Progress> findProgress(TableMetadata target) {
        return Optional.ofNullable(target.getRestoreState().progress())
                .filter(progress -> progress.snapshotId().equals(snapshotId)
                        && progress.sourceTableId().equals(String.valueOf(source.id())));
    }

    /** Returns the change that gives table the deletes of its restore state. A TRUNCATE has ended the floor, as it does for any table. */
    static SchemaChange.InheritDeletions createInheritance(
            String keyspaceName, TableMetadata table, ClusterMetadata metadata) {
        RestoreState state = table.getRestoreState();
        long floorMicros = RestorePlan.wasTruncated(table, metadata) ? Long.MIN_VALUE : state.timestampFloorMicros();
        return new SchemaChange.InheritDeletions(keyspaceName, table.name(), floorMicros, state.columnDrops());
    }
}
