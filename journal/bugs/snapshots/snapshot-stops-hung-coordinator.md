# A snapshot stopped all requests through a node with a hung disk

**Found by** a model-run test on real processes.

**Symptom.** During each snapshot, every read and write through the node timed out. If that node ran the schedule, the outage continued after the snapshot.

**Cause.** Replicas refuse a coordinator that lacks the epoch of the snapshot's batch retention, and a node used an epoch only once it had stored it.
`releaseBatches` also did nothing on a node that lacked the retention.

**Fix.** A coordinator takes its fences and its retentions from the latest decided epoch, if that plans and routes as the stored one does. The release is always proposed.
See [the design](../../design/hung-disks.md).

**Cost.** Each epoch is compared with its predecessor on the control loop. After one that changes no route, each shard builds its routes twice.

**Tests.** `SustainedFaultTest.servesAllCoordinatorsWhileDiskHangsAndSnapshotsRun` and `retainsBatchOfCoordinatorWhoseDiskHangs`.
