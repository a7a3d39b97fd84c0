# Replays of a large backlog of batches overload the replicas

**Found by** the simulator: seed 72301169 on 43e0032d fails with `no progress: a batch stays in the log`. The bug is open.

**How it showed.** The workload had inserted 4,572 batches, and hundreds were still in the batch log when recovery began.
With no client load, about 730 replays failed each second. Of those, 81% failed because a replica was overloaded, and the others because the read of the entry timed out.
The backlog shrank steadily, but too slowly for the simulator's limit. Failed replays named 682 entries from second 200 to 220, and 108 from second 380 to the end at 394.
With a longer time limit, for diagnosis only, the log emptied and no batch was partial.

**Cause.** `BatchReplayer` has no backoff. Each shard runs up to 32 replays, and repeats a failed one after a fixed delay.
Each attempt rewrites the entry and all mutations, and fails if one write misses its quorum. Failed attempts thus use up the capacity that a successful one needs.
As an experiment, the limit fell from 32 to 1 when the wait began. The log was then empty after 18 s instead of over 200 s, no batch was partial, and the seed passed.
The seed has memtables of 1 KiB, a write backlog of 4 KiB and a timeout of 200 ms. No run has checked this with the default settings.

**Effect.** A batch can be partial while its entry waits. The entry is kept and retried. If the delay outlasts a table's grace period, the batch is abandoned and reported.

**Proposed fix.** Halve the limit of concurrent replays when a replica is overloaded, and raise it after a success.
Other failures must not lower it, or the entries of an unavailable range would delay all others.

**Test.** Only the seed, which takes five minutes.
