# A restore continued the interrupted restore of another keyspace

**Found by** a model-run test of upgrades and backups, on real processes; the two variants by a model-run review of the fix.

**Symptom.** After an interrupted `--rename staging=recovered`, `--rename production=recovered` exited with 0. The table had 60,000 rows
of staging and lacked 30,090 of production.

**Cause.** The marker named only the snapshot. For the same reason, a restore continued one of b18cc03, whose written ranges lack
their tombstones. And a marker with "all rows written" made any other existing table count as restored, also one of a keyspace that the interrupted command had not selected.

**Fix.** The marker names the source table, and "all rows written" a hash of the command's tables. A marker of b18cc03 still protects its table,
but is not continued.

**Cost.** A restore that b18cc03 began must be completed by that release, or repeated after its tables are dropped.

**Test.** `RestoreTest.continuesNoRestoreOfAnotherSourceTable`, `continuesNoRestoreOfB18cc03` and `continuesInterruptedCompletionOnlyForTheSameTables`.
