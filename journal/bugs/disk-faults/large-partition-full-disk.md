# Deleting a large partition freed nothing on a full disk

**Found by** a model-run test of storage on a real node with a small volume.

**How it showed.** A partition of 250 MiB was deleted from a full disk. No space returned, and writes stayed refused.

**Cause.** A file never ends inside a partition, and a compaction's peak was estimated from its inputs alone. The merge that would have
written almost nothing could never reserve its estimate.

**Fix.** On a full disk, such a compaction starts with three quarters of the available space as its `SpaceBudget`. It is abandoned when
its output, less the inputs that it has deleted, exceeds that. Steps commit as before, so a tombstone never goes before its rows.
`BudgetedAttempts` takes the candidates in turn, and pauses after a failure for eight times its duration.

**Cost.** A full disk writes output that it may discard. The rows that remain of one partition must fit the budget, about 100 MiB with the default reserve.

**Still open.** Larger remainders need steps that end within a partition and free the start of an input. Files are deleted only whole, and the manifest hides spans only by token,
so both formats would have to change beyond what commit b18cc03 can open.

**Failed attempt.** A prototype kept the formats: it cut a large partition into several files, and on a full disk merged one of them at a time with the tombstones. Those files overlap by token, and the
simulated engine did not finish. Once the planner counted them all as base files, each was still a layer, so writes were refused at 128 of them, and the test's disk stayed full.

**Test.** `FullDiskRecoveryTest.compactsLargePartitionOnFullDiskIfItsRemainingRowsFit`.
