# The audit read no block of a range with one copy

**Found by** a model-run test on real processes.

**Symptom.** A data file of a keyspace with one copy was damaged. Neither the rolling audit nor `repair --full` noticed, so a
client's read was the first to.

**Cause.** Blocks were read only as a side effect of the comparison with a peer.

**Fix.** `LocalScan` reads a range that has no peer, and in the rolling audit also one that no peer could be compared with.

**Cost.** Such ranges are now read once per `audit_period`.

**Test.** `AuditTest.findsDamageInOnlyCopy`.
