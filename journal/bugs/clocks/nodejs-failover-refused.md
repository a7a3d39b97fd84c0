# The Node.js driver's failover was refused as a slow clock

**Found by** a model-made test with stock drivers, correct clocks and one paused node.

**Symptom.** Each idempotent write that the driver had sent to the paused node ended with `Invalid`, which blamed the client's clock and said that nothing was written.
That hit 10 of 6,781 writes on three nodes, and 10 of 7,098 on six with a rack paused. Two of the 20 were stored. With 052ba24f, all writes succeeded.

**Cause.** The driver tries the next node after its `readTimeout` of 12 s, with the timestamp of the first attempt. `cql.max_timestamp_lag` was 10 s.

| Option | Result |
|---|---|
| Answer with an error that the driver retries | Every attempt has the same timestamp, so every node refuses it |
| Accept an old timestamp on a connection that has sent a recent one | A client with one request at a time has sent none. An application that sets devices' times would pass |
| A higher limit for that driver only | Two limits to explain, and the Java driver's `setQueryTimestamp` has the same need |
| **Raise the default above that timeout** | Chosen |

A retry after 12 s has the same bytes as a first attempt from a clock that is 12 s slow, so no node can accept one and refuse the other.

**Fix.** The default is 15 s. The error also says that an earlier attempt may have been applied.

**Cost.** A clock that is 10 to 15 s slow is no longer refused. A request that meets two unresponsive nodes in turn still is. A token-aware client meets only one while one rack is down.

**Test.** The simulator's `ClientClockTest.acceptsFailoverOfNodeJsDriver`.
