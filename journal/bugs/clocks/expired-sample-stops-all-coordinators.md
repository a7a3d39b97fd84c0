# A cut link and one wrong clock stopped all three coordinators

**Found by** a model-run test of [an earlier fix](stale-clock-samples.md), on real nodes. No release had it.

**Symptom.** With the link between two nodes cut and the third's clock 60 s off, every node refused all requests.

**Cause.** The sample of the peer behind the cut link expired, so each correct node saw one clock against its own.

**Fix.** The failure detector already pings such a peer through a third node. That answer now carries the peer's clocks, and counts as its sample. The third node's clock plays no part in it.

**Cost.** Two numbers per indirect ping. In this state the only reachable peer has no trusted time, so a write with a TTL [is refused](cut-off-state-survives-pause.md).

**Test.** `LivenessTest.outvotesWrongClockAcrossCutLink`.
