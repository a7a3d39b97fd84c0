# Equal appends of one Java session were acknowledged and lost

**Found by** a model-run test of e44a114f.

**Symptom.** 64 threads appended one element to one list 32,000 times, and 130 to 237 appends were missing. They used `setQueryTimestamp` as the manual advised, or the driver's `ThreadLocalTimestampGenerator`.

**Cause.** An element's path came from the default timestamp, the `CLIENT_ID` and the elements, so that a retry overwrote its first attempt. Two threads that read one microsecond wrote one cell.

**Fix.** Every request's appends have a random nonce. Alone, that would have made the retries that the manual recommended append twice, so those are now [detected](../../design/repeated-statements.md), and get an unknown outcome.
The same holds for a conditional append. Its paths take the time at which it is applied, so its retry had always appended again.

**Cost.** An append of the Java or Node.js driver takes one more round trip between nodes. A retry that used to succeed now gets `WriteTimeout`, and so does [a colliding thread](idempotent-append-applied-twice.md). The changelog has the upgrade step.

**Tests.** `ListTest.keepsEqualAppendsOfOneMicrosecondFromOneClient`, `RepeatedStatementTest`, and the simulator's `EqualListWriteWorkload`.
