# A TRUNCATE that was retransmitted to a resumed machine deleted later writes

**Found by** a model-run test of [the fix for delayed statements](late-truncate.md).

**Symptom.** A node was paused for 8 s with its clocks and its network. A `TRUNCATE` that was sent meanwhile timed out, and then deleted 20 of 20 later QUORUM writes, in 4 of 4 trials.

**Cause.** `SendTimeEstimator` measured the delay by the monotonic clock, which omits the pause.

**Fix.** It also measures it by the wall time, and takes the larger delay. While the node's wall clock is not trusted it uses its peers' time, since a change waits for the correction.

**Cost.** One more comparison with the peers' clocks per request. If all nodes' clocks step ahead of a client's, each of its connections can get one refusal.

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `DelayedChangeTest.keepsWriteThatPrecedesRetransmissionOfTruncateToResumedNode`.
