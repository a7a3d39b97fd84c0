# The Java driver's retry of a `TRUNCATE` deletes later writes (open)

**Found by** a model-run test of [the fix for retries](bug-truncate-retry-on-busy-connection.md), on real processes.

**Symptom.** With one node paused, Java 4.19 repeated a refused `TRUNCATE` on its next host, and timed out within 1.9 s of that. The retry deleted 20 of 20 later QUORUM writes, in 5 of 5 trials.
A speculative execution of a `TRUNCATE` that is marked idempotent deleted writes even after its success. With `setQueryTimestamp`, none was lost.

**Cause.** That driver draws a timestamp for each attempt, so a retry looks like a new statement.

**What a fix needs.** The node cannot recognize the retry. It could refuse the first attempt with an error that drivers do not retry, and refuse a `TRUNCATE` that was sent before another of that table was decided. Neither was tried.

**Test.** `KnownIssuesTest.keepsWriteThatFollowsTimeoutOfRetryWithNewTimestamp`, an expected failure.
