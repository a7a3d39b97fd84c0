# Deletes within a large partition freed no space on a full disk

**Found by** a model's reading of the limits, and shown in a unit test. It was not run on real nodes.

**Cause.** No file ends within a partition, so freeing a part of one needs space for all that remains of it. The reserve was sized for ordinary files, and left a compaction about 100 MiB.

**Fix.** The disk counts as full while less is free than the reserve and 4/3 of the largest oversize base file. Only compactions and deletes may use that space.

**Cost.** A node with a partition of 1 GiB refuses writes 1.3 GiB earlier. It could not have compacted that partition without this space.

**Rejected,** without trying them.

| Option | Reason |
|---|---|
| End files within a partition, or punch holes into the input | Both change the layout of the data files |
| Keep spare files of that size too | They only help if another program fills the disk, and would write gigabytes of zeros |

**Still open.** Another program can take that space at once. `StorageKnownIssuesTest.freesSpaceWithinLargePartitionAfterOtherProgramFillsDisk` is an expected failure.

**Test.** `FullDiskRecoveryTest.freesSpaceOfDeletesWithinLargePartitionOnFullDisk`.
