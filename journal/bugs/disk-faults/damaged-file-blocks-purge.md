# A damaged file kept a full disk from dropping expired rows

**Found by** a model-run test on three real nodes, one with a small volume.

**How it showed.** A full replica had one corrupt block in a small flushed file. Its expired rows stayed, and so it had no space for its rebuild.

**Cause.** Such a file is [not compacted before the rebuild](compaction-drops-readable-block.md), and a purge needed all files of its span. A flushed file overlaps every span.

**Fix.** While space is scarce, a purge leaves such a file out. Tombstones that may cover its rows are kept, as for any file outside a compaction.

**Cost.** Until the rebuild or until space returns, a span whose tombstones must stay may be rewritten repeatedly.

**Test.** `FullDiskRecoveryTest.dropsExpiredValuesOnFullDiskBesideDamagedFile`.
