# An image from before a node's admission started as a ready, empty replica

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A directory was copied while its node waited for the seeds, and restored later. Beside a peer that lacked the rows too, thousands of QUORUM reads found no row.

**Cause.** The copy had the disk's id, so the seeds admitted it again. Its start counted as a join, after which every keyspace is taken to be newer than the disk.

**Fix.** Only a disk whose id the running process created is taken to have lost nothing.

**Cost.** A node that is restarted during its admission needs its peers' confirmation, like any restarted node.

**Test.** `OldDiskAfterRingChangeTest.servesNoRangeFromImageThatPredatesItsAdmission`.
