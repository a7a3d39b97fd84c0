# The audit judged expiry by an unchecked clock

**Found by** a model-run review of the uses of the wall clock. No loss was shown on real nodes.

**Cause.** The audit leaves out cells that may have been purged as expired, by the local wall time. With a fast clock it skipped live cells with a TTL,
so it could report a range as compared, and restore only the other cells of a lost write.

**Fix.** A node with an untrusted clock compares nothing. Its periodic step still reads the blocks, and `tutti repair --full` fails with that reason.

**Test.** `AuditTest.comparesNothingByWrongClock`.
