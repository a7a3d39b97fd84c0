package dev.tutti.server.config;

import dev.tutti.replication.snapshot.BucketLocation;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The schedule of snapshots to a bucket.
 *
 * @param location s3://BUCKET/PREFIX. It bounds what the loss of the cluster loses to about five minutes of writes. Null, and
 *     so off, because only the operator has a bucket; set it in production. See journal/design/bucket-snapshots.md.
 * @param interval between the starts of two snapshots
 * @param keep the number of latest snapshots that stay
 * @param keepDaily the number of latest days whose last snapshot stays
 * @param verifyPeriod in which each shared file is read back once
 */
public record BackupSettings(
        @Nullable String location,
        @Nullable String endpoint,
        Duration interval,
        int keep,
        int keepDaily,
        Duration verifyPeriod) {
    public static final BackupSettings DEFAULTS =
            new BackupSettings(null, null, Duration.ofMinutes(4), 360, 7, Duration.ofDays(7));

    public BackupSettings {
        Checks.requireRange("keep", keep, 1, 10_000);
        Checks.requireRange("keep_daily", keepDaily, 0, 10_000);
        if (interval.compareTo(Duration.ofSeconds(1)) < 0) {
            throw new IllegalArgumentException("interval must be at least 1s");
        }
        if (location != null) {
            var _ = BucketLocation.parse(location, endpoint);
        } else if (endpoint != null) {
            throw new IllegalArgumentException("endpoint needs location");
        }
    }

    public Optional<BucketLocation> findBucket() {
        return Optional.ofNullable(location).map(url -> BucketLocation.parse(url, endpoint));
    }
}
