# The return of a rack overloads the cluster

**Open.** Model-run tests found two forms on real nodes.

## A catch-up lags under ingest

Under ingest at 55% of capacity, the survivors carry the outage. The return then caused over 200,000 refusals, and the copies still differed after 150 s.
[Several causes are fixed](../../design/catch-up-under-ingest.md). In the last run 0.3% of the requests failed, all within 12 s, but 179 of 4,096 ranges still differed after 150 s.

**Cause.** A pull has no upper bound, so it also compares every row that was written since the return. The design entry lists what would remove that, and the obstacles.

**Test.** `CatchUpCostTest.comparesRowsInProportionToTheBacklogUnderIngest` is an expected failure. A node misses 1,000 rows, and its pulls start 10 s after its return while the writes continue.
It compares 9,750 rows, and the test allows 3,000.

## Requests are slow after a partition heals

The healed node was overloaded by the read repairs that it started itself. [That is fixed](healed-node-repairs-every-read.md), but the p99 latency still passes the target of 100 ms.
[That entry](healed-node-repairs-every-read.md#what-remains) has the runs. No test shows it, since the cause is not established.
