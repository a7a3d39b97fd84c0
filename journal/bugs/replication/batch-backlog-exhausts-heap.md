# A backlog of logged batches exhausted the heap

**Found by** a model-run test on real nodes.

**How it showed.** One range had two live replicas but no quorum. Batches that wrote it were logged and failed. After about a million, a healthy node with a heap of 256 MiB exited with `OutOfMemoryError`.

**Cause.** The check before logging counted live replicas, and ignored those that are unready or full. The replayer kept about 200 bytes per unfinished entry, without a limit.

**Fix.** The check is now a dry run of the write itself, on the shard that owns the range, so the two cannot differ. `OpenEntries` keeps a bounded number of entries, and scans bring back the others in rotation.

Two neighbouring faults were fixed with it. Replays started strictly in order, so a backlog that timed out delayed a new entry by one timeout per 32 entries; first attempts now alternate with repeated ones.
A replay also began again at its first mutation, so a large batch never finished while each attempt lost some write; it now continues after the mutations that have a majority.

**Cost.** A batch makes one more hop between shards for each of its ranges that another shard owns. While entries are dropped from memory, the shard rescans its internal tables, for a tenth of the time if a scan takes under 6 s.

**Tests.** `LoggedBatchTest.refusesABatchBeforeLoggingIfItsLiveReplicasAreNotReady`, `OpenEntriesTest` and `BatchBacklogTest`.
