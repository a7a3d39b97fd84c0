# A node whose disk hangs

## The problem

A node with a frozen file system answers gossip, probes and the opening of a forwarding session, because none of them touches the disk.
Only the status page knew of the fault. Model-run tests on real processes found four outages, each beside a working quorum:
[increments](../bugs/disk-faults/hung-disk-blocks-counters.md), [conditional statements](../bugs/disk-faults/hung-disk-blocks-conditions.md),
[all requests through the node during a snapshot](../bugs/snapshots/snapshot-stops-hung-coordinator.md), and [the backup schedule](../bugs/snapshots/hung-disk-stalls-schedule.md).
The simulator missed them, because it accepted any refusal or timeout during a fault.

## What was built

| Part | Rule |
|---|---|
| `DiskHealth` | The disk hangs once a running sync is older than 3 s and than `requests.timeout`, and until the syncs are fast again or have stayed below that timeout for twice as long. The status page, `ForwardingServer`, `MetadataLease` and the steps of snapshots all ask this class |
| The planning view | A coordinator plans, routes and fences by the latest decided epoch without storing it, if only batch retentions differ, or if its disk hangs and the routes are the same |
| `StatementDelegator` | Another member executes a schema statement if this node's disk hangs, or if the statement needs a member that only this node cannot reach |

The probes still ask only whether a process answers. The node that has the fault refuses the work, so no peer keeps any state about it.

A fence with an epoch that is not stored is safe. The replicas check the fence against their own stored metadata, and cannot tell whether the coordinator has stored it.
`BatchExecution` reads the retentions from the planning view, which never goes back within a process and is at least
that of any fence. A restart forgets the epoch, and ends the batches of that process too. Their replay passes the fences again.

## Options that lost

These were judged by reading. None was measured.

| Option | Why not |
|---|---|
| The node exits, or announces that it is down | If all disks stall, reads would end too. It also needs a rule against flapping |
| End a counter round that waits for the disk | The next round would read an older cell, and lose increments |
| Send a write to another replica after a timeout | An increment could count twice |
| Limit a forwarded statement's wait for an epoch | Every statement would still wait that long, and increments need no epoch to get stuck |
| Gossip a hung disk | A protocol change and a second copy of the state, to save one round trip |
| Fence only the mutations of logged batches by the retention | A new flag in write messages, and batches through the node would still fail |
| Publish an epoch that only adds a retention before it is stored | A participant of a snapshot's cut could forget it in a reboot, and then serve a coordinator that deletes finished batches |
| Fail a snapshot's step as soon as the disk hangs | A stall of a few seconds would discard a long upload, or fail a snapshot with one replica. Steps wait four times as long |

## A wrong guess

The first version of `SustainedFaultTest` used the scenarios' probe interval of 200 ms. Without the fixes, only one statement failed in its two runs with schema changes:
the wait for an epoch lasts four intervals, which then left time for the next replica. The test now uses the production interval, and has no new epoch in its first 15 s.

## Random seeds

`SustainedFaultCheck` first ran on every layout, and 20 of 80 seeds failed, all with `Overloaded` under a limit of four requests in flight. One of 200 more got it from a replica with memtables of about 1 KiB, probably as back pressure.
One of 120 more got it because the log's backlog of 4,691 bytes exceeded that layout's limit of 4 KiB. The check now skips these three kinds of layout. It also demanded success at the ends of a broken link beside a paused node, which reach no quorum themselves; one of 160 seeds failed a first request there.

A review by another author judged these exclusions.

| Exclusion | Verdict |
|---|---|
| A limit of four requests in flight | Right. The check itself sends more requests than that, so the refusal is the configured behavior |
| Memtables or a log backlog below 64 KiB | Right for this check. A replica that refuses a write as overloaded is a second fault, and leaves no quorum. With a limit of 1 KiB, a few statements cause that. A sweep of 60 seeds ran the check only in such layouts, which are about half of all. None failed, so the exclusion is wider than it must be |
| The ends of a broken link beside a paused node | Right, since they reach no quorum themselves, and [look for a relay](relayed-messages.md) only after a failed probe. Only `servesCoordinatorThatAloneConnectsTwoLiveReplicas` covers such coordinators, beside a dead node |

Seed 94050477 of `OLD_DISKS` at 1ed95fd1d showed that second fault as a timeout. Its memtables held 1 KiB. One replica acknowledged a batch's mutation, the second refused it as overloaded, and the third's disk hung.
The coordinator does not send a write again to a replica that has refused it while another may still answer, so it waited out its timeout. Such a retry would have saved this write, but adds load to an overloaded replica. It was not built.
Seed 4420026 got the refusal itself beside a broken link, also with memtables of 1 KiB.

Two of those 160 seeds reported a `SERIAL` read that missed an update. `TransactionWorkload` had attributed the read to the table id that its node had stored, while the node, whose disk hung, had rightly planned it by a later `TRUNCATE`. The workloads now ask the planning view.

## Planning by an epoch that is not stored

At first the node refused its clients' statements after any schema change. Planning by the decided epoch seemed to need a second version of the metadata in the statement cache, the permission checks and the routes.
It needs only a second view: `ClusterService.getPlanningView` returns the same service with other metadata. The CQL front end and the coordinators get that view, and replicas, acceptors and repair keep the stored one.
That also replaced `DecidedEpoch` and the separate epoch of fences.

| Option | Why not |
|---|---|
| Publish the epoch to the whole node | Replicas, purging and exclusions rely on a published epoch being durable |
| Send the client's frames to another node | Sessions and prepared statements would have to move too |
| Let the proposer of metadata work on unstored epochs | Each background proposer repeats its change until the stored epoch has it, and would decide epochs without end. Delegating a statement leaves `Proposer` as it is |

## `TRUNCATE` beside a hung disk

A member must not serve the old table again, even after a reboot. A full disk records that in the name of an empty file. A hung disk records nothing, and afterwards equals a disk that lost power.
So such a member is unresponsive: `TRUNCATE` and `DROP` get `Unavailable`, and a revocation gets `WriteTimeout`. The error names the node.

### The attempt that was undone

Commit 58c006448 counted a hung member that had the change in memory and in its marker. `OverrideGuard` was to cover a reboot: after `trust-disk --not-restored`, a node stored no write
until it had the epoch of one proved or trusted peer. That assumed that all other members have stored the change. A model-run test on real processes found two histories, each in 2 of 2 runs.

| History | Result | Why |
|---|---|---|
| Node 3 of 4 hangs. Node 4 dies and is removed. `TRUNCATE` succeeds. After a power loss, nodes 3 and 4 return first, and the operator truthfully passes `--not-restored` | Truncated rows at QUORUM, and all 21 writes acknowledged at QUORUM were lost | Node 3 has not stored the removal either. Two members of its stored epoch lack the change, and each ends the other's wait |
| Node 3 of 3 hangs. `DROP ROLE` succeeds. Node 2 returns from an older image, and node 3 reboots | The dropped role logs in and reads at ONE, with no override | The guard began only with the override, and an unconfirmed node serves reads at ONE |

| Option | Verdict |
|---|---|
| Count the member only if the members are those that it has stored | Ends the first history, but not the second |
| Store the refusal at a majority of the peers | They already have the epoch itself. In both histories none of them runs |
| Serve nothing after any reboot until a peer's disk is proved or trusted | Ends reads at ONE after a power loss of all nodes while one stays down, which is far more common |
| **Refuse the statement** | Chosen. It costs availability, and gives no wrong answer |

In the second history, the two disks equal those of a power loss just before the change. So no rule can count a hung member, serve ONE after that power loss, and refuse these reads.

### Why planning by an unstored epoch has no such gap

This was checked by reading. The gap came from a promise to another node, and planning makes none: the node confirms only epochs that it has stored, so no statement succeeds because of what it plans by.
After a reboot it equals a member that was cut off since its last stored epoch. The writes that it coordinated were acknowledged by replicas that had stored their epoch.
`WriteSurvey` treats the timestamps of the earlier process as unknown for every table created before the restart, stored or not.

## What remains

- Statements that reach the node in the first 3 s of the fault can time out. So can those for a disk whose syncs all take 2 to 3 s.
- `TRUNCATE`, `DROP` and revocations fail while any disk hangs, as explained above.
- Once members or replica sets have changed, the node refuses its clients' statements with `IsBootstrapping`, and drivers send them to the next node.
  Routes could come from the decided epoch too, but the node has no liveness for a member that it has not stored, and a round of counters that waits for the disk would find itself no replica.
  So `ExclusionProposer` still excludes nobody while a live member cannot store an epoch.
