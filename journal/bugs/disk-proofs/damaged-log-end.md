# A log that was damaged up to its end passed for an interrupted write

**Found by** a model-run test of the overrides, on real processes.

**Symptom.** Two replicas acknowledged a write. After a power loss, the log of one was damaged from that write to its end, and the other stayed down.
`tutti trust-disk --not-restored` confirmed the disk, and a QUORUM read missed the write.

**Cause.** Only a later intact frame showed that an invalid one had been acknowledged. Damage that takes all later frames left no evidence, however much it destroyed.

**Fix.** `log/synced-position` holds a position that the log has durably reached. A log that ends before it is reported as damaged, so the node rebuilds and
`--not-restored` does not apply. The file is written on a background thread after a frame with records, then at most every 100 ms, and at each start and shutdown.
Its loss is no damage, so directories of earlier releases open as before, and an earlier release ignores it.

| Option | Result |
|---|---|
| Write the position before each acknowledgement | Exact, but a second sync in sequence doubles the log's latency. Not built |
| Write the frame's end beside the frame, concurrently | Twice the syncs, and a power loss between the two writes looks like damage. Not built |
| Write it every second | The first proposal. At up to 2,500 syncs/s of the log, ten more cost as little as one |
| Write it every 100 ms | Chosen |
| Write it when the next empty frame ends an idle log | A busy log is never idle |

**Cost.** Up to ten writes of 4 KiB per second and node, and one file descriptor. The log's thread stores one field per frame, and no request waits. This was not benchmarked.

## What remains

Damage that begins in the last 100 ms of writes before a power loss. That period is longer if the background threads or the disk are behind, or if the disk has been full since
before the file was created. A restart without a reboot has the marker, which is exact.

Take one history in which the power fails while a frame is being written, and one in which it fails just after the acknowledgement, and damage then gives the frame's sectors
the content that they have in the first. The disks are equal, unless something else was made durable between the frame's sync and its acknowledgement. So only
a second sync in sequence is exact, or refusing `--not-restored` after every power loss, which is the command's purpose.

One narrowing is left to try. Most damage does not restore a sector's former content. If unused sectors held a salted pattern, any other content at the log's end would be a torn write or
damage, and `--not-restored` could refuse both. Each recycled segment would have to be rewritten, which doubles the log's bytes, and a harmless torn write would need `--accept-data-loss`.

**Tests.** `DiskProofTest.confirmsNoDiskAsNotRestoredWhoseLogHasLostItsEnd`, and in the storage engine's `DamageTest`, `reportsLogThatIsZeroedFromAnAcknowledgedWriteToItsEnd` and
`reportsNoDamageIfOnlySyncedPositionIsLost`. `reportsLogThatIsZeroedFromTheWriteJustBeforeAPowerLoss` is expected to fail.
