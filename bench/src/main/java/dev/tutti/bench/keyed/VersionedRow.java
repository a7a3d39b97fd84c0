package dev.tutti.bench.keyed;

import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;

/**
 * What the clients know of one row whose updates each raise its version by one, on condition of the version before.
 * Versions order the updates, so each answer can be checked for linearizability as it arrives. Thread-safe.
 */
final class VersionedRow {
    private final long key;
    private final Violations violations;
    private long knownVersion;
    /** The random number that the update of knownVersion has written. */
    private long knownWriter;

    private long highestSentVersion;
    private long appliedCount;
    private long unknownCount;

    VersionedRow(long key, Violations violations) {
        this.key = key;
        this.violations = violations;
    }

    /** Returns the highest version that an answer has shown. A row that does not exist has version 0. */
    synchronized long getKnownVersion() {
        return knownVersion;
    }

    /** Returns the version that a new update expects. */
    synchronized long beginUpdate() {
        highestSentVersion = knownVersion + 1;
        return knownVersion;
    }

    synchronized void recordApplied(long expectedVersion, long writer) {
        recordState(expectedVersion + 1, writer, 0);
        if (++appliedCount > knownVersion) {
            report(ViolationKind.LOST_WRITE, appliedCount + " updates were applied, so two of them on one version");
        }
    }

    synchronized void recordUnknownOutcome() {
        unknownCount++;
    }

    /** @param minVersion the least version that is correct, by what was known when the request was sent */
    synchronized void recordState(long version, long writer, long minVersion) {
        if (version < minVersion) {
            report(
                    ViolationKind.STALE_READ,
                    "an answer shows version=" + version + " instead of at least " + minVersion);
        } else if (version > highestSentVersion) {
            report(
                    ViolationKind.INVALID_RESULT,
                    "an answer shows version=" + version + ", which no update has written");
        } else if (version == knownVersion && writer != knownWriter) {
            report(ViolationKind.LOST_WRITE, "two updates have written one version");
        } else if (version > knownVersion) {
            knownVersion = version;
            knownWriter = writer;
        }
    }

    /** Call it after the last read. */
    synchronized void checkUpdateCount() {
        if (knownVersion > appliedCount + unknownCount) {
            report(
                    ViolationKind.REFUSED_WRITE_VISIBLE,
                    "appliedCount=" + appliedCount + " and unknownCount=" + unknownCount);
        }
    }

    synchronized long getAppliedCount() {
        return appliedCount;
    }

    private void report(ViolationKind kind, String description) {
        violations.add(kind, "row " + key + " at knownVersion=" + knownVersion + ": " + description);
    }
}
