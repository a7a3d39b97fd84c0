# Wide batches bypassed admission

**Found by** a model-run test on real processes.

**How it showed.** Batches of 500 partitions cut the useful rate to under a third, and a fifth of a light client's requests failed.

**Cause.** A statement with 256 mutations in flight held one slot, so the admitted ones exceeded the coordinator's own limit. That refused single mutations, which wasted the rest of their batches.

**Fix.** A statement holds a slot for each request in flight. If its width turns out only after its start and too many slots are taken, it runs with fewer requests in flight; see [the design](../../design/admission-by-cost.md). The useful rate was then 110% of the rate without overload, no batch failed in part, and the light client had no error.

**Cost.** A shard runs about 1,024 mutations of wide statements at once, which bounds their rate where replicas are far away.

**Test.** `OverloadTest`, the load "writes of many partitions".

## What remains

That load passes with the test's seed, where the light client's longest request takes 1.2 s. With seeds 2 to 5 it took 0.4, 0.8, 1.3 and 2.7 s, and with seed 5 four reads timed out.
The cause was not found. A small change of timing can make the test's own seed fail in that way, so a test that expects the failure would be as unstable.

The simulator's profile `OVERLOAD` finds this by itself. Of its first 60 seeds, three starved the light client beside wide writes on 32 to 128 new connections, and two beside a burst of 1,400 or 2,800 increments, which hold one slot each.
No fix was built. An earlier version of the profile had up to 256 connections of cheap statements. The light client then needed more than an equal share of its class, and was refused; it now has at most 16 beside it.
