package dev.tutti.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What may be wrong with the disk of one {@link StorageEngine}: it is full, rolled back or damaged. */
public interface StorageHealth {
    /** Returns whether {@link PartitionStore#write} refuses all but deletions for lack of space. */
    boolean isDiskFull();

    /**
     * Returns whether the reserve of a full disk has space for deletions that a repair delivers.
     *
     * @param hasData whether cells come with them, which may take only half of the reserve
     */
    boolean admitsRepairedDeletions(boolean hasData);

    /** Returns whether quarantined files wait for {@link #releaseQuarantinedFiles}. */
    boolean hasQuarantinedFiles();

    /** Deletes the shard's quarantined files, and the quarantined log once every shard has called this. */
    void releaseQuarantinedFiles();

    /** Returns the log position below which everything is durable. Only damage or an old disk lowers it. */
    long getDurablePosition();

    /** Returns the durable position that recovery found, before any write of this start. */
    long getRecoveredPosition();

    /** Returns the number of durable changes to the set of files. Only damage or an old disk lowers it. */
    long getManifestGeneration();

    /**
     * Sets what runs whenever {@link #getDurablePosition} or {@link #getManifestGeneration} has risen, before anything
     * that they cover is visible or acknowledged.
     */
    void setPositionListener(Runnable listener);

    /**
     * Returns the unacknowledged damage, found by recovery or since. Reads and scans of its ranges fail; writes go on.
     */
    @Nullable
    DamageReport getDamage();

    /** Sets what is called with {@link #getDamage} whenever damage is found after recovery. */
    void setDamageListener(Consumer<DamageReport> listener);

    /**
     * Declares that the caller has durably recorded that the report's ranges need a rebuild. They are then served
     * without the damaged part, so deleted rows may be visible. Has no effect if a later report exists.
     */
    CompletableFuture<Void> acknowledgeDamage(DamageReport report);

    /**
     * Reads unreadable files and damaged blocks again, unless they were dropped, and serves those that are intact after
     * all.
     */
    CompletableFuture<?> recoverDamagedBlocks();

    /**
     * Sets what tells whether the operator has accepted a data loss. A damaged block hides all rows of its partitions in
     * its file, which a rebuild replaces. While source returns true, there may be no other copy, so a block hides only its
     * own rows from then on, and a write may appear in part.
     */
    void setDataLossSource(BooleanSupplier source);

    /** Applies a change of the {@link #setDataLossSource source} now, instead of at the next periodic check. */
    CompletableFuture<Void> salvagePartitions();

    /** Returns whether a read error has kept a file from being opened. Each start tries again; until then nothing is purged. */
    boolean hasUnreadableFiles();

    /** Starts to drop the unreadable files. Call it only once their rows are rebuilt or their loss is accepted. */
    void quarantineUnreadableFiles();

    /**
     * Sets what is called if writing the log or the manifest fails for another reason than a full disk. The engine
     * then serves nothing more, and the node must stop. By default the failure is thrown on the loop.
     */
    void setFailureListener(Consumer<IOException> listener);
}
