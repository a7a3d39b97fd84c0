# A rebuild was over before the log had its end

**Found by** the simulator: seed 44036857 of `OLD_DISKS` on commit eca781ff.

**Symptom.** One of two copies lost power within a tick of the end of its rebuild, and the other was then rolled back. Both rebuilt, and answered nothing until `tutti trust-disk`.

**Cause.** The replica became ready in memory, and was logged at the next tick. Status had already shown that another copy could be lost.

**Fix.** The replica is first stored as whole, and becomes ready once that is durable (`ReadinessTracker.logRebuildEnds`). Logging at once without waiting would only have narrowed the window.

**Cost.** One log sync per batch of rebuilt ranges.

**Test.** `RestartRecoveryTest.keepsRebuildThatEndedJustBeforePowerLossAndRollbackOfOtherCopy`.
