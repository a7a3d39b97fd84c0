# A jump between two clock readings sealed the future

**Found by** a model-run repeat of [the fast clock's case](fast-clock-drags-cluster-clock.md) on real nodes. No release had the faulty bound.

**Symptom.** One node's wall and monotonic clocks raced through 12 days in a second. Its seal ended 23 hours ahead, so it stored no more writes, and after
a restart of all nodes no range was confirmed.

**Cause.** The bound on stamps and seals checked the trust in the wall clock, and then subtracted the drift since a confirming sample, with new readings
for each. If the clock moved or a sample arrived in between, no sample confirmed it any more, and the drift counted as 0.
Two similar mistakes were found by reading: a jump of the monotonic clock counted toward the hour that confirms a later wall time, and a drift bound from after a jump
could be subtracted from a reading before it.

**Fix.** `ClockMonitor.getMinWallMicros` derives both from one reading and one set of samples. Without a confirming sample, the drift counts from the oldest.
The hour starts again whenever the clock is uncertain.

**Cost.** A pause of a few seconds restarts that node's hour. It still follows a peer that completes its own.

**Tests.** `ClusterClockTest`: `followsNoJumpBetweenTwoReadings`, `countsNoJumpOfBothClocksTowardConfirmationPeriod`.
