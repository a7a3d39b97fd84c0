package dev.tutti.server.backup;

import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.server.backup.BucketIndex.Lease;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketIndex.Subject;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's exclusive right to add a snapshot to a location. Another attempt may take it once it has not been renewed
 * for {@link #TIMEOUT}. That only ends this attempt, because {@link #commit} checks the right in its own write. Thread-safe.
 */
public final class BucketLease implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BucketLease.class);

    static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final BucketRepository repository;
    private final String ownerId;
    private final BucketIndex initialIndex;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile boolean isLost;

    private BucketLease(BucketRepository repository, String ownerId, BucketIndex initialIndex) {
        this.repository = repository;
        this.ownerId = ownerId;
        this.initialIndex = initialIndex;
    }

    /**
     * Waits for up to {@link #TIMEOUT} if another attempt has the lease.
     *
     * @param waitListener runs before that wait
     * @throws SnapshotException if that attempt still runs then
     */
    public static BucketLease acquire(BucketRepository repository, Subject subject, Runnable waitListener)
            throws IOException, InterruptedException {
        BucketIndex first = repository.openIndex(subject);
        BucketIndex index = first;
        if (first.lease() != null) {
            waitListener.run();
        }
        for (long startNanos = System.nanoTime();
                index.lease() != null && System.nanoTime() - startNanos < TIMEOUT.toNanos();
                index = repository.readIndex()) {
            Thread.sleep(POLL_INTERVAL);
        }
        return tryAcquire(repository, index.lease() == null ? index : first)
                .orElseThrow(() -> new SnapshotException(
                        "another tutti snapshot, or the cluster's schedule, is writing to " + repository.location()));
    }

    /**
     * Returns empty if an attempt has begun, ended or renewed its lease since observed was read.
     *
     * @param observed has no lease, or was read at least {@link #TIMEOUT} ago
     */
    static Optional<BucketLease> tryAcquire(BucketRepository repository, BucketIndex observed) throws IOException {
        String ownerId = UUID.randomUUID().toString();
        BucketIndex index = repository.updateIndex(current ->
                current.lastNumber() == observed.lastNumber() && Objects.equals(current.lease(), observed.lease())
                        ? current.beginAttempt(ownerId, System.currentTimeMillis())
                        : current);
        if (!index.isLeasedTo(ownerId)) {
            return Optional.empty();
        }
        var lease = new BucketLease(repository, ownerId, index);
        Thread.ofPlatform().daemon().name("tutti-backup-lease").start(lease::renewUntilClosed);
        return Optional.of(lease);
    }

    BucketRepository getRepository() {
        return repository;
    }

    public long getNumber() {
        return initialIndex.lastNumber();
    }

    /** Returns the number of the latest snapshot, or 0. No other is added or removed while the lease is held. */
    long getBaseNumber() {
        return initialIndex.findLatest().map(Listing::number).orElse(0L);
    }

    private void renewUntilClosed() {
        try {
            while (!isLost && !closed.await(RENEWAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                renew();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void renew() {
        try {
            isLost = !repository
                    .updateIndex(
                            index -> index.lease() instanceof Lease(String owner, long count) && owner.equals(ownerId)
                                    ? index.withLease(new Lease(ownerId, count + 1))
                                    : index)
                    .isLeasedTo(ownerId);
        } catch (IOException | SnapshotException e) {
            LOGGER.warn("Cannot renew the lease of snapshot {}: {}", getNumber(), e.getMessage());
        }
    }

    /** Lets an attempt end early that can no longer commit. */
    void requireNotLost() {
        if (isLost) {
            throw createLossError();
        }
    }

    /** Adds this attempt's snapshot and removes the expired ones, in one write. Returns the new index. */
    BucketIndex commit(Listing listing, SnapshotRetention retention) throws IOException {
        BucketIndex committed = repository.updateIndex(index ->
                index.isLeasedTo(ownerId) && index.findSnapshot(getNumber()).isEmpty()
                        ? index.addSnapshot(listing, retention)
                        : index);
        if (committed.findSnapshot(getNumber()).isEmpty()) {
            throw createLossError();
        }
        return committed;
    }

    private SnapshotException createLossError() {
        return new SnapshotException("another attempt has taken over " + repository.location() + ", because attempt "
                + getNumber() + " did not reach it for " + TIMEOUT.toSeconds() + " s");
    }

    @Override
    public void close() {
        closed.countDown();
        try {
            var _ = repository.updateIndex(index -> index.isLeasedTo(ownerId) ? index.withLease(null) : index);
        } catch (IOException | SnapshotException e) {
            LOGGER.warn("The lease of snapshot {} stays until it expires: {}", getNumber(), e.getMessage());
        }
    }
}
