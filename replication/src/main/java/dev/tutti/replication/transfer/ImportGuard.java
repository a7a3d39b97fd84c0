package dev.tutti.replication.transfer;

/** Lets the owner of a transfer's ranges refuse its rows. Called on the shard's event loop. */
public interface ImportGuard {
    /**
     * Called in each task that hands received rows to storage to be made visible.
     *
     * @param sourcePosition a durable log position of the source that covers the rows
     * @throws TransferException if the rows may no longer be applied
     */
    void checkImport(long sourcePosition);

    /**
     * Follows {@link #checkImport} in the same task, before the atoms of a range are handed to storage.
     *
     * @param rangeIndex an index of {@link TransferScope#ranges}
     */
    default void recordAtoms(int rangeIndex, ImportedTimes times) {}
}
