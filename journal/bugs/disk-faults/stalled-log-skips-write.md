# After a long stall of the log, rounds skipped a write for good

**Found by** a model-run test of replication, on real processes.

**Symptom.** One node's log was blocked for 36 s. Deletes that only it admitted just afterwards never reached its peers, yet the
watermark passed them. Reads at ALL returned the rows, and after the grace period every copy had them again.

**Cause.** `WriteSums` counted a stamp beyond its 64 open buckets in the last of them. A write that was admitted while the jumping
seal was being logged was thus in the total at that seal, but not yet in the scan of a pull. The receiver kept the difference as
its offset, and all later rounds found equal totals.

**Fix.** Such writes wait in sparse overflow buckets, and count at their own stamps. That covers every jump of the seal: a stall,
a pause, a restart and a step of the cluster clock. The simulator's faults had lasted 8 s at most; one run in 16 now stalls a disk
or pauses a process for up to five minutes (`LongStall`).

**Cost.** One comparison per write.

**Test.** `WriteSumsTest.countsWriteBeyondOpenBucketsInNoTotalBelowItsStamp`.
