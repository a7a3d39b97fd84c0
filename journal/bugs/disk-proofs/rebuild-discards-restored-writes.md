# A rebuild discarded the writes that a restored node had acknowledged

**Found by** model-run fault tests on real processes, which lost 121 and 217 writes at ONE.

**Symptom.** A node was [restored with its marker](old-disk-with-marker.md), and served while its peers were down. When they returned, its writes were gone.

**Cause.** Its cluster clock had resumed from the image, so the writes' HLC times were below the peers' watermark. The rebuild discards everything up to there.

**Fix.** When a rollback is detected, a replica that may have served logs its own watermark. Before its discard, it [hands over](../../design/undetectable-faults.md#writes-that-a-restored-node-has-acknowledged) the atoms above that.

**Cost.** Such a rebuild starts after those atoms have been written again, [however long that takes](restored-handover-times-out.md).

**Later fixes.** Increments were left out, and all writes were lost after a reboot or a new shard count before the handover. Every rollback now hands over, counters included, and a new shard
gets the watermarks of its ranges. So an image that never served also sends its unrepaired writes again before it rebuilds.

**Tests.** `RestoredWritesTest`.
