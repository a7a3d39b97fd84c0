# Before the upgrade, a handover withheld every partition of over 32 MiB

**Found by** a model-run test on real processes at protocol version 5. A rolled-back disk discarded partitions of 40 and 48 MB, and a replaced node kept 400 rows in its directory and named a wrong reason.

**Cause.** Every write of that version may have mixed timestamps, and [no cut was below such a write](sliced-handover-shows-partial-write.md).

**Fix.** If the safe cut leaves over 32 MiB, a rolled-back disk cuts between any two writes. Losing all the rows is worse than showing a batch in part for a while. The report of a former member names the upgrade.

**Cost.** In that case, a batch with several timestamps can show in part until the last slice has arrived, and for good if that slice is older than the grace period. The partition takes two more scans.

**Test.** `RestoredWritesTest.keepsPartitionThatExceedsLargestWriteBeforeTheUpgrade`.

## What remains

A removed or replaced node still withholds such a partition, as e44a114f did, and keeps it in its directory. It may never return after a slice, which would leave a part of a batch for good.
Staging the slices on each replica would end that, but the replicas of version 5 cannot do so. `HandoverTest.handsOverPartitionThatExceedsLargestWriteBeforeTheUpgrade` is expected to fail.
