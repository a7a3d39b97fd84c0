package dev.tutti.replication.transfer;

/** Totals of one shard's transfers. Confined to the shard's event loop. */
public final class TransferCounters {
    long scannedBytes;
    long sentRowBytes;
    long sentDigestBytes;
    long receivedRowCount;
    long internalImportCount;

    /** Returns the number of ended transfers that may have brought rows of an {@link dev.tutti.cluster.metadata.InternalTable}. */
    public long getInternalImportCount() {
        return internalImportCount;
    }

    /** Returns the row bytes read from storage, the audit excluded. */
    public long getScannedBytes() {
        return scannedBytes;
    }

    public long getSentRowBytes() {
        return sentRowBytes;
    }

    public long getSentDigestBytes() {
        return sentDigestBytes;
    }

    public long getReceivedRowCount() {
        return receivedRowCount;
    }

    public void addSentDigestBytes(long byteCount) {
        sentDigestBytes += byteCount;
    }
}
