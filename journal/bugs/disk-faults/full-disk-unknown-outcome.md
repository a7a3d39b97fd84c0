# Full disks gave WriteFailure instead of Overloaded every second

**Found by** a model-run trial of the runbook.

**Symptom.** While too many replicas were full, the first writes of each second had an unknown outcome, and no cause that drivers show.

**Cause.** A coordinator forgot a full disk after a second, and sent clients' writes to learn whether it had space again.

**Fix.** `FullDiskMonitor` (now part of `PeerHealth`) asks the replica instead, five times a second while it is full, from protocol version 4.

**What remains.** The writes by which a shard first learns of a full disk still get `WriteFailure`. That is their true outcome: a disk can fill while
a write is on its way, and the other replicas then store it.

**Test.** `FullDiskTest`.
