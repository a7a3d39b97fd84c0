# A scan could keep more of a flushed memtable than it had reserved

**Found by** a model's reading, after [the earlier fixes](../limits/small-heap-hostile-load.md). No real node has run out of memory through it.

**How it showed.** In a test, a paused scanner kept the heap of a flushed memtable in two cases.

**Cause.** It kept the sorted partitions of its current range, which may have been written after it reserved. And if a discard deleted a flushed file at once,
that file was closed before scanners could continue in it, so they kept the whole memtable.

**Fix.** A flush takes the sorted partitions from the scanner, which continues in the files anyway. `FileCatalog` keeps an edit's files open until its callback has run.

**Still open.** A scanner keeps its current partition, which can have grown to a memtable's size since the reservation. Scanners of one partition share that memory. Two designs were rejected on reading:

- Continuing in the file within a partition. The file has later writes, so the scan would return the end of a write without its beginning.
- Charging the excess at the flush. The scanner may wait for a peer, and would meanwhile hold memory for which compactions and its own next page wait.

**Test.** `ScanAcrossFlushTest.releasesRangeThatHasGrownSinceTheReservation`. `StorageKnownIssuesTest.reservesPartitionThatGrowsBeforeScanReachesIt` shows the open part.
