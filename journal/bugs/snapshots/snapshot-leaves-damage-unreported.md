# A corrupt block that a snapshot found started no rebuild

**Found by** a model-run test of disk faults, on three real nodes.

**How it showed.** One bit of a keyspace with three copies was flipped. Beside an empty keyspace with one copy, every snapshot failed, and the node rebuilt nothing.

**Cause.** The copy reads hard links, and did not tell the engine of a corrupt block. It failed again at the same block, so the command excluded the node, and no other had its only copies.

**Fix.** The shard then scans that file's tables and ranges through the engine, which reports the block. The command's next capture waits for the rebuild.

**Cost.** One paced scan per shard at a time. If the scan and the rebuild outlast the command's second attempt, the command must be repeated.

**Open.** A trailer that is corrupted while the node runs is still reported only at its next start. No fix was tried; the shard could call the [repair of footers](../disk-faults/lowered-factor-keeps-corrupt-trailer.md). `repairsCorruptFooterThatTheCopyFinds`, an expected failure, shows it.

**Test.** `SnapshotCaptureTest.rebuildsRangesOfCorruptBlockThatTheCopyFinds`.
