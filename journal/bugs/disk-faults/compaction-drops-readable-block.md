# Compaction dropped blocks that were readable again

**Found by** a model's reading of the fix for [read errors](read-error-hides-intact-rows.md), and reproduced in the simulator.

**How it showed.** A transient read error hid a block of an only copy. A compaction before `trust-disk` replaced the file without the block. One that ran
during `trust-disk` removed rows that the command had just restored.

**Cause.** Compaction treated hidden blocks as empty, by the view with which its step began.

**Fix.** A file with such a block is not compacted while damage is unacknowledged, blocks are being read again, or a range of the shard is not whole. A
step is abandoned if that holds at its commit, or if a block that it skipped has been restored.

A related lead had no known trigger: a file was deleted when a floating-point estimate of its visible bytes was not above 0. That decision now uses only
tokens and ranges (`TokenShare.overlaps`). `RangeBoundaryTest` fails if a rounded estimate decides it; no input is known for which the former code failed.

**Cost.** Until the rebuild or `trust-disk`, that file's span is not merged into the base run, and `tutti compact` fails.

**Test.** `StorageFaultTest.keepsUnreadableBlockOfOnlyCopyUntilTrustDisk` and `DamageTest.keepsBlockThatIsRecoveredDuringCompaction`.
