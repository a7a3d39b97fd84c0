# A snapshot that spanned the drop of a column restored deleted values

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** A continued snapshot restored 200 of 200 deleted and 200 of 200 overwritten values.

**Cause.** The manifest kept the column, while compaction had removed its atoms from the newer files only.

**Fix.** The plan and the capture fail if one of the snapshot's columns was dropped, as they do for a table.

**Cost.** Such a snapshot must start again.

**Test.** `SnapshotCaptureTest.failsIfColumnIsDroppedMeanwhile`.
