# A replica's brief pause made requests fail that used to be only delayed

**Found by** a model-run test on real processes. No release had the bug.

**How it showed.** With a rack down and 1,400 QUORUM requests a second on one connection, a pause of 0.7 s of another node gave 340 to 500 `Overloaded`.

**Cause.** A connection could have only 512 statements in the pools for slow replicas, to leave it stream ids for other ranges. That held even if it used no other range, or if its driver had 32,768 ids.
A pool with over 1,024 requests also refused them after half a second.

**Fix.** The bound applies only in the last eighth of the driver's stream ids, and only if a statement outside those pools has succeeded during the wait. A pool absorbs [a burst](bounded-load-refused.md) as the gate does.

**Cost.** The Java driver keeps 128 stream ids for other ranges instead of 512. An unknown driver is taken to have as many as gocql, so one with fewer can run out of them.

**Test.** `SlowReplicaTest.refusesNothingDuringBriefPause`. `servesOtherRanges` now names the Java driver, whose limit it checks.
