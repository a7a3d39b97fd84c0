# A write that had been read was reported as refused

**Found by** a model-run test of replication.

**Symptom.** A write at `ALL` waited for a paused replica and was read at QUORUM. After `DROP TABLE` it got `Invalid`, which promises that nothing was written.

**Cause.** `Request` planned the statement again, and the new request did not know that the first had been sent.

**Fix.** The new request inherits that fact, and reports any refusal as `WriteFailure`. Since [a later fix](../schema/write-repeated-after-truncate.md), such a write is not planned again.

**Cost.** A write that races with the drop of its table may report an unknown outcome instead of the missing table.

**Test.** `StaleMetadataTest.writeThatWasReadIsNotReportedAsRefusedWhenItsTableIsDropped`.
