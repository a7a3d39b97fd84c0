# A driver's retry of a TRUNCATE deleted later writes

**Found by** a model-run test of [the fix for delayed statements](late-truncate.md).

**Symptom.** With one node paused, the Python driver repeated a refused `TRUNCATE` on its next host, and timed out. The retry then deleted 20 of 20 later QUORUM writes, in 5 of 5 trials.

**Cause.** A retry keeps its timestamp, and `SendTimeEstimator` ignored any that did not exceed the connection's highest correct one.

**Fix.** A timestamp up to 2 minutes below that one counts as the time of sending. An older one counts as chosen, and one that the connection has never changed as fixed.

**Option that lost.** Ignoring such timestamps after one refusal on a busy connection would leave the next retry unprotected.

**Cost.** A retry is refused if its table was written over 1.9 s after the first attempt, even if the client still waits. So is a statement with a chosen timestamp
of the last 2 minutes, while the other requests of its connection have correct ones.

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `DelayedChangeTest.keepsWriteThatPrecedesRetryOfTruncateOnBusyConnection`.
