# An append that was marked as idempotent was applied twice

**Found by** a model-run test of the fix for [lost equal appends](equal-appends-lost.md), before its release.

**Symptom.** A Java program followed the manual of e44a114f, with `setQueryTimestamp` and `setIdempotent`. With speculative executions, 22 of 132 appends were duplicated without an error. With a timeout of 300 ms and paused nodes, 3 of 188 were.

**Cause.** `AttemptLog` took two equal attempts on open connections within 1 s for two statements. That fix had also changed `CounterScenarioTest.appendsOnceWhenDriverRepeatsRequestOnAnotherNode` to break its connections, which hid the case.

**Fix.** An attempt of a driver that generates a `CLIENT_ID` is executed only if every equal one was refused. The default timestamp generators of the Java and Node.js drivers increase strictly within the instance that has the id, so their distinct statements are never equal.

**Cost.** Threads that choose one timestamp for equal appends get `WriteTimeout`, although the cluster is healthy. The 64 threads of the earlier test did, and all 45,153 acknowledged appends were stored. Nothing in their requests tells them from a retry. Two simultaneous attempts can both get that error, and then neither is applied.

**Tests.** `RepeatedStatementTest.appliesNoSpeculativeAppendOfIdentifiedClient`, and the restored case of the test above.
