package dev.tutti.server.backup;

import dev.tutti.server.backup.BucketIndex.Listing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which snapshots of a location stay, besides the pinned ones. It counts snapshots and not time, so that neither a wrong
 * clock nor an outage of the backups expires all of them.
 *
 * @param latestCount the number of latest snapshots
 * @param dailyCount the number of latest UTC days with a snapshot whose last snapshot stays
 */
public record SnapshotRetention(int latestCount, int dailyCount) {
    public static final SnapshotRetention KEEP_ALL = new SnapshotRetention(Integer.MAX_VALUE, 0);

    public SnapshotRetention {
        if (latestCount < 1 || dailyCount < 0) {
            throw new IllegalArgumentException("retention must keep at least 1 latest snapshot and 0 daily ones, not "
                    + latestCount + " and " + dailyCount);
        }
    }

    /** Both lists are in ascending order of number. */
    List<Listing> selectKept(List<Listing> snapshots) {
        var kept = new ArrayList<Listing>();
        var days = new HashSet<Long>();
        int count = 0;
        for (Listing listing : snapshots.reversed()) {
            boolean isDaily =
                    days.add(TimeUnit.MILLISECONDS.toDays(listing.startMillis())) && days.size() <= dailyCount;
            if (++count <= latestCount || isDaily || listing.isPinned()) {
                kept.add(listing);
            }
        }
        return List.copyOf(kept.reversed());
    }
}
