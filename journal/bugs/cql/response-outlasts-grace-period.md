# A response that took longer than the grace period failed in every pass

**Found by** a [model-run test of large responses](../../reviews/responses-test.md).

**Symptom.** An unpaged read or an aggregate of one partition needed several reads, and took longer than `gc_grace_seconds`. It failed after five passes, even if nothing was written. No answer was wrong.

**Cause.** `ReplicaBinding` failed a read once the replicas *may* have purged a tombstone that arrived after the first read. Without that tombstone, a row that was written and deleted between two reads leaves no trace.

| Option | Verdict |
|---|---|
| Remove the check | Wrong; see `countsWholeWriteWhoseDeletionIsPurgedBetweenTwoReads` |
| Accept equal passes that saw no atom newer than the first read | Wrong. Batches can move one row to the segment that was just read, and move it on a grace period before that segment's next read. No pass sees the row or its tombstones |
| A bound read pins its range's watermark, as a pull does | Replicas need a lease for each response, and a slow response delays purging for all tables of the range |
| Replicas report the highest time that they have purged in the table, or in a hash bucket | A table with steady deletes would still fail |
| Replicas report it for the partition | Built |

**Fix.** A compaction reports each purged atom and each erased value of an expired cell to its shard's `RemovalTracker`, before its output can be read. The tracker has an entry for the last 256 partitions that bound reads asked for.
A new entry starts at the shard's maximum, so it needs no lease: an eviction only raises the bound, and a restart changes the incarnation. From protocol version 6, the answer to a bound read ends with the bound.

A read now fails only if the grace period has passed *and* a replica has purged an atom above the first read's watermark, or removed a value that expired after the statement's time, and that the statement thus sees live.
The first version kept one time for both, and compared it with the lower limit. A purge in another partition just before the first bound read then failed every pass.
A replica that reports no bound counts as having purged everything, which is the former rule.

**Cost.** 16 bytes in the answer to a bound read, and at most 256 map entries for each shard. A compaction takes an uncontended lock whenever it removes an atom that is later than the partition's earlier ones. Other reads and writes do no more work. No time was measured.

**What remains.** A pass still starts over if a compaction does purge a delete that reached its partition during that pass. Once a value that expired after the statement began has been removed, each pass must fit into a grace period as before. That value may belong to any partition of the shard, if it was removed before the first bound read.

**Tests.** In the simulator's `LargeResponseTest`: `countsUnchangedPartitionForLongerThanTheGracePeriod`, `countsUnchangedPartitionWhileDeletesOfOtherPartitionsArePurged` and `startsOverAfterCompactionRemovesValueThatExpiredDuringTheResponse`. Also `RemovalTrackerTest`.
The last scenario asserts only the new pass. An earlier version looked for a torn count, and passed without the rule, because one compaction removed both rows of the write at once.
