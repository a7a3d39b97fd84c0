package dev.tutti.storage;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.file.IncomingFile;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** A sorted run that is written past the log and the memtable. End it with {@link #commit} or {@link #abort}. */
public interface Ingest {
    /**
     * Appends a row list. Keys ascend; a wide partition takes several calls with the same key and ascending rows.
     * Blocks, so call it off the loop, from one thread at a time. After any exception, call {@link #abort}.
     *
     * @throws dev.tutti.core.bytes.MalformedDataException if rows are malformed, out of order or outside the ranges
     */
    void append(PartitionKey key, byte[] rows, int offset, int length) throws IOException;

    /**
     * With isBuffered, later appends wait for the disk less often and with more bytes. That is faster, but delays the disk's
     * other users, so it is initially false. Durability is the same. Call it between appends.
     */
    void setBuffered(boolean isBuffered);

    /** Adds a file of another engine's {@link Export}, which must be verified before {@link #commit}. Call on the loop. */
    IncomingFile receiveFile(ShippedFile description);

    /**
     * Does the slow part of {@link #commit} early, so that it then only edits the manifest, before any later edit. Nothing may
     * be appended afterwards, and {@link #abort} must wait for the result. Call on the loop.
     */
    CompletableFuture<Void> prepare();

    /**
     * Makes everything appended durable, then visible at once; it waits while compaction is far behind. If it fails,
     * its files are dropped. Call on the loop.
     */
    CompletableFuture<Void> commit();

    /**
     * Like {@link #commit}, but the same change of the manifest runs one {@link StorageMaintenance#discard} for each entry of
     * rangesByMaxHlcTime. A crash therefore leaves either the old atoms or the ingest. Write nothing to those ranges meanwhile.
     */
    CompletableFuture<Void> commitReplacing(List<Integer> tableIds, SortedMap<Long, BitSet> rangesByMaxHlcTime);

    /** Drops the files, unless commit was called. Call on the loop, but not during an append. */
    void abort();
}
