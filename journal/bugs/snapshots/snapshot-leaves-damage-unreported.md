# A corrupt block that a snapshot found started no rebuild

**Found by** a model-run test of disk faults, on three real nodes.

**How it showed.** One bit of a keyspace with three copies was flipped. Beside an empty keyspace with one copy, every snapshot failed, and the node rebuilt nothing.

**Cause.** The copy reads hard links, and did not tell the engine of a corrupt block. It failed again at the same block, so the command excluded the node, and no other had its only copies.

**Fix.** The shard then scans that file's tables and ranges through the engine, which reports the block. The command's next capture waits for the rebuild.

**Cost.** One paced scan per shard at a time. If the scan and the rebuild outlast the command's second attempt, the command must be repeated.

**A corrupt footer** keeps the copy from opening the file at all, so there were no tables and ranges to scan, and only the next start reported it. The shard now calls the [repair of footers](../disk-faults/lowered-factor-keeps-corrupt-trailer.md), which compacts the shard from the footer that it has in memory. If that outlasts the second attempt, the command must be repeated too.

**Test.** `SnapshotCaptureTest.rebuildsRangesOfCorruptBlockThatTheCopyFinds` and `repairsCorruptFooterThatTheCopyFinds`.
