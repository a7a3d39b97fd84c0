# One hung disk stopped the increments of some counters

**Found by** a model-run test on real processes.

**Symptom.** While one of four nodes could not write its log, every increment of 8 to 11 of 60 counters ended with `WriteTimeout`. Ordinary writes succeeded.

**Cause.** A partition's counter round ends only when the writer's own log has synced, and later updates queue behind it. Coordinators kept choosing that writer, since it answered every probe.

**Fix.** While `DiskHealth` finds the disk hung, `ForwardingServer` refuses forwarded writes before they have any effect, and the coordinator tries the next replica. The stalled round goes on.
See [the design](../../design/hung-disks.md).

**Cost.** One clock reading and one read per sync thread for each forwarded write. During the fault, one more round trip for the affected partitions.

**Test.** `SustainedFaultTest.servesAllCoordinatorsWhileDiskHangsAndSnapshotsRun`.
