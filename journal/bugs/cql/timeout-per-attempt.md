# `requests.timeout` applied per attempt

**Found by** a model-run [review](../../reviews/review.md) of the request path.

**Symptom.** A read that repaired, or any request that fetched an epoch and retried, took up to several timeouts. Drivers gave up first, with an error that names no cause.

**Cause.** Deadlines belonged to attempts, so that one timer serves all of them in the order of their start.

**Fix.** A request that outlives its first attempt gets a timer of its own, for the rest of its timeout (`Request.enforceDeadline`). Other requests still need none.

**Cost.** Some slow reads that used to succeed late now time out. Their repair goes on, so a retry profits from it. A write that has sent nothing yet waits for
its replicas' reports with their own timeout, so that it can still get `Unavailable`.

**Test.** `RequestTimeoutTest.endsRepairingReadWithinRequestTimeout`.
