# A backdated batch stayed partial after a short outage

**Found by** a model's reading of the code, and shown on real nodes.

**How it showed.** A table had a grace period of 60 s, and batches had timestamps that were 12 s old. Two of three nodes were paused for 24 s, which is under half the period.
In two of three runs a batch stayed partial, once with 512 of its 600 partitions. With current timestamps, all batches were whole.

**Cause.** A replay abandons an unmarked entry once its timestamps are half a grace period old. The coordinator marked only batches of over a quarter, so others survived as little as a quarter.

**Fix.** The coordinator marks a batch that is older than `requests.timeout`, at the cost of a third synced write. It reports the write type `BATCH` only after that mark, since the entry can be abandoned without it.

**Test.** `LoggedBatchTest.finishesABackdatedBatchAfterAnOutageOfUnderHalfTheGracePeriod`.
