# Reads beside a replica that is catching up

## Problem

After a partition, [the healed node repaired every read](../bugs/replication/healed-node-repairs-every-read.md). Any coordinator that had not itself written during the outage would choose the stale replica too.

## Options

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| Close the client port during the catch-up, as after a restart | The node adds no capacity, and its open connections remain |
| Rank the local replica last while `lagsBehindAllPeers` holds | It needs a lag of 10 s, and helps no other coordinator. It also holds on all replicas at once when rounds are slow or off, which would add a remote request to every read of an overloaded cluster |
| Report the lag in gossip or in responses | A new message, with the same threshold |
| Send the missing atoms as a write, not by a pull | They are below the closed timestamp, and may be a part of a write |
| **Mark the replica whose answer lacked an old write** | No message and no threshold. It works on any coordinator after one read per shard, and only if the outage touched what is read |

The mark is per peer, because an outage affects all of its ranges. It ends per range, by the watermark that every response already carries.
It also expires after 5 s, because a third replica that is down holds that watermark back.

A current replica can lack a write too, such as one that the cut-off node took at ONE. Both are then stale, and the nearer one would win.
So of two stale replicas, reads use the one whose stale answer is older. They leave the worse one after a single read, and the better one rarely.

A read at ONE compares nothing, so it profits only from the marks that other reads set.

## Measurements

Three nodes with one processor each, a partition of 60 s, and 45% of the capacity that each run measured first. The figures cover the 24 s after the partition.

| Build | Processors | Operations/s | Read repairs | `Overloaded` |
|---|---|---|---|---|
| Before | Its own | 25,300 | 17,565 | 65,122 |
| Before | Shared with other work | 24,500 | 9,478 | 82,848 |
| After | Its own | 22,300 | 0 | 12,313 |
| After | Its own | 20,100 | 275 | 632 |
| After | Shared with other work | 25,900 | 255 | 40,292 |
| After, without missed writes | Its own | 12,900 | 0 | 0 |

The host was busy in all runs, and the measured capacity varied by a factor of two, so only the read repairs compare well. Those that remain all ran in the first 4 s.

## Not built

A shard runs at most 1,024 partition pulls at once, as before. A lower limit with a queue would delay the reads that have no other replica, and with 0 to 275 pulls there was nothing to gain here.
With one replica down and another stale, each read of a changed partition still costs a pull.
