# The warm-up behind an open port makes a nearly full disk refuse writes

**Found** by a model-run tester of 95d6301a. A node with 27 MiB above its reserve restarted alone, and refused a tenth of 45 writes a second as `Overloaded`.

**Cause.** The scratch cluster writes 55 MiB or more to the data directory, now while clients are served.

**Fix.** That warm-up needs 2 GiB of free space, which exceeds the usual reserve by more than the scratch files. A node whose reserve is larger, because of a huge partition or a setting, can still meet it.

**Cost.** A node with less free space serves its first load with cold code.

**Test.** `writesNoScratchFilesBehindAnOpenPortOnANearlyFullDisk`.

## The warm-up before the port opens

A later model-run test found the same with the other warm-up, during which the node already is a replica: 33 MiB above its reserve and beside a dead peer, it failed 1,189 of 6,031 QUORUM writes.
Every warm-up now needs the 2 GiB, at the same cost. A start also deletes the scratch files of a killed warm-up, which only the next warm-up did.
The tests are `runsNoWarmUpOnANearlyFullDisk` and `deletesScratchFilesOfAKilledWarmUp`.
