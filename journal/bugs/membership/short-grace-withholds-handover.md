# A last replica withheld its old rows under a short grace period

**Found by** a model-run test on real processes.

**How it showed.** The only replica of some ranges was replaced, and returned within a grace period of 120 s. It withheld all its rows that were older than that period.

**Cause.** Such rows count from the replacement. To allow for the offset of clocks, `HandoverReceiver` subtracted the write window of counters from that time, which is 15 minutes.

**Fix.** It subtracts twice the allowed clock offset. **Cost:** none.

**Test.** `HandoverTest.handsOverOldRowsOfOnlyReplicaUntilTheEndOfTheGracePeriod`.
