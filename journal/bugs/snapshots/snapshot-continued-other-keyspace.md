# A continued snapshot ignored `--keyspace`

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** The command exited with 0 and saved the keyspace of the interrupted command instead.

**Cause.** Only the cluster's id was compared.

**Fix.** The manifest records the argument, and a command with another is refused.

**Cost.** None.

**Test.** `SnapshotTest.savesOnlyTheRequestedKeyspaceAlsoWhenContinued`.
