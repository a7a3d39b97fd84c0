# A resumed node evaluates now() by its old time

**Found by** a model-run test of [an earlier fix](bug-isolated-node-stores-drifted-now.md), on real nodes.

**Symptom.** Just after a pause of 12 s with stopped clocks, `currentTimestamp()` was 12 s old in 17 of 20 reads at ONE. QUORUM writes of it failed, but 11 of 40 were stored.
The first gossip message ends that.

**Cause.** Only TTLs and scans make a read wait for [a peer's time](bug-resumed-vm-before-first-message.md), or a write wait before it is sent. The coordinator does not know that a statement has evaluated a time function.

**Open.** No fix was tried. The statement could pass that fact on with its reads and mutations.

**Test.** `ClockKnownIssuesTest.evaluatesNoTimeFunctionByTheTimeBeforePause`, an expected failure.
