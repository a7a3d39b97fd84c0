# Large values on a small heap: still open, not reproduced

**Found by** a model's reading of [the memory budget](memory-budget.md).

**Cause.** A reservation above its pool runs alone, so those of all pools together can exceed 512 MiB. A scan also retains flushed memtables without reserving them.

**Attempts to show it.** `tutti bench hostile` against three nodes with 512 MiB and one shard each. They shared three cores with the client, and at times with builds, so many hostile requests timed out.

| Seed | Minutes of combinations | Cases | Exits, wrong answers | Bystander: succeeded, timed out |
|---|---|---|---|---|
| 17 | 20 | All | 0 | 21,876, 2 |
| 1 | 15 | Huge values, large writes and maps, long statements | 0 | 5,680, 15 |
| 54 | 8 | All | 0 | Passed |
| 55 | 2 | All | 0 | Passed |

The 406 `WriteFailure`s that [seed 17 once gave](merge-memory.md) did not recur.

**Why it stays.** One oversize reservation per node would deadlock, since a transfer waits for compaction and a coordinator for its replicas. A fix needs values
that are split like rows, which changes every format.

**Space after the load.** Seed 55 left 757 MiB of sorted files on a node. `tutti compact` reduced them to 427 MiB in 77 s, and was running in 7 of 18 stack samples.
Seed 54 left 2,241 MiB, of which 284 MiB went in four idle minutes; its `compact` had not finished after 180 s. That fits a paced compaction that lags, but does not prove it.

**Test.** `StorageKnownIssuesTest.keepsReservationsWithinSmallHeap`, an expected failure of the arithmetic alone.
