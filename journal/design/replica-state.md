# The state of a replica

## Problem

A replica's phase, step, readiness and stamps were fields that seven classes assigned, and no transition was checked. Every
tick, and every finished round or pull while anything was pending, swept all of a shard's replicas in slices of 512.
Persisting, the status and the retention policy each visited every replica object again, the last two in one task.

## Design

- The three fields are one enum of nine states. `RangeReplica` alone changes it, and checks each transition and its
  invariants in production. The stored codes are those of the earlier ordinals.
- Whatever changes a replica or one of its links puts it in a queue, which the loop's background queue drains 128 at a time.
  Pulls start from sets of candidates that those visits fill.
- Values that are read for all replicas at once live in one array each. Saving them is a pass over arrays in one step, so
  the sliced save and its handling of a concurrent full save are gone.

## What was considered

| Option | Outcome |
|---|---|
| Only a queue of changed replicas | Not enough: pulls wait for timeouts and for the clock, which no event announces. Each tick also visits the replicas that wait or lag, found in the arrays. A healthy shard has none |
| Mirroring the objects' fields in arrays | Two copies of each value. The arrays are the only copy instead; a retired replica keeps the old arrays, so its late callbacks cannot change its successor |
| Keeping pages of 512 ranges, handled in steps | A page's flags and totals must be read at one moment. Pages of 128 are each valid by themselves, for four times the messages |
| Adopting an epoch in steps | Not built. Requests are fenced by the epoch, so links and versions must change with it. An epoch now visits only the ranges whose replica sets differ, but one that moves most ranges still takes milliseconds |

In a healthy cluster every round changes every shared range, so the queue saves the sweeps, not the rounds. The gain in
latency was not measured by itself; see [the outage's journal](../measurements/outage-latency.md#naming-the-stalls).

## Many keyspaces

Fixed steps of 128 and an emptied queue before each pull were wrong for a shard with 90,112 ranges (22 keyspaces). Pages
follow each other, so a round took four times the round trips, and rounds kept the queue from ever being empty. Steps now grow
to 512 beyond 4,096 ranges, and a pull waits for two steps at most. Three idle nodes of one shard on a busy host, with the
versions running side by side:

| Version | Repair lag, s | Replacing a node, s |
|---|---|---|
| 1441405, two runs | 18 to 24 | 21, 21 |
| Steps of 128 | 17, rising to 33 within 15 s | 51 |
| Growing steps | 16 to 19 | 46 |
| And pulls that do not wait for an empty queue | 15 to 16 | 34 |

A profile explained the rest: 75% of the new node's loop went to finding the first link of each page of a round. `Collections.binarySearch`
iterates over a list of more than 5,000 elements unless it is marked `RandomAccess`. With a plain bisection (ac1df4e3), the new node had
pulled all of its ranges 14 s after its launch instead of 40, in one run each on a virtual machine.
