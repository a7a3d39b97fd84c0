# A node refused the rack that was set while it was down

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** After `set-rack` of a stopped node, it refused to start with the new rack, which the command had asked for.

**Cause.** It compared the rack with the epoch on its own disk.

**Fix.** On a mismatch `RackCheck` fetches the latest epoch from the seeds and acceptors, and compares again.

**Cost.** A start with a wrong rack is refused up to 4 s later.

**Test.** `MembershipTest.startsWithRackThatWasSetWhileNodeWasDown`.
