# A batch appeared after the Python driver had reported `Unavailable`

**Found by** a model-run test on real nodes.

**How it showed.** Two of three nodes were paused. In two of three attempts, the application got `Unavailable`, and the batch appeared once the nodes resumed. With the driver's retries off, it got `WriteTimeout`.

**Cause.** The entry's write timed out with the write type `BATCH_LOG`, which the driver's default policy retries. The retry was refused, and the driver reports only the last error. The coordinator's replica later replayed the first entry.

**Fix.** Such a timeout has the write type `UNLOGGED_BATCH`, as it had already for batches with lists or time functions. This differs from Cassandra.

**Test.** `OutcomeTest.namesNoWriteTypeThatDriversRetryIfTheBatchLogTimesOut`.
