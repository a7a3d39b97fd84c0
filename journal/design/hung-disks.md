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
| `DiskHealth` | The disk hangs while a running sync is older than 3 s and than `requests.timeout`. The status page, `ForwardingServer`, `MetadataLease` and the steps of snapshots all ask this class |
| `DecidedEpoch` | If the latest decided epoch plans and routes as the stored one does, a coordinator puts it into its fences, and retains batches by it |

The probes still ask only whether a process answers. The node that has the fault refuses the work, so no peer keeps any state about it, and no message changes.

A fence with an epoch that is not stored is safe. The replicas check the fence against their own stored metadata, and cannot tell whether the coordinator has stored it.
The only new duty of that epoch is to retain finished batches. `BatchExecution` reads the retentions from the decided epoch, which never goes back within a process and is at least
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

## What remains

- Statements that reach the node in the first 3 s of the fault can time out.
- Once the schema or the roles have changed, the node refuses every statement of its own clients with `IsBootstrapping`, and drivers send it to the next node.
  To plan by the decided epoch, the statement cache, the permission checks and the recording of refused epochs would all need a second version of the metadata. That was not attempted.
- Once members or replica sets have changed, it refuses them too. They would otherwise time out for the changed ranges, and for all ranges during a snapshot.
  Routes could come from the decided epoch by the argument above, but the node also has no liveness for a member that it has not stored, and counters and batches judge majorities by the stored epoch.
  So `ExclusionProposer` still excludes nobody while a live member cannot store an epoch.
