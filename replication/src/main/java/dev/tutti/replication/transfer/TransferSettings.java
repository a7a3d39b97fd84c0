package dev.tutti.replication.transfer;

import java.time.Duration;

/**
 * The limits of one shard's transfers.
 *
 * @param pageBytes the row bytes that a source reads in one background slice and sends in one message
 * @param minIngestBytes differences of at least this size are written as a file instead of through the log
 * @param maxIngestBytes a file is committed at the first partition boundary past this size
 * @param maxSessionCount the most transfers that a source serves at once
 * @param timeout how long a receiver waits for one page; a source drops a session that is idle for twice as long
 */
public record TransferSettings(
        int pageBytes, int minIngestBytes, long maxIngestBytes, int maxSessionCount, Duration timeout) {
    public static final TransferSettings DEFAULT =
            new TransferSettings(256 << 10, 128 << 10, 128 << 20, 32, Duration.ofSeconds(5));

    /** Settings under which a few rows take several pages and files, for simulation. */
    public static final TransferSettings TINY = new TransferSettings(512, 400, 2048, 32, Duration.ofMillis(500));
}
