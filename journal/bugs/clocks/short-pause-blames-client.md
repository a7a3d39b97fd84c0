# A short pause with stopped clocks blamed a correct client

**Found by** a model-made test of real processes.

**Symptom.** A node was paused with its clocks for 2.04 s, eight times. Then 28 writes of a client with a correct clock got `Invalid`, and the advice to restart it. No data was affected.

**Cause.** Before it blames a client, a node asks a peer whether its own clock is behind. That check allowed twice `cluster.max_clock_offset`, which is all of `cql.max_timestamp_lead`.
A peer also reports its time less its possible drift.

**Fix.** The check allows only the amount by which the timestamp exceeds the limit. A client that the peer would accept gets `IsBootstrapping`, and its driver tries another node.

**Cost.** If the nodes' clocks differ, a client that is just beyond the limit gets `IsBootstrapping` from the slower nodes.

**Test.** The simulator's `ClientClockTest.blamesNoClientAfterAPauseWithStoppedClocks`.
