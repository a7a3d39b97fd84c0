# A restarted peer did not reveal a pause

**Found by** a model-run test of [an earlier fix](cut-off-state-survives-pause.md), on real nodes.

**Symptom.** As one of three nodes was paused with its clocks, another stopped and the third restarted. For 9 s after resuming, the first returned expired values at QUORUM,
and its TTL writes at ONE erased rows.

**Cause.** No peer had confirmed the restarted node's clock, so its responses carried no time. Its cluster clock had resumed from its last seal, and showed no lead.
The paused node trusted itself by the stopped node's old sample.

**Fix.** A node that has not been trusted since its start reports its unconfirmed time, until it has measured two peers that can outvote it.

**Cost.** A node that starts with a clock that is ahead fails the requests that it answers, while it has measured at most one peer.

**Test.** `ResumedMachineTest.learnsOfPauseFromOnlyPeerAfterItsRestart`.
