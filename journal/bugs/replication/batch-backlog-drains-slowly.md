# A backlog of logged batches drained too slowly

**Found by** the simulator. Three of 2,286 seeds on ca67ad32 failed with `no progress: a batch stays in the log`: 91000727 and 91000849 of 1,474 `MIXED` seeds, and 91100424 of 812 `OLD_DISKS` seeds.
In each, a disk stalled for over four minutes, and the coordinators have a limit of a few requests in flight.

**A wrong guess.** The traces showed replays that were refused at that limit, so `ReplayLimit` was blamed. But seed 91000727 has only 516 such refusals in 488 s.

**Cause.** The backlog did shrink, by 3.9 batches per second in an idle cluster. A shard kept two entries in memory per request in flight, which is eight here, and the scans that bring the next ones are 2 to 60 s apart.
Under load there was a second cause. A batch needs five or more requests in a row, and one refusal ended it. A refused deletion of the entry wasted a whole replay.

**Fix.**

- A shard keeps at least 512 entries, and scans again without the pause once half of them are finished.
- Once an entry is stored, a refused request of its batch is repeated for up to one timeout. That includes the first attempt, so overload adds fewer entries to the backlog.
- All replays of a shard use at most half of the requests in flight. Without that limit, their retries would displace the clients.

Three nodes, four requests in flight, disks of up to 20 ms, in simulated time:

| | Before | After |
|---|---|---|
| Idle | 868 batches in 225 s | 583 in 13 s |
| Clients send 1,500 writes/s | Unfinished after 60 s | 15 s |
| The clients' successful writes meanwhile | 620/s | 320/s |

Each change by itself, on smaller backlogs:

| Load | Build | Time to drain |
|---|---|---|
| Idle, 190 batches | Eight entries in memory, and scans with pauses | 28.5 s |
| | Scans without the pause | 8.5 s |
| | Also 512 entries | 3.5 s |
| 3,000 writes/s, 73 to 84 batches | No retries | 5 s |
| | Retries | 2 s |

Exempting replays from the limit would break a documented bound. A queue for free slots would be fairer than retries, but adds a step to the end of every request. Neither was built.

**Cost.** At a small limit, a backlog takes up to half of it from the clients. A logged batch that is refused midway now waits, where it failed at once with an unknown outcome.
Random seeds rarely exceed 512 entries, so they exercise the rotation of `OpenEntries` less; `OpenEntriesTest` covers it.

**Test.** `BatchDrainTest`. With this fix applied to ca67ad32, the three seeds pass all their checks, including the final ones of the data.
