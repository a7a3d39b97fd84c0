# The Java driver's retry of a `TRUNCATE` deleted later writes

**Found by** a model-run test of [the fix for retries](../schema/truncate-retry-on-busy-connection.md), on real processes.

**Symptom.** With one node paused, Java 4.19 repeated a refused `TRUNCATE` on its next host, and timed out within 1.9 s of that. The retry deleted 20 of 20 later QUORUM writes, in 5 of 5 trials.
A speculative execution of a `TRUNCATE` that was marked idempotent deleted writes even after its success, in 23 of 40 trials.

**Cause.** That driver draws a timestamp for each attempt, so a retry looks like a new statement.

| Driver | Retries a non-idempotent statement by default after | Timeout |
|---|---|---|
| Java 4.19 | `Unavailable`, `IsBootstrapping`, `Unprepared` | For all attempts |
| Python 3.25 | Those, `Overloaded`, `ServerError` and a broken connection; with the same timestamp | For all attempts |
| Java 3.11 | `Unavailable`, `IsBootstrapping`, `Unprepared` | Per attempt |
| Node.js | `Unavailable`, `Unprepared` | Per attempt |
| gocql 1.3 | `Unprepared` | Per attempt |

The table is from their sources. With a timeout per attempt, a retry is as safe as a new statement.

**Fix.** `RetryGuard` replaces the errors that the first two retry, including those that precede the compilation.
Java 4 always gets `Invalid`, since the network can delay even a prompt refusal. That error says that nothing changed, and is one of the few whose message the driver keeps.
Python gets `WriteTimeout` after 0.1 s, since its retry may be the first request of a connection, whose timestamp proves nothing.
After `Unprepared`, the node's next execution of that id counts as sent with the first. The script then lost nothing, in 5 trials.

A change may be a speculative execution if the same change is decided after its arrival, or is pending or under 2 s old and the table has had no write since.
It is then refused if any write began after it was sent, not only 1.9 s after. The first condition alone left losses in 6 of 40 trials, and both in 0 of 40.
A model-run test of the fix found two gaps. Java's query builder marks `TRUNCATE` as idempotent, and a first attempt that arrived after its retry's success deleted writes. A change now also counts as
a duplicate if a recent one has a later client timestamp. And the retry after `Unprepared` can take another connection, so those attempts are now recorded per node (`UnpreparedAttempts`). A model-run test of that change let another session take the record, and lost writes in 5 of 8 trials. Each connection therefore keeps its own too, which can cause one false refusal if the retry took another.
After a broken connection, 0 of 12 trials then lost writes. With speculative executions and one node 0.85 s away, 3 of 12 still did, probably where the second execution was the delayed one.

**Cost.** A Java 4 application must itself repeat such a statement, even if only its coordinator refuses it, as with a full disk. Python learns less from a slow refusal.
Of overlapping truncations of a table that is being written, all but the first can fail.

**What this fix left, and was thought to be unfixable.** An application that marks the statement idempotent, or sets a gocql retry policy, asks for a second execution, also after a broken connection. If that has a new timestamp
and a write overtakes it, the nodes see `TRUNCATE`, `INSERT`, `TRUNCATE`, exactly as from an application that means it and whose clock is a few milliseconds behind.

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `RetriedChangeTest`, `DelayedChangeTest.keepsWriteThatPrecedesSecondExecutionOfIdempotentTruncate`.
