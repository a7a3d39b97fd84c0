# Deletes within a large partition freed no space on a full disk

**Found by** a model's reading of the limits, and shown in a unit test. It was not run on real nodes.

**Cause.** No file ends within a partition, so freeing a part of one needs space for all that remains of it. The reserve was sized for ordinary files, and left a compaction about 100 MiB.

**Fix.** The disk counts as full while less is free than the reserve and 4/3 of the largest oversize base file. Only compactions and deletes may use that space.

**Cost.** A node with a partition of 1 GiB refuses writes 1.3 GiB earlier. It could not have compacted that partition without this space.

**If another program filled the disk,** it took that space too, and the spare files were too small to replace it. They now also hold 4/3 of the largest oversize base file. They grow only into space beyond both reserves,
and what they hold for this purpose does not make the disk count as full.

**Cost of that.** A node with a partition of 1 GiB keeps 1.3 GiB more in spare files while it has ample space. On a disk that fills slowly, it deletes them and writes smaller ones several times. That was not measured.

**Rejected,** without trying them.

| Option | Reason |
|---|---|
| End files within a partition, or punch holes into the input | Both change the layout of the data files |
| Release those spare files only when the compaction starts | A program that keeps writing competes for them throughout the compaction |

**Still open.** The other program can take the space of the deleted spare files too. With the larger spare files, `StorageKnownIssuesTest.freesSpaceWithinLargePartitionAfterOtherProgramFillsDisk` still fails:
1.5 MB of live rows must be written into 1 MiB before their only copy can be deleted. No fix exists while a partition lies in one immutable file.

**Tests.** `FullDiskRecoveryTest.freesSpaceOfDeletesWithinLargePartitionOnFullDisk` and `freesSpaceWithinLargePartitionAfterOtherProgramFillsDiskOnce`.
