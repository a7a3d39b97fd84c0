# `status --require-converged` passed while copies lacked writes

**Found by** a model-run test of replication, on real processes.

**Symptom.** After a stop of all nodes for 50 s and `trust-disk`, the check passed although a node lacked half of the writes from
before the stop.

**Cause.** Status turned a watermark into a wall time by adding the cluster clock's present lag, which is the length of the stop,
even to a watermark from before it. A forward step of all wall clocks did the same.

**Fix.** `ClusterClock.toWallMicros` remembers the stamp at which the lag last changed, and adds a positive lag only from there
on.

**Cost.** After a restart in a cluster whose clock lags, the check passes a few seconds later.

**Test.** `ClusterClockTest.addsLagOnlyToStampsSinceJump`; `SharedClockFaultTest.reportsNoConvergenceOfWriteFromBeforeLongStop`.
