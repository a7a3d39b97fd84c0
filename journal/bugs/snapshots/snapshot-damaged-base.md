# Later snapshots shared a damaged file of their base

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** Two snapshots of an intact cluster exited with 0, and could not be restored.

**Cause.** Any file with the right name counted as copied, and a continued snapshot trusted its finished parts.

**Fix.** The node reads every file of its part back from the snapshot and verifies each block, whether it was linked, copied by
another replica or copied by itself. It replaces a damaged one by a rename, which leaves the base as it is. A repeated command
verifies the finished parts too, and captures a bad one again.

**Cost.** Every snapshot reads all of its files from the mount, so one that copies little is no longer much faster than a full
one.

**Test.** `PartCopyTest`: `replacesFileWithFlippedBitThatTheSnapshotHas`, `replacesEmptyFileThatTheSnapshotHas`,
`refusesSavedPartWhoseFileWasDeleted`.
