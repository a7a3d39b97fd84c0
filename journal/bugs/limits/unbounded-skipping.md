# `verify` and scans over truncated rows had no bound on their steps

**Found by** a model's reading of the fix for [catch-ups over deleted rows](../replication/catch-up-over-deleted-rows.md). Shown by unit tests only.

**How it showed.** One move of a scanner read all blocks that a `TRUNCATE` had hidden in a file with later rows. One page of `tutti verify` covered 8,000 partitions of any
size, and its slices did not count deleted rows. Either could outlast its timeout at every attempt.

**Cause.** Discarded rows were read and then filtered out. A page was bounded by the digests that it returned.

**Fix.** A scan passes discarded blocks and segments by their index entries. `verify` counts skipped rows in its slices, and ends a page with the partition that reaches 64 MiB.

Scans also pass the deleted elements of a collection by the index, as reads do, if their file has no later timestamp in that table.

**Cost.** One round trip per 64 MiB that `verify` scans.

**Within a row.** In other files, one move skipped all deleted elements of a collection. `FragmentMerger` now pauses after each fragment's worth of them, and keeps its unfinished
fragment, so replicas still compare the same fragments. A page that ends there ends before that fragment.

**Within a partition.** `verify` gave up on a page after ten minutes. A replica now answers within 10 s that its scan is pending, and the caller asks again. Nodes of b18cc03 keep the limit.

**Tests.** `BlockAccessTest.scansNoBlockOfDiscardedRows`, `LargeRowTest.scansFewBlocksOfDeletedElements` and `DigestScanTest`;
`TransferTest.pausesWithinDeletedElementsWithoutChangingFragments` and `DigestPollingTest`.
