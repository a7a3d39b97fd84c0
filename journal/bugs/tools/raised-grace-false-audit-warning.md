# The audit reported live rows as lost after a grace period was raised

**Found by** a model-run test of replication.

**How it showed.** Without any fault, `tutti status` told the operator to check the disks.

**Cause.** One replica had purged the tombstones of collections under the shorter period. The [first fix](audit-false-disk-warning.md) exempted only rows whose atoms were all dead.

**Fix.** A partition does not count if either end has an atom that the other may have purged.

**Cost.** A real loss in such a partition is repaired without the warning.

**Test.** `AuditTest.reportsNoLossOfLiveRowWhoseTombstoneShorterGracePeriodPurged`.
