# A snapshot held rows of keyspaces that `--keyspace` omitted

**Found by** a model-run review of the documented limits.

**Symptom.** Whoever got the snapshot of one keyspace could read recent rows of others in its files.

**Cause.** Recent files span tables, and files were copied whole.

**Fix.** With `--keyspace`, each shard merges the captured files that hold other tables into one new file per keyspace, with only
the selected rows. Other files are linked as before.

**Cost.** With `--keyspace`, the capture takes longer, and needs space for the new files, which no later snapshot shares.

**Test.** `SnapshotCaptureTest.savesNoRowsOfOtherTablesOnRequest`, `SnapshotTest.savesOnlyTheRequestedKeyspaceAlsoWhenContinued`.
