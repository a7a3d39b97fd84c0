# A backlog of logged batches drains too slowly in the simulator

**Open.** Three of 2,286 seeds on ca67ad32 failed with `no progress: a batch stays in the log`: 91000727 and 91000849 of 1,474 `MIXED` seeds, and 91100424 of 812 `OLD_DISKS` seeds.
Their final checks of the data therefore never ran. The other seeds passed.

**What the traces show.** In each, a disk stalled for over four minutes, and the coordinators have a limit of a few requests in flight. Three minutes after the stall, replays are still refused at that limit.

**Cause, inferred.** Batches are no longer abandoned, so the whole backlog must be replayed, and `ReplayLimit` halves at each refusal. It was not established that the backlog shrinks.

**To try.** Let a replay wait for a slot of its coordinator, and count the open entries over time. No scenario shows this yet.
