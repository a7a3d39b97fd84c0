# A response that takes longer than the grace period fails in every pass

**Found by** a [model-run test of large responses](../../reviews/responses-test.md).

**Symptom.** An unpaged read or an aggregate of one partition needs several reads, and takes longer than `gc_grace_seconds`. It fails after five passes, even if nothing is written. No answer is wrong.

**Cause.** `ReplicaBinding` fails a read once the replicas may have purged a tombstone that arrived after the first read. Without that tombstone, a row that was written and deleted between two reads leaves no trace.

**Open.** Neither option was built. Removing the check is none: `countsWholeWriteWhoseDeletionIsPurgedBetweenTwoReads` guards the history that it excludes.

| Option | Obstacle |
|---|---|
| A bound read pins its range's watermark, as a pull does | Replicas need a lease for each response, and a slow response delays purging for all tables of the range |
| Replicas report the highest stamp that they have purged in the table | Compactions must publish it before their output is read. A table with steady deletes would still fail |

**Test.** `LargeResponseTest.countsUnchangedPartitionForLongerThanTheGracePeriod`, an expected failure.
