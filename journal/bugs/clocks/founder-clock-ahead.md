# The first seed's wrong clock became the cluster's time

**Found by** a model-run test of clocks on real nodes.

**Symptom.** Of three empty seeds, only the first was 8 hours ahead. After its correction, all nodes refused correct writes to a table with a grace period of an hour, for days.

**Cause.** The founder stored its own wall time as the founding time, from which every node starts the cluster clock.

**Fix.** Empty seeds answer with their wall time, and the founding time is the latest that most seeds have reached.

**Cost.** Of two seeds, the earlier clock counts, since a cluster clock that is behind refuses and purges nothing. If that clock is wrong, purging starts an hour after
its correction, as after a long stop of all nodes (`servesAndCatchesUpWithinTheHourIfOneOfTwoSeedsWasBehind`).

**What remains.** A sole seed has no clock to compare with.

**Test.** `SharedClockFaultTest.takesNoClusterTimeFromWrongClockOfFounder`.
