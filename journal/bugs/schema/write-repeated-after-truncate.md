# A write in flight during TRUNCATE was applied twice

**Found by** a model-run test of replication, on real processes.

**Symptom.** A row of a slow write was read, deleted and truncated, and then returned, in 10 of 10 trials.

**Cause.** A write whose table id had vanished was planned again as if it had had no effect, although readers may have seen it.

**Fix.** Only a write that no replica can have applied is planned again. One that has met its consistency level succeeds, and precedes the truncation. Any other reports its unknown outcome.

**Cost.** A write that is still in flight when the truncation reaches its replicas fails. The intent gives most writes time to end: none of 37,000 failed beside continuous truncations.
It is likelier before protocol version 4, and on a node that missed the change.

**Test.** `StaleMetadataTest.doesNotRepeatWriteThatWasReadDeletedAndTruncated`.
