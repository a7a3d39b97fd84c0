# Replays of a large backlog of batches overload the replicas

**Found by** the simulator: seed 72301169 on 43e0032d fails with `no progress: a batch stays in the log`.

**How it showed.** The workload had inserted 4,572 batches, and hundreds were still in the batch log when recovery began.
With no client load, about 730 replays failed each second. Of those, 81% failed because a replica was overloaded, and the others because the read of the entry timed out.
The backlog shrank steadily, but too slowly for the simulator's limit. Failed replays named 682 entries from second 200 to 220, and 108 from second 380 to the end at 394.
With a longer time limit, for diagnosis only, the log emptied and no batch was partial.

**Cause.** `BatchReplayer` had no backoff. Each shard ran up to 32 replays, and repeated a failed one after a fixed delay.
Each attempt rewrites the entry and all mutations, and fails if one write misses its quorum. Failed attempts thus use up the capacity that a successful one needs.
As an experiment, the limit fell from 32 to 1 when the wait began. The log was then empty after 18 s instead of over 200 s, no batch was partial, and the seed passed.
The seed has memtables of 1 KiB, a write backlog of 4 KiB and a timeout of 200 ms. No run has checked this with the default settings.

**Effect.** A batch can be partial while its entry waits. The entry is kept and retried. If the delay outlasts a table's grace period, the batch is abandoned and reported.

**Fix.** `ReplayLimit` halves the number of concurrent replays when a replica or the coordinator refuses one as overloaded. It raises the number by one per request timeout.
No other failure lowers it. `RequestFailure.isOverload` carries the cause, which only the error message had.

| Run | Before | After |
|---|---|---|
| The seed, with the fix applied to 43e0032d | Fails | Passes, but the fix changes its history |
| The seed, with the fix switched on only when the wait begins, so with the same 4,572 batches | Over 200 s | 10 s, and passes |
| Seeds 72204533 on 382ff033 and 72203124 on 43e0032d, with `OLD_DISKS` | A ring change misses its limit | Both pass, with changed histories |
| 100 batches of 30 partitions, a write backlog of 4 KiB and a timeout of 200 ms | Over 125 s | Under 10 s |
| 200 such batches, and a timeout of 500 ms | Over 145 s | Under 15 s |
| 100 batches of 8 partitions, memtables of 1 KiB and the default timeout, replayed while they still arrive | 5 to 10 s | 10 to 15 s |

**Rejected.**

- Raising the limit after a success. Replays that time out in an unavailable range never succeed, so they would occupy the few slots for long.
- A delay that grows with each failure of one entry. It would outlast the outage, and so shorten the outage that a batch survives. A replica already repeats an entry at most once per timeout.

**Tests.** `BatchBacklogTest` has the fourth row, and a batch that is replayed beside 100 entries whose writes time out.
Such entries still take their turns: each 32 of them on a shard delay another entry by one timeout.
