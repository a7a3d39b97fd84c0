# Purging waits for logged batches

**Problem.** A replay keeps its batch's timestamps, and replicas refuse a timestamp that is a grace period old, because the delete that covers it may be purged.
So a batch had a deadline. Three places judged it independently: the mark `STARTED`, the abandonment, and the restore. Model-run tests on real nodes found a partial batch through each:
[an outage](../bugs/replication/outage-leaves-batch-partial.md), a late mark, and [a restore](../bugs/snapshots/restore-writes-part-of-open-batch.md). Two earlier fixes had each added a mark or a pause, and one of them caused the next bug.

[The internals](../../docs/internals/batches.md#purging) describe the result. Only the chosen option was built; the verdicts on the others come from reasoning.

## Who must answer

A replica may purge only on evidence that no older entry exists. The entries are on other nodes.

| Option | Verdict |
|---|---|
| Exempt replays, and purge as before | Deleted rows return. `BatchPurgeTest` shows it with the hold removed |
| Decide between start and abandonment by Paxos | Fixes the late mark only. A long outage still splits a batch |
| An intent record in each range that a batch writes | No dependence between ranges, but two more synced writes per range and batch |
| A majority of each batch-log range reports | Not right by itself, see below |
| A majority reports, and the metadata log decides the watermark | Right, as far as we can see. Not built, see below |
| All members report | Chosen. No entry is ever discarded, so no two nodes can disagree about one |

**Why a majority's reports are not enough.** They show every entry whose mutations may have been sent. They miss an entry that only the absent replica has. When that replica returns, purging has passed the entry, so it must be discarded.
But if the replica returns just after the reports, a replay may start the entry before the release arrives, and it must then be finished. The replayer and the survey need one decision between those outcomes.
Each rule that we tried on paper left a state in which two replayers decide differently:

- Each replica refuses entries below its own last report. One that has reported and one that holds the entry cannot decide without the third, and the reports must survive rebuilds and moves.
- The survey writes a fence to the batch log at QUORUM, and scans again. A replayer that finds the fence above its entry cannot tell whether another replayer has started below it. A mark for that is the `STARTED` of the old bug.

**Why not the metadata log.** It can take that decision: the watermark becomes a metadata change with a precondition, and the replayer of an old entry first invalidates the running survey by a change of its own.
With a table of `gc_grace_seconds = 0`, that is an epoch about every 10 s, for as long as a member is absent or else for ever. Every epoch is a sync on every node, and restarts the confirmations of restarted disks.
Purging and old replays would also need the acceptors. It remains possible as a fallback on top of the survey, and would remove the cost below.

**The cost, and what limits it.** A logged batch was already refused if a timestamp is half a grace period old. The promises therefore lie half a period ahead of the purge horizon, and a stalled survey has no effect for that long.

| Grace period | One absent member stops purging in all ranges after | Before |
|---|---|---|
| 10 days, the default | 5 days | Only in its own ranges |
| 30 s, the minimum | At most 15 s | Only in its own ranges |

One unfinished batch, or one range whose watermark stands still, has the same effect. The tombstones of the batch log have no margin. Counter tables and ballots are not held.

## How the reports travel

| Option | Verdict |
|---|---|
| Each node gossips its watermark | Every node then stores and forwards a changing value per member, where an idle node now sends three pings |
| One node asks all members | Chosen: two messages per member and round. Nothing is stored, and two surveys at once are harmless |

Each shard could scan its batch log for every report. Instead it reports from the entries that the replayer keeps in memory, which are complete up to the watermark at the last scan.

## A changed grace period

A first draft released one time for all tables, and derived each horizon from the current grace period. That is wrong after a lowering: an entry admitted under the longer period has older timestamps.
So each coordinator promises timestamps per table, and keeps its promise after a change. The pause after a lowering became unnecessary, and ends with protocol version 6.

## Paused replayers

A first idea was that the replicas' floors suffice against a replayer that wakes after the batch is finished. They do not: one replica may have purged while another, with a lower floor, admits the write,
and a pull above an HLC time need not bring the older tombstone with it. So a replay has a lease on its HLC times, and a release waits for the watermark to pass it.
This rule, and the second drained round, rest on reasoning. The scenarios with a paused replayer and with delayed writes pass, but none is known to fail without the lease: a paused node also stalls the survey.

## Snapshots

Finished entries that a snapshot retains could hold the survey too. A killed snapshot would then stop purging for two hours. Instead each part carries its replay floor.
A mutation above it is safe to write, and one at or below it belongs to a batch that was finished before the capture.

## Entries of the previous release

Their tables may have purged past them, and each node has done so up to another time. The survey spreads the highest floors, and an old entry waits for those.
A node that starts in a cluster of version 5 purges nothing for a minute, so that an upgrade that stops all nodes loses no entry. Holding for the whole upgrade would have made a mixed cluster purge less than before.

**Limits.** An entry that the previous release abandoned stays abandoned. A node that misses the epoch of version 6 purges as before until it gets it.
If that takes half a grace period while its watermarks advance, a batch can be abandoned, with the warning.
