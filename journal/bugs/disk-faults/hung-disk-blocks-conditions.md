# A hung disk and a new epoch stopped conditional statements

**Found by** a model-run test on real processes.

**Symptom.** One of three file systems was frozen, and an unrelated table was created. From then on, 6 to 9 of 24 partitions served no conditional write and no `SERIAL` read.

**Cause.** A forwarded statement names its coordinator's epoch. The chosen replica waited to store that epoch until the statement's deadline had passed, and was chosen again each time.

**Fix.** A node whose disk hangs refuses at once every forwarded write, and every forwarded read that needs a later epoch. See [the design](../../design/hung-disks.md).

**Cost.** During the fault, one more round trip for the affected partitions.

**Test.** `SustainedFaultTest.servesAllCoordinatorsWhileDiskHangsAndSchemaChanges`.
