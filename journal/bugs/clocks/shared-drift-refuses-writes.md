# After all clocks were slewed ahead and corrected, short grace periods refused writes for minutes

**Found by** a model-run test of replication on real nodes.

**How it showed.** All clocks gained 50 s gradually and were stepped back. A table with a grace period of 20 s still refused every write 75 s later.

**Cause.** The cluster clock ignores a step by following the monotonic clock, but a time daemon's slew moves that clock too.

**Fix.** `SlewMeter` compares the monotonic clock with Linux's `CLOCK_MONOTONIC_RAW`. The cluster clock leaves out a gain of over 0.1%, so a slew counts as a step.

**Rejected.** Stopping the cluster clock after the correction still refuses writes for the error minus the grace period, and undoes no purge.

**What remains.** A gain of all oscillators, a slower slew, or one on another system looks like the passing of time; see [undetectable errors](undetectable-clock-errors.md).

**Cost.** After a correct slew of all clocks by over `cluster.max_clock_offset`, purging is late by that amount for an hour.

**A false alarm.** One later rerun ended with every node refusing requests. The test machine's own wall clock had been stepped: the run took 179 s by it and 151 s by
the monotonic clock, and 11 s of that difference arose in its last 32 s. Clocks that jump together are refused for 20 s by design, and the script reported only its last failure.
A step of 11 s on all nodes gives the same error and status for 20 s, in b18cc03 too.

**Test.** `ClockDriftTest.sharedSlewEndsWithItsCorrection`.
