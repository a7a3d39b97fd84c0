# The Python driver's retries applied increments twice

**Found by** model-run tests of the drivers. It had been listed as a defect that no server can prevent.

**Symptom.** After a broken connection, an increment or an append was applied twice without an error, and a conditional write could report that its own first attempt had failed its condition.

**Cause.** The driver's default policy sends any statement to another node, and the protocol has no request id.

**Fix.** The retry keeps its timestamp and values, so the replicas [recognize it](../../design/repeated-statements.md), and it gets an unknown outcome. That page has the cost and the limits.

**Tests.** `RepeatedStatementTest`, and `DriverKnownIssuesTest.pythonDriverRepeatsNoIncrementAfterLostResponse`, which is no longer an expected failure.
