# The wait for admission was missing from a statement's age

**Found by** reading the code, and shown on real processes with default settings. The test was model-made.

**How it showed.** A slow replica lowered the concurrency limit, and one connection sent 900 reads and then a statement.

- A `TRUNCATE` without a timestamp deleted a write that was acknowledged 3 s after it had arrived.
- A conditional write was applied after a `SERIAL` read had missed it, over 4 s after it had arrived.

**Cause.** A request may wait at the admission gate for 5 s, and its arrival was taken to be the end of that wait. The deadline of a conditional write began later still, when it was forwarded.

**Fix.** The arrival is the time at which the request was read. The deadline counts from it, so it also covers the waits for memory, for an intent and for the metadata lease.
Only the timeout for result memory and the concurrency limit's latency count from the admission.

**Cost.** A conditional write that has waited for 3 s gets `Overloaded`, where it could wait for 5 s.

**Tests.** `StatementOrderTest.ordersTruncateWithoutTimestampByItsArrivalAtTheGate` and `AdmissionTest.countsTheWaitTowardTheDeadlineOfAConditionalWrite`.
