# A snapshot through a former owner lacked the writes since the cutover

**Found by** a model-run test of replication, on real processes.

**Symptom.** With one copy, a node that was cut off during a move saved ranges that it no longer had: 40 of 305 rows were old.

**Cause.** Both the plan and the capture trusted that node's epoch, at which it was a majority by itself.

**Fix.** The plan is made at a [confirmed epoch](snapshot-stale-schema.md), and each node fetches it before its capture. At
that epoch or a later one, a majority of the current replicas has every earlier QUORUM write, so the target replicas need not be
pulled.

**Cost.** None beyond the confirmation.

**Test.** `SnapshotCaptureTest.onlyReplicaCapturesNothingBeforeItHasTheEpochOfThePlan`.
