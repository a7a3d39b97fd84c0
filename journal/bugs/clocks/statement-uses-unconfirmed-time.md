# A statement acted on a clock reading that no peer confirmed

**Found by** a model-run test of replication, on real processes.

**Symptom.** A node with a slow clock acknowledged 80 of 80 QUORUM writes to a column that had been dropped and added, and stored them nowhere. In 18 of 40 corrections
of one node's clock under load, a write kept the wrong time: it was expired at once, or outranked later writes for 30 minutes.

**Cause.** The clock was checked only when a mutation was sent, by a new reading. A write that was timestamped before the column's drop sent none.
Reads and schema changes also checked one reading and used another. `now()` never returned below its highest result, even that of a wrong clock.

**Fix.** Each reading of a read, write or proposal is compared with the peers' clocks. `now()` follows a correction of over 1 s, with a new random node field that keeps it unique.

**Cost.** One more reading of the monotonic clock per statement, and a second for a write without a client's timestamp.

**Test.** `StatementClockTest`. The proposal's reading has no test.
