# A disk that hung during an upload stopped all backups

**Found by** a model-run test on real processes.

**Symptom.** One of three file systems was frozen during a scheduled snapshot. No snapshot completed in the next 1,000 s.

**Cause.** The node's upload step blocked, and the node kept answering that the step was running. The run waited for three timeouts of 9.5 minutes, and held the bucket's lease meanwhile.

**Fix.** Every step of a snapshot fails once a sync of its node has waited for 12 s, or for four times `requests.timeout` if that is longer. The run then uses other replicas, as it does for a dead node.
In the same test, the snapshot completed 20 s after the fault. See [the design](../../design/hung-disks.md).

**Cost.** Each later snapshot still tries the node twice. A snapshot of ranges that have no other replica now fails after such a stall, where it used to wait.

**Test.** `SustainedFaultTest.failsSnapshotStepsOfNodeWhoseDiskHangs`.
