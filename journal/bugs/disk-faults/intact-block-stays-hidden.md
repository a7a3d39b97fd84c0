# `trust-disk` left intact blocks hidden

**Found by** a model-run test of the fix for [compaction](compaction-drops-readable-block.md), with injected read errors on a real node. No release had it.

**How it showed.** After a transient outage of all sorted files, `trust-disk` restored 8 of 10 blocks of an only copy. The next compaction dropped the other two, with 22 rows.

**Cause.** A block counted as intact only if its whole segment did, and not while the segment's index was listed as damaged, although the same pass restored that index.

**Fix.** Each block is judged by its own checksum.

**Cost.** A restored index may reveal a corrupt data block, which is then reported and needs another `trust-disk`.

**Test.** `DamageTest.recoversBlocksTogetherWithTheirSegmentIndex` and `recoversIntactBlocksBesideUnreportedCorruptOne`.
