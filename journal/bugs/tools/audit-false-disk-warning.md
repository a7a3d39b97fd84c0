# The audit reported purged tombstones as lost rows

**Found by** a model-run test of replication, on real processes.

**Symptom.** After a purge on one node and a longer `gc_grace_seconds`, `repair --full` made status warn of lost rows and bad
disks.

**Cause.** The audit left out only what the present grace period may purge at the lowest watermark of its batch. It pulled the
other tombstones back, and counted them.

**Fix.** A row does not count if all its atoms are dead at or below the highest horizon of the batch, under any grace period that
the table has had.

**Cost.** None.

**Test.** `AuditTest`.
