package dev.tutti.server.backup;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only mutable object of a location. Every change is a conditional write of it.
 *
 * @param lastNumber of the latest attempt
 * @param lastAttemptMillis when that attempt began
 * @param lease null unless that attempt may still complete
 * @param snapshots the complete ones that are kept, in ascending order of number
 */
public record BucketIndex(
        Subject subject,
        long lastNumber,
        long lastAttemptMillis,
        @Nullable Lease lease,
        List<Listing> snapshots) {

    /** What all snapshots of a location hold, so that retention never replaces one with a snapshot of something else. */
    public record Subject(String clusterId, List<String> keyspaceNames, boolean savesRoles) {}

    /** @param renewalCount rises while the owner runs, so that nobody compares two machines' clocks */
    public record Lease(String ownerId, long renewalCount) {}

    /**
     * @param isPinned whether retention keeps it in any case
     * @param sweptAfterNumber the bucket has no unneeded object whose number is above this one and at most number
     */
    public record Listing(
            long number,
            long startMillis,
            long sizeBytes,
            long uploadedBytes,
            boolean isPinned,
            long sweptAfterNumber) {
        Listing withPinned(boolean newValue) {
            return new Listing(number, startMillis, sizeBytes, uploadedBytes, newValue, sweptAfterNumber);
        }

        Listing withSweptAfter(long newNumber) {
            return new Listing(number, startMillis, sizeBytes, uploadedBytes, isPinned, newNumber);
        }
    }

    public Optional<Listing> findLatest() {
        return snapshots.isEmpty() ? Optional.empty() : Optional.of(snapshots.getLast());
    }

    Optional<Listing> findSnapshot(long number) {
        return snapshots.stream().filter(listing -> listing.number() == number).findFirst();
    }

    boolean isLeasedTo(String ownerId) {
        return lease != null && lease.ownerId().equals(ownerId);
    }

    BucketIndex beginAttempt(String ownerId, long nowMillis) {
        return new BucketIndex(subject, lastNumber + 1, nowMillis, new Lease(ownerId, 0), snapshots);
    }

    BucketIndex withLease(@Nullable Lease newLease) {
        return new BucketIndex(subject, lastNumber, lastAttemptMillis, newLease, snapshots);
    }

    BucketIndex addSnapshot(Listing listing, SnapshotRetention retention) {
        return withSnapshots(retention.selectKept(
                Stream.concat(snapshots.stream(), Stream.of(listing)).toList()));
    }

    BucketIndex changeSnapshot(long number, UnaryOperator<Listing> change) {
        return withSnapshots(snapshots.stream()
                .map(listing -> listing.number() == number ? change.apply(listing) : listing)
                .toList());
    }

    private BucketIndex withSnapshots(List<Listing> newSnapshots) {
        return new BucketIndex(subject, lastNumber, lastAttemptMillis, lease, newSnapshots);
    }
}
