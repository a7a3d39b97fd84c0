# One slow survivor made healthy nodes refuse requests for other ranges

**Found by** a run on 150 machines, and repeated by a model-run test on six local nodes.

**How it showed.** With a rack down and one survivor stopped for 1.3 s at a time, 8 to 31% of the requests that never reached it were refused.

**Cause.** Requests that waited for the slow replica held the slots of the whole shard and lowered its limit, and all others queued behind them. Writes of 2 KiB or more shared a second queue in the same way.

**Fix.** Statements that need a slow replica move to a pool of their own, and their large writes stop counting in that second queue; see [the design](../../design/admission-by-cost.md). None of the other requests failed, and their p99 was 31 ms.

**Cost.** A timer per 25 ms of traffic, and a check for slow replicas per request. Requests for the slow ranges are refused sooner, and one that waits is planned twice.

**Test.** `SlowReplicaTest`.
