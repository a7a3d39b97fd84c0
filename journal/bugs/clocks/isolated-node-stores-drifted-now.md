# An isolated node stored its drifted time as now()

**Found by** a model-run test of [an earlier fix](stale-clock-samples.md), on real nodes.

**Symptom.** After 75 s without a peer and with clocks 8% fast, `now()` at ONE was stored 6 s ahead.

**Cause.** Default timestamps and expiry times checked [the clock's uncertainty](cut-off-drifting-clock.md), but functions did not.

**Fix.** `now()`, the `current*()` functions and `TTL()` of an expiring value make the same check. Queries of system tables are exempt, since health checks select `now()` from them.

**Cost.** After 10 s without any peer, those statements get `IsBootstrapping`. A time that the client supplies still works.

**Test.** `ClockDriftTest.refusesCurrentTimeOfNodeThatHasLongBeenCutOff`.
