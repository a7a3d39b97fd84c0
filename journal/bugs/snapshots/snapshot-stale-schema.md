# A snapshot left out tables and columns that its contact had not heard of

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** Through a node that had been paused or cut off, a snapshot exited with 0 and lacked 2,000 QUORUM writes.

**Cause.** The schema, the roles and the plan came from that node's own metadata.

**Fix.** `LatestMetadata` has a majority of the acceptors confirm the epoch first, by a proposal that its precondition rejects.
`confirmLatestEpoch` did not fit, since it needs both other acceptors of three, and so fails with a rack down. An incomplete
snapshot of an earlier release is not continued.

**Cost.** A snapshot needs a majority of the acceptors, as a schema change does. During a rolling upgrade, only upgraded nodes
save ranges.

**Test.** `SnapshotCaptureTest.describesNoSchemaThatTheAcceptorsHaveNotConfirmed`.
