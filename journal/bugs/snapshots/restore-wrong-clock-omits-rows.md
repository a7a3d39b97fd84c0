# A node whose clock was ahead restored no rows with a TTL

**Found by** a model-run test of clock faults, on real processes.

**Symptom.** With one of three clocks two hours ahead, a restore exited with 0 and 5,852 of 10,000 rows.

**Cause.** The importing node left out what had expired by its own clock. A task that wrote nothing met no check of that clock.

**Fix.** Expired cells are [restored too](restore-drops-tombstones.md), so the clock decides only the reported row count.

**Cost.** None of its own.

**Test.** `RestoreTest.tombstonesAndExpiredCellsStillDeleteOlderWrites`.
