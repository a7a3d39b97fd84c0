package dev.tutti.replication.request.repeat;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's memory of the latest attempts, by fingerprint: a ring, whose entries are chained into hash buckets from the
 * newest to the oldest. A new entry overwrites the oldest one. Not thread-safe.
 */
final class AttemptRegistry {
    /** Identifies an attempt in the cluster. */
    record AttemptId(Endpoint coordinator, long sequence) {}

    private final int indexMask;
    private final long[] fingerprints;
    private final long[] attemptSequences;
    private final @Nullable Endpoint[] coordinators;

    /** The position of the next older entry of the same bucket. */
    private final long[] previousPositions;

    private final long[] newestPositionsByBucket;

    /** Counts the entries. It starts above the capacity, so that position 0 is overwritten, and ends each chain. */
    private long nextPosition;

    /** @param capacity a power of two */
    AttemptRegistry(int capacity) {
        indexMask = capacity - 1;
        fingerprints = new long[capacity];
        attemptSequences = new long[capacity];
        coordinators = new Endpoint[capacity];
        previousPositions = new long[capacity];
        newestPositionsByBucket = new long[capacity];
        nextPosition = capacity + 1L;
    }

    /** Adds an attempt unless it is known, and returns the latest other ones with fingerprint, at most maxCount. */
    List<AttemptId> register(long fingerprint, AttemptId attempt, int maxCount) {
        var others = new ArrayList<AttemptId>(0);
        int bucket = (int) fingerprint & indexMask;
        boolean isKnown = false;
        for (long position = newestPositionsByBucket[bucket];
                nextPosition - position <= fingerprints.length && others.size() < maxCount;
                position = previousPositions[(int) position & indexMask]) {
            int index = (int) position & indexMask;
            if (fingerprints[index] == fingerprint) {
                var other = new AttemptId(requireNonNull(coordinators[index]), attemptSequences[index]);
                if (other.equals(attempt)) {
                    isKnown = true;
                } else {
                    others.add(other);
                }
            }
        }
        // An attempt that finds maxCount others is never executed, and would only lengthen the chain.
        if (!isKnown && others.size() < maxCount) {
            int index = (int) nextPosition & indexMask;
            fingerprints[index] = fingerprint;
            attemptSequences[index] = attempt.sequence();
            coordinators[index] = attempt.coordinator();
            previousPositions[index] = newestPositionsByBucket[bucket];
            newestPositionsByBucket[bucket] = nextPosition++;
        }
        return others;
    }
}
