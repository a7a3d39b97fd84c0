# One replica's damaged file stood in for another's intact copy

**Found by** a model-run test of replication, on real processes.

**Symptom.** The snapshot of a repaired cluster exited with 0, and each restore failed with 7,876 of 8,000 rows.

**Cause.** Copies of a file have one name in a snapshot, but each replica has its own list of damaged blocks.

**Fix.** A file with damaged blocks gets a name of its part. Each part also [verifies](snapshot-damaged-base.md) the files
that it finds.

**Cost.** Such a file is copied by every snapshot until compaction replaces it.

**Test.** `CapturedViewTest`.
