# A restore exited with 0 without completing its tables

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** The last request went to a node that was cut off, and all 12 tables kept their marker and a grace period of a year.

**Cause.** That node skipped the tables that its own metadata lacked.

**Fix.** The first and the last request [confirm the latest epoch](snapshot-stale-schema.md), and an unknown table is an
error. Each change of a marker has the precondition that the table has its id and marker still.

**Cost.** Four more Paxos phases per restore.

**Test.** `RestoreTest.nodeThatHasNotHeardOfTheTablesReportsNoCompletion`.
