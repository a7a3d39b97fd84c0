# A rebuild discarded the only intact copy of a range

**Found by** a model-run test of disk faults, on three real nodes.

**How it showed.** A keyspace had two copies. One node had unread corrupt blocks of it, and another a corrupt trailer in a file of a second keyspace. After both restarted,
8 and 28 of 1,000 rows were gone, although each had had an intact copy.

**Cause.** A corrupt trailer rebuilds all ranges of its shard. The rebuild discarded its own atoms as soon as a peer reported a whole copy, and only then read that copy.

**Fix.** If only one other copy can exist, its replica first reads every block of the ranges (`SourceVerifier`). Damage makes it rebuild too, so neither discards.
`tutti trust-disk --all` and `tutti repair --all --full` then merge the two copies.

**Cost.** Such a rebuild reads its source twice, and flushes once per 512 ranges. A replaced disk has nothing to keep, and skips this.

**Limits.** The range fails requests until the operator acts. A node of b18cc03 cannot verify. Damage that arises between the two readings is not covered;
committing the discard with the snapshot would cover it, but needs space for both copies, and was [built later](rebuild-discards-for-incomplete-source.md).

**Test.** `RebuildTest.keepsIntactRowsUntilTheOnlySourceHasReadItsCopy`.
