# A failed read repair blamed a restart

**Found by** a model's review of the fixes for full disks.

**How it showed.** A read whose repair a full replica refused said that the replica "has not caught up", and advised `trust-disk`.

**Cause.** The pull's error was dropped.

**Fix.** The read now says "could not be repaired", with that error.

**Test.** `FullDiskTest.namesFullDiskThatFailsReadRepair`.
