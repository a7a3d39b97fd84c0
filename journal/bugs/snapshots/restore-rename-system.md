# A restore into `system` left rows that could not be read or dropped

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** `--rename music=system` exited with 0.

**Cause.** Only CQL refused the names of system keyspaces.

**Fix.** The restore refuses them before its first change. The metadata editor cannot, because it must replay whatever b18cc03 has
decided.

**Cost.** None.

**Test.** `RestoreTest.refusesSystemKeyspace`.
