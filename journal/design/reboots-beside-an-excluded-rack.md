# Reboots beside an excluded rack

## Problem

Model-run tests on real nodes found two outages in which `tutti status` had said that the ranges `would survive the reboot`.

| Layout | Fault | Result |
|---|---|---|
| Racks of 3, 2 and 1 nodes | The second rack is excluded, and the single node reboots | 400 of 400 QUORUM requests failed after 120 s |
| Three racks of 2 | One rack is excluded, and another reboots | Every request failed after 90 s |

A rebooted replica uses an exclusion only once other acceptors that intersect every majority have confirmed its epoch. In both cases, the excluded rack and the rebooted nodes
were a majority. The status looked only at coverage. The simulator's check skipped its reboots under the same condition, so it could not find this.

## With three racks, one of two outages must remain

Rack A is excluded. C is cut off from A and B for a while, and then reaches B again.

1. A stays down, and B reboots with intact disks.
2. A returns. A and B decide A's inclusion, and acknowledge a write. A fails again, and B starts from images that were taken when C was cut off.

In the second history each range loses one replica, so it is within the fault model. B's disks and C's records of them are the same as in the first, and A is silent in both.
So any rule answers alike in both, and an answer in the second is stale. A safe system must therefore give up one of these:

- QUORUM after the first history.
- The write of the second history. That is QUORUM on A and B after a partition has moved from A to C, without any reboot.

`RackRebootTest` runs both. In each, QUORUM waits, and `trust-disk --not-restored` finds no evidence against the disks. After that override the first history returns the right value,
and the second the stale one. Letting B's fenced acceptors confirm each other, which would end the outage, fails the test of the second history.

| Attempt to refute it | Why it fails |
|---|---|
| A cannot be included after a power loss, since its own acceptor is fenced. The first draft of the test failed for that reason | B and C cannot tell a power loss from a partition or a killed process, after which A votes |
| A and B record the inclusion on more of B's nodes, or in its rack observers | All of B is rolled back |
| C leases the exclusion, and A and B include only after the lease has expired | Safe, and a mix of the two choices: a reboot that is shorter than the lease survives, and QUORUM after a moved partition waits for as long. A rack's power loss lasts minutes, and has no bound |
| The marker | A reboot erases it |
| Two acceptors in each live rack, or an inclusion that needs C | Safe, and the other choice above: if C fails during A's outage, A's return no longer restores QUORUM |
| Move the acceptors before a planned reboot | It is the other choice for that period, and does nothing for a power loss |
| A witness outside the three racks | It works, and is the case of four racks below |

The two choices are symmetric: after a second rack has failed, either the first rack's return restores QUORUM or the second's does. Tutti keeps the first, because a partition that moves needs no reboot,
and because the remaining outage ends with one command that loses nothing if the disks are intact. The other would need `recover-metadata`.

The same argument covers a rack of one node beside an excluded rack. An acceptor in the largest rack of 3, 2 and 1 nodes also waits, because three live acceptors of five cannot spare one.
Three there would give that rack a majority. A weighted quorum might avoid that, and was not built.

## What was changed

- `AcceptorQuorum` has the rule of the confirmation. The acceptors, `ExclusionProposer`, the status and the simulator all use it, the last three through `RebootTolerance`.
- The status names the nodes and the racks whose reboot would end QUORUM. During such an outage it names `tutti trust-disk --all --not-restored`.
- `AcceptorSelector` takes only live nodes if the usual choice would not survive the loss of a rack, and a live one would. That needs three live racks. It may reduce five acceptors to three until the outage ends.
- `tutti rolling-restart` counts no fenced acceptor.

**Cost.** Nothing per request. The selection needs protocol version 6.

**Tests.** `RebootToleranceTest` performs every reboot of a node or rack that the status permits, and requires that four racks permit all. CI runs four layouts. With `-Dtutti.maxLayoutNodeCount=7`
it ran 116 outages of a node or a rack, in all layouts of three to seven nodes with factor 3, without a failure. `OutageFaults` now reboots whatever the status permits, whole racks too.
