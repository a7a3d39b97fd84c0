# A scan could keep more of a flushed memtable than it had reserved

**Found by** a model's reading, after [the earlier fixes](../limits/small-heap-hostile-load.md). No real node has run out of memory through it.

**How it showed.** In a test, a paused scanner kept the heap of a flushed memtable in two cases.

**Cause.** It kept the sorted partitions of its current range, which may have been written after it reserved. And if a discard deleted a flushed file at once,
that file was closed before scanners could continue in it, so they kept the whole memtable.

**Fix.** A flush takes the sorted partitions from the scanner, which continues in the files anyway. `FileCatalog` keeps an edit's files open until its callback has run.

## A partition that grew after the reservation

A scanner keeps its current partition, which could have grown to a memtable's size since the reservation. In a test it kept 12 MiB without having reserved any.

**Fix.** A scanner needs only the writes from before it was opened. Each root of a `RowTree` now records its size. Before a write could take a partition beyond what an open scanner has reserved,
or beyond the 4 MiB that need no reservation, the memtable pins the partition's current version for that scanner (`PinnedVersions`). The scanner returns that version, and so still sees the partition as of one moment.
Pinned versions share their rows with the memtable until those are overwritten. What exceeds the scanner's limit counts toward the memtable's size until the scanner is closed.

| Rejected on reading | Reason |
|---|---|
| Continue in the file within a partition | The file has later writes, so the scan would return the end of a write without its beginning |
| Charge the excess at the flush | The scanner may wait for a peer, and would meanwhile hold memory for which compactions and its own next page wait |
| Fail the scan | A partition that keeps growing would never be repaired |
| Flush when a range outgrows a reservation | A shard whose flushes lag cannot start another |
| Pin by the size of the range, which was known already | Under ingest, every range of a large memtable outgrows the reservation |

**Cost.** One comparison per write and open scanner. A write to a partition of several leaves allocates one more root of 48 bytes. Neither was measured.

**Tests.** `ScanAcrossFlushTest.releasesRangeThatHasGrownSinceTheReservation`, `retainsNoMoreThanReservedOfPartitionThatGrowsBeforeScanReachesIt` and `returnsEarlierWritesBesideOmittedLargeOnes`;
`MemtableTest.countsVersionsThatScanPinsBeyondItsLimitUntilItEnds`.

## What remains

A scanner that continues in the flushed files meets the later writes there. It holds one block of them at a time, but a block can be one value that is larger than any for which it has reserved.
It cannot skip such a value, which may have replaced one that it must return. `StorageKnownIssuesTest.reservesValueThatIsWrittenAndFlushedBeforeScanReachesIt` is an expected failure.
