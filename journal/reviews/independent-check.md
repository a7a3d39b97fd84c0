# The independent fault check

## Problem

The simulator shares its authors' assumptions, and one machine cannot lose power while its clients keep running. This
check was run by an operator who read the mission and `docs/`, but not the server's source, on separate machines.

## Promises, and how each is judged

| Promise | Source | Judged by |
|---|---|---|
| A QUORUM write survives crashes and restarts | Mission | `LOST_WRITE`, after power losses that drop unsynced writes |
| A write at ONE survives unless its disk is lost | Guarantees | The `intact` history, judged without `--disk-lost` |
| A QUORUM read sees earlier QUORUM writes and never goes backwards | Mission, guarantees | `STALE_READ`, `NON_MONOTONIC_READ` |
| One deterministic winner ends on every copy | Mission | Final reads through each replica, and `tutti verify` |
| A delete never reappears | Mission | `UNDONE_DELETE`, with a 30 s grace period and a longer outage |
| No false acknowledgement | Mission | `FALSE_ACKNOWLEDGEMENT` in six known outages; a client that reaches one rack must succeed at ONE only |
| A refused write never appears | Guarantees | `REFUSED_WRITE_VISIBLE` |
| A write to one partition is atomic | Guarantees | `PARTIAL_WRITE` |
| An empty or rolled-back disk is rebuilt before it answers | Guarantees | The same checks, and the node's log |
| A wrong clock costs time or a refusal | Guarantees | The same checks |
| A wrong clock expires nothing | Guarantees | From run 4: `zolt` with a TTL of 30 minutes, and clocks wrong by an hour |
| Once a QUORUM read has shown a write, later ones show all of it | Guarantees | From run 4: `NON_MONOTONIC_READ` in every cell of that write |
| LIMIT, paging, reversed reads and scans are right when replicas differ | Guarantees, CQL | From run 4: all checks, for each partition that they cover |
| Elements of collections resolve like cells | Guarantees | From run 4: a map element must equal the cell written with it |
| A full disk or overload costs a refusal only | Guarantees, runbook | From run 4: `REFUSED_WRITE_VISIBLE` and the other checks |
| Identical concurrent reads and full scans see every earlier QUORUM write | Guarantees | From run 6: all checks, on the patterns `HOT_PARTITION` and `FULL_SCAN` |
| A move continues after a crash of either end, and fails no request by itself | Operations | From run 6: each error's time, against the times of the kills |
| Any node accepts any request with a rack down | Mission | Error counts per window |
| Moves finish and copies converge once faults end | Guarantees | `tutti status`, `tutti verify` |

## Method of runs 1 to 3

Six two-core virtual machines in three racks, a seventh that joins, and two client machines, on a tunnelled network. Each
client runs checked `zolt` load at 3,000 operations/s and two `tutti bench record` processes at 700. The `intact` history
stops writing before the first disk is lost; the `whole` history covers everything. Both read back at the very end.

| Seconds | Fault |
|---|---|
| 28-31 | One node of rack 2 loses power |
| 48-85 | Rack 1 loses power, for longer than the grace period |
| 104-107 | All nodes lose power |
| 135-158 | Rack 1 and one client are partitioned from the rest; both sides write at ONE |
| 166-179 | Rack 2's packets to the other racks are lost |
| 179-190 | All three racks are partitioned from each other |
| 199-212 | Rack 3 is paused |
| 217-231 | Rack 3's clocks are wrong: one by +1 hour, one by -5 minutes |
| 248 | A node of rack 2 loses its disk and starts with `--replace` |
| 280 | A node of rack 1 starts from a copy of its disk taken at second 24 |
| 310 | A node joins; at 322 another node loses power |
| 350 | The first seed is decommissioned |

A restart takes 15 to 25 s on these machines, so most faults begin before the previous one has been repaired. Two wrong
clocks at once, and the overlap of the two lost disks, go beyond the documented fault model.

Not covered: full disks, failed syncs, corrupt blocks, packet loss and reordering, TTLs, collections, `remove-node`, TLS.

## Run 1: commit ef22459

| Load | Requests | Succeeded | Wrong answers |
|---|---|---|---|
| `intact` history | 314,472 | 238,181 | 0 |
| `whole` history | 517,560 | 430,059 | 0 |
| `zolt` | about 2,250,000 | about 1,870,000 | 0 |

`tutti verify` found 1,063,548 rows identical. The isolated client completed 1,929 requests at ONE and none at another
level. The old disk was detected within a second of rejoining, by a log position that a peer had witnessed.

Every safety promise held. Availability was worse than the documents suggest:

| Finding | Evidence |
|---|---|
| Restarted replicas became readable slowly | With 30 MB per node, some ranges were still unready 12 s after all ports had reopened. The next partition then made 15 to 35% of the majority side's QUORUM requests fail. The cause is in [fleet-scale](../measurements/fleet-scale.md) |
| A node whose peer rack died during its restart answered no reads for 20 s | `ReadFailure` until it was vouched for |
| A rebuilding node acknowledges no writes | The rebuild took 48 s, and QUORUM writes failed while a second replica was down |
| The one-way partition failed up to half of the requests | First blamed on the failure detector. Later runs suggest that the unready ranges were the cause |
| `tutti status` showed negative hint counts | -24,278 |
| Nodes logged neither a peer's failure nor a wrong clock | |
| `tutti status --host NAME` was refused by the admin port's `Host` check | Only addresses worked |

## Runs 2 and 3: commits b1ea11f and 813e60b

The plan, load and seeds are those of run 1. Run 3 followed the last correctness fix.

| Load | Requests, run 3 | Succeeded | Wrong answers, run 2 | Wrong answers, run 3 |
|---|---|---|---|---|
| `intact` history | 314,492 | 239,042 | 0 | 0 |
| `whole` history | 517,593 | 436,415 | 0 | 0 |
| `zolt` | about 2,250,000 | about 2,020,000 | 0 | 0 |

Every safety promise in the table above held in both runs. In run 3 `tutti verify` found 1,064,048 rows identical, the
isolated client completed 1,897 requests at ONE and none at another level, and the old disk was detected and rebuilt.

An outage is judged from 2 s after its step began. In run 2 that margin was 3.4 s, because a partition took 3.3 s to apply.
In run 3 the one-way partition took 7 s to apply, so it may have lasted only 6 s.

| QUORUM traffic of the client on the majority side, run 3 | Errors |
|---|---|
| Power loss of a node or a rack; lost or old disk; join; decommission | Only requests on closed connections |
| Partitioned rack; paused rack | 63 and 29 driver timeouts |
| One-way partition | 210 timeouts and failures |
| All nodes restart | Service resumed about 15 s after the start command |
| No majority anywhere | No success, but mostly timeouts: `Unavailable` comes only after about 10 s, once gossip declares the peers down |

Run 1's findings on readiness, hint counts, logging and host names did not recur. The rebuild now ended before the second
disk was rolled back, so these runs did not test two rebuilds at once.

Open: when the warm-up's scratch cluster closed, a convergence tick once ran after its storage had stopped
(`Sealer.raiseTo`, "the storage engine has stopped"). It cost a warning with a stack trace, and the node started normally.

## Runs 4 and 5: commits 663a733 and aa19b75

Reads of partitions under writes, scans, load shedding, transfers, placement and the internode protocol had changed
since run 3. The recorder neither paged, scanned nor reversed, and the load was far below capacity, so both were
extended first. Run 5 repeats run 4 after a change to the warm-up.

Six virtual machines of four or six cores (two or three shards) in three racks, two that join, and two eight-core
clients, on a tunnelled network. Before the first fault the saturated cluster served 32,000 operations/s in run 4 and
43,000 in run 5. Each client runs these loads, all with a 30 s grace period:

| Load | Operations/s | Purpose |
|---|---|---|
| `intact`, `whole` | 1,500 each | As before: both clients write the same cells, and the six outages are judged |
| `hot` | 4,000 | One recorder per keyspace, so no clock uncertainty; a sixth of the requests go to one partition. The second client uses only QUORUM, and its replication factor changes |
| `burst` | 40,000 offered for 12 s | All through one coordinator, to make it shed load |
| `zolt` | Saturation, 192 in flight | A tenth of the reads on one playlist; partitions of up to 1,000 rows; TTLs |

| Seconds | Fault |
|---|---|
| 42-45, 65-102 | A node, then rack 1, loses power |
| 120-132 | All disks are capped at 300 operations/s, and all nodes lose power |
| 165-242 | The three partitions and the pause of the earlier runs |
| 245, 470 | A keyspace's replication factor goes from 3 to 5, and back |
| 247-274 | Rack 3's clocks are wrong by +1 hour and -5 minutes; then one of rack 2 by -1 hour |
| 276-296 | Rack 2's packets are delayed, lost, duplicated and reordered, while a disk of rack 1 is full |
| 300 | `burst` |
| 330, 385 | A node starts with an empty disk; another with a copy of its disk from second 36 |
| 430-447 | Two nodes join, and another loses power |
| 480 | The first seed is decommissioned |
| 515-530 | A machine is destroyed, and removed with `tutti remove-node` |

An event is a request, or one partition of a scan. The counts are those of run 5.

| Load | Events | Succeeded | Acknowledged writes | Wrong answers, run 4 | Wrong answers, run 5 |
|---|---|---|---|---|---|
| `intact` | 1,238,305 | 976,102 | 346,361 | 0 | 0 |
| `whole` | 2,707,569 | 2,371,439 | 742,129 | 0 | 0 |
| `hot` | 6,787,279 | 6,098,006 | 2,031,132 | 0 | 0 |
| `burst` | 764,853 | 739,700 | 363,094 | 0, without final reads at ALL | 0 |
| `zolt` | | about 13,000,000 | | 0 | 0 |

No promise in the table above was broken. In run 5 `tutti verify` found 833,308 rows identical, `burst` got 24,885
`Overloaded` errors, and the isolated client succeeded in 3,132 events at ONE and none at another level. No node logged
an error; the destroyed machine's log was lost with it. Outages were judged from at most 0.6 s after their step ended.

The verdict on `burst` in run 4 was FAILED, through a fault of the recorder: with `--only-hosts` it sent final reads
through replicas to which it had no connection. It now skips those.

| Finding | Evidence |
|---|---|
| A restart under load takes 16 to 23 s | After all nodes had lost power, QUORUM reads got `ReadFailure` for up to 10 s after the first port reopened |
| A destroyed machine fails few requests, but for long | About 380 of 120,000 QUORUM requests got `DriverTimeout`, over 30 s |
| The Java driver can see one token on two nodes during ring changes | It logs `Multiple entries with same key` and keeps its previous token map. Seen once or twice per session; in run 4, just after the replication factor went from 5 to 3 |
| `tutti status` counts rows with an unexpired TTL as tombstones | 197,000 per rack remained after the load. Two such rows on an idle cluster show as 2, while real tombstones fall to 0 |

Not covered: failed syncs, corrupt blocks, expiry itself, TRUNCATE, snapshots, TLS, and data larger than memory.

## Run 6: commit 301b17a

Coordinators had begun to coalesce identical reads and to list several ranges at once, and transfers and cutovers had
changed. The recorder got two patterns for this. As a control, a `HOT_PARTITION` history from loopback was rewritten as
if each read had shared the result of one already in flight; the checker then reported stale reads and undone deletes.

### Faults at saturation

The plan, loads and seeds are those of run 5. Each client adds `same` (`HOT_PARTITION`, 5,000 operations/s) and `scan`
(`FULL_SCAN`, 300). Before the first fault the cluster served about 50,000 operations/s.

| Load | Events | Succeeded | Acknowledged writes | Wrong answers |
|---|---|---|---|---|
| `intact` | 1,233,328 | 954,961 | 342,216 | 0 |
| `whole` | 2,711,908 | 2,360,313 | 737,102 | 0 |
| `hot` | 6,708,521 | 5,987,238 | 2,017,382 | 0 |
| `same` | 5,625,979 | 5,002,166 | 503,088 | 0 |
| `scan` | 1,611,067 | 1,362,895 | 152,556 | 0 |
| `burst` | 699,613 | 659,915 | 324,472 | 0 |
| `zolt` | | about 12,100,000 | | 0 |

No safety promise was broken. `tutti verify` found 880,691 rows identical and no tombstone remained. The isolated client
succeeded in 2,635 events of `intact` at ONE and none at another level. Outages were judged from the end of their step,
without a margin. The old disk was detected, and no node logged an error; the destroyed machine's log was lost with it.

| Fault | Failed QUORUM requests of `hot`, `same` and `scan`, of about 15,000 a second |
|---|---|
| Power loss of one node; empty disk; old disk | 22 to 39 each, all on closed connections |
| Power loss of a rack | 1,445, all on closed connections |
| Power loss of all nodes | All, until the first ports reopened 20 s after the start command; then `ReadFailure` for 12 s. The last port took 42 s |
| Partitioned rack | None on the majority side. 261 `Overloaded` just after the heal |
| One-way partition | About 1,600 timeouts and `Unavailable` |
| No majority anywhere | All: timeouts and `Overloaded` for up to 6 s, otherwise `Unavailable` |
| Paused rack | 377 driver timeouts, and 157 failures as it resumed |
| Two wrong clocks during a change of replication factor | 92 failures, as the clocks jumped |
| One wrong clock; lossy network with a full disk; joins; decommission | None |
| `burst` | 5 `Overloaded`; `burst` itself got 36,077 |
| Destroyed machine | 824 timeouts over 40 s, 760 of them scans. Probably the driver keeps choosing a silent node for requests without a routing key |

### Ring changes at a fixed rate

At saturation, and between other faults, an error cannot be attributed to a move. A second cluster of four-core machines
therefore ran 14,300 operations/s at QUORUM on 2.9 million rows: `zolt` at 8,000, `MIXED` and `HOT_PARTITION` at 3,000
each, and `FULL_SCAN` at 300. Joiners used the default warm-up.

| Change | SIGKILL | Ranges moved for | Errors |
|---|---|---|---|
| 6 to 12 nodes at once | | 6 s | 0 |
| 12 to 6 at once | | 7 s | 0 |
| 6 to 12 | A source and a receiver of one rack, 2 s into the move | 19 s | 26 |
| `--replace-address` | The old node; then the new one, before its ranges were ready | | 9 at the first kill |
| The six founders leave | A source and a receiver of one rack, during the move | 24 s | 39 |

All 74 errors, of 7.3 million requests, were closed connections at the moment of a kill. There was no wrong answer in
4,684,139 recorded events (1,036,287 acknowledged writes) or in `zolt`, and 2,865,300 rows ended identical. The worst p99
of `zolt` in a 2 s window was 193 ms, and the median 16 ms.

A rehearsal on loopback ran `tutti verify` before its last move had ended, with 42 s of repair lag, and found 169
differences, as the runbook predicts. They were gone after the move, and the real run waited for convergence.

### Large values that a read does not select

These were checked on three loopback nodes only, with hints off and an uncommitted edit of the recorder: each write of
`b` also set a blob of up to 16 KiB, which only reads of whole partitions selected and compared. One run had four kills
and one had five pauses, with 786 read repairs. Their 202,002 events held no wrong answer, and copies ended identical.

Not covered: failed syncs, corrupt blocks, expiry itself, TRUNCATE, snapshots, TLS, data larger than memory, and drivers
other than Java's. The record does not show how many reads the coordinators coalesced.

## Run 7: commit a252883

This repeats run 6's faults at saturation, with the same plan, loads, seeds and machine sizes, after fixes to the rebuild
of a rolled-back disk, to membership and to read buffers. It was run once.

| Load | Events | Succeeded | Acknowledged writes | Wrong answers |
|---|---|---|---|---|
| `intact` | 1,231,656 | 971,715 | 349,503 | 0 |
| `whole` | 2,713,970 | 2,388,127 | 742,577 | 0 |
| `hot` | 6,710,918 | 6,033,706 | 2,029,923 | 0 |
| `same` | 5,615,576 | 5,029,772 | 504,421 | 0 |
| `scan` | 1,611,065 | 1,362,932 | 153,457 | 0 |
| `burst` | 578,047 | 578,047 | 283,258 | 0 |
| `zolt` | | | | 0 |

No safety promise was broken. `tutti verify` found 883,523 rows identical and no tombstone remained. The isolated client
succeeded in 2,904 events of `intact` at ONE and none at another level. The old disk was detected and rebuilt, the joins,
the decommission and the removal finished, and no surviving log holds an error. The empty and the old disk failed 24 and
16 QUORUM requests of `hot`, `same` and `scan`, all on closed connections.

`burst` got no `Overloaded` this time: its clients reached their own limit first (`ClientOverflow`). Refusals under
overload were therefore judged only on the few that other loads received.

Not repeated: the ring changes at a fixed rate, and the large unselected values. The plan does not roll a disk back during
a change of replication factor, which is the case that a252883 fixes; `MetadataRollbackTest` scripts that.

## Runs 8 and 9: commits 062b81c and fd94ebd

The shared log, bounded files, fragments, restart proofs, movable shards, the memory budget and schema fencing were new.
The promises above were judged again, with these:

| Promise | Judged by |
|---|---|
| QUORUM returns when two racks return, with or without markers | Errors per second, after two power losses of all nodes |
| An old disk gives no stale read while the other holder of its writes is cut off | All checks. The image keeps the inode of `cluster/identity`, and the marker is removed |
| `shards` can change at a restart; a full disk still starts | All checks, and `tutti verify` |
| No statement succeeds by an older schema | A probe: after `TRUNCATE`, a dropped column, a recreated table or a new default TTL, it reads and writes on open connections to every node, paused ones too, at ONE and QUORUM |
| A large row keeps each write whole | A probe: rows of up to 2.9 MB, written 18 map elements at a time, are compared with a model |
| A clock jump of all nodes ends within 30 s of its correction, and purges nothing early | Errors per second; `UNDONE_DELETE`; `zolt` with a TTL of a day |
| Legal load stops no node, and small requests pass large ones | `tutti bench hostile`, beside a recorder |
| Any schema, and expiry | `varied` seeds 104, 108, 109 and 110; 108 has a TTL of 20 s |

As a control, the schema probe reported wrong answers when its `ALTER` statements were left out, and the row probe on a
table that held an earlier run's rows.

### Plan

Three clusters of four-core virtual machines ran at once, with 2 GiB heaps, three shards (four on one node) and a round
trip of 3 ms. A and B had six nodes in three racks, three eight-core clients, and 500 s of saturation, about 30,000
operations/s when healthy: `zolt`, two `varied` seeds, the histories `whole`, `hot` (QUORUM only), `same` and `scan`, and
the probes, mostly with a 30 s grace period. B had 16 MiB memtables. C had three nodes and one client.

The errors are those of run 9's `hot`, 3,000 requests a second (2,000 on C), within the step's six-second windows. "Converged"
is when every node's repair lag was under 10 s again, to 6 s.

| Seconds | Fault | Failed QUORUM requests | Converged |
|---|---|---|---|
| A 15-18 | A node loses power | 9 closed connections | Within 30 s of its start |
| A 48-85 | A rack loses power and its markers | 18 closed connections | 29 s after its start |
| A 114-160 | Disks capped at 300 operations/s; all nodes lose power and markers; two racks start at 124 | All until 11 s after the start; none from 14 s | Not in the 30 s before the next fault |
| A 190-218 | All lose power, and keep their markers; another two racks start at 193 | All until 9 s after the start; then nearly all reads got `Overloaded`; none from 15 s | The lag was 15 s at 252 |
| A 248-268 | A rack and a client are cut off | 44 driver timeouts on the majority side | |
| A 268-292 | One-way partition; then no majority anywhere | About 2,200 timeouts; then all, until 1 s after the heal | |
| A 304-317 | A rack is paused, during schema changes | 30 driver timeouts | 13 s after it resumed |
| A 326-350 | One clock +3 days; another -5 minutes | None | |
| A 360-387, 418-426 | All clocks +1 hour; -10 minutes | `IsBootstrapping` for 20 s after the first jump and 20 s after its correction; for the 8 s of the second | |
| B 22-62 | A disk is full during schema changes; the node loses power and starts on it | 17 closed connections | 10 s after space returned |
| B 76-92 | A rack loses power, and starts with 4 and 1 shards; the first again, with 2 and no marker | 20 closed connections | 28 s after the last start |
| B 127-144 | An empty disk; power loss during its rebuild | 9 closed connections | 18 s after the last start |
| B 196-230 | Rack 3 is cut off; a node of rack 1 returns with its disk of second 6; rack 2 is cut off in place of rack 3 | Half, mostly `Unavailable`, from 204 until the heal: that node's ranges had no quorum | 10 s after the heal |
| B 272-309 | Two nodes join; a source is killed during the move, and a joiner loses power | 18 closed connections | 27 s after the last start |
| B 345-421 | Factor 3 to 5 and back; the first seed leaves; a node loses power and is removed | 1 closed connection | 23 s after the removal began |
| C 212-252 | Two pauses, of 9 and 18 s, during schema changes | 26 driver timeouts | |
| C from 270 | `tutti bench hostile` | 49,940 of 196,907 reads, nearly all `Overloaded`; 41 writes | After the load |

### Results

| Run 9 | Events or operations | Succeeded | Acknowledged writes | Wrong answers, runs 8 and 9 |
|---|---|---|---|---|
| Histories of A | 6,656,379 | 4,996,164 | 1,340,837 | 0 |
| Histories of B | 6,653,753 | 6,313,332 | 1,653,876 | 0 |
| History of C | 756,073 | 653,333 | 285,383 | 0 |
| `zolt` and `varied` on A and B | | about 14,100,000 | | 0 |
| Schema probe: 405 changes | 4,886 | 3,634, 77 of them after waiting over 2 s | | 0 |
| Row probe: 2,305 reads | | | 18,251 | 0 |

Run 8 had 14,070,135 events. In run 9 `tutti verify` found 906,083, 933,712 and 839,185 rows identical. The isolated
client succeeded in 4,548 events at ONE and none at another level. Seven outages of A were judged for false
acknowledgements. The old disk was detected, and no node exited unless the plan made it. Nodes ran their shards on one
to four threads as the load changed.

On B, run 8's first `tutti verify` failed with one difference and six comparisons with the node under removal, because
the moves had not ended. It passed once they had. Run 9 waited for the moves first.

| Finding | State |
|---|---|
| A node with one shard, its loop at 89%, made no progress in a catch-up for 54 s. Moves and the repair lag waited until the load ended | Run 8, and reproduced by a change of factor alone. Not in run 9 |
| Beside `hostile`, another client's reads of at most eight rows get `Overloaded`: 19% in run 8, 25% in run 9, and over 90% in the worst six seconds. `hostile` itself passed; its own bystander sends far fewer requests | Open |
| With 22 keyspaces on an overloaded host, commit 89c4a09 had an idle repair lag of 25 s, and took 205 s to rebuild 25 MB | Not repeated. The idle lag of runs 8 and 9 was 9 s |
| Most starts logged errors with stack traces from the warm-up's scratch cluster | 395 such lines in run 8, and 5 in run 9 |

### A capped disk

C ran `zolt` at 10,000 operations/s in run 9, without an error. The ranges are those of ten-second windows, in ms.

| Disks capped at 3,000 operations/s | Windows | Read p50 | Read p99 | Write p50 | Write p99 |
|---|---|---|---|---|---|
| None | 5 | 5.0-5.9 | 10.7-13.6 | 5.3-6.5 | 10.8-13.9 |
| One node's, for a minute | 5 | 5.1-6.1 | 10.6-12.4 | 5.6-6.6 | 10.7-12.4 |
| All three, for 35 s | 3 | 6.7-6.9 | 14.2-14.8 | 7.3-7.6 | 13.6-14.3 |

QUORUM can hide one slow replica, so the last row was added. Its rise is not clearly the cap's: reads rose as much, the
half-capped window after it had a p99 of 14.5, and the hypervisor withheld up to 5% of the client's time. In run 8 one
capped disk changed nothing either: p99 was 7.1 to 9.0 ms throughout.

Not covered: failed syncs, corrupt blocks, packet loss, silent loss of a machine, real reboots (the marker was deleted
instead), roles, TLS, snapshots, upgrades, data larger than memory, and drivers other than Java's. The record does not show whether
a fill copied files or streamed rows.

### The sweep

Seeds 31000000 to 31099999 ran on commit fd94ebd, on ten eight-core machines in 13 minutes. They checked 14.6 million
acknowledged writes and 47.3 million reads. **Thirteen failed**, and each replays. The check did not diagnose them.

| Failure | Seeds | The traces share |
|---|---|---|
| `copies differ below the watermark` | 31026138 | A block-level old disk, and changes of the shard count on all nodes before it was detected |
| `a role without the right was served` | 31036295, 31041802 | An old disk |
| `a statement acted by an outdated schema` | 31012730, 31071992 | An old disk |
| `no progress: nodes are not serving` | 31005315, 31012678, 31072877, 31092107, 31097105 | `RemoveNode` is proposed without end |
| `no progress: the ring is changing` | 31010759, 31026415, 31091094 | A member that stays `LEAVING` |

## Run 10: commit 914911b

This commit gave background work a share of a saturated thread. A and B repeated most of their faults in 270 s, under
350 s of the same load: not the full disk, the single node's power loss, the restart of all nodes with markers or the clocks that
run behind. A new probe compared 27,681 QUORUM reads with `ALLOW FILTERING`, most with a `LIMIT`, with a model, and found no wrong answer.

**Seven of the eight histories passed, and `scan` on A failed with 28 `PARTIAL_WRITE`.** The ten printed examples are from one
QUORUM scan of 7,315 rows, which took 11 s while a rack was paused. It shows a write to all eight rows of a partition in
the last row only.

The checker was wrong: it took a read with the default page size for one page. Sorted by token, the history has 4,993 rows
before that partition, so its seventh row is row 5,000 and ends the driver's default page. The write began 10.72 s into the scan,
between the pages: the newest value in the first page was sent at 10.71 s, and the second shows one from 10.77 s. A second scan,
which has the other 14 reports, ends its page at the same row. With those two page ends marked, the history passes.

Two guesses were wrong. The split seemed to be at row 7,182, because the recorder lists partitions that were created during a scan
last. And the page did not end after 500 ms, which happens only between partitions.

The recorder now marks each row that ends a full page, and the checker demands whole writes between those marks. That is stricter
for small pages, which were judged row by row. A page that ends early gets no mark, so it must still not split a write.

There was no other violation in 8,606,629 events (2,085,250 acknowledged writes), in 7.7 million operations of `zolt` and
`varied`, or in the probes. Copies ended identical, and no node logged an error. QUORUM returned fully 17 s after two racks
were started. With a one-shard node at saturation, the changes of factor, the decommission and the removal each ended within 20 s, and the join within 40 s.

## Run 11: commit 12d806f

All promises above were judged again, with these:

| Promise | Judged by |
|---|---|
| A copy of the files is always recognized, also behind a partition; so is an image from long after a peer's last contact | All checks, on B |
| Writes at ONE to an old disk that started alone reach every copy | A probe writes unique keys at ONE through each node of C. Later each node is cut off and lists its own copy |
| A coordinator that was paused across `DROP` and `ADD` of a column, `TRUNCATE` or a new default TTL acts by the new schema | The schema probe, with statements sent to the paused node |
| QUORUM returns within 15 s when two racks start after a power loss of all nodes, and when two nodes restart with a rack down | Errors per second |
| No clock fault outlasts its correction by more than 30 s | Errors per second; `zolt` with a TTL of a day; the schema probe |
| A rolling restart fails no request | Errors of the Java driver on C |

The machines and loads were those of run 9, for 630 s and with a new plan. C also ran `zolt` at saturation, `whole` and the
probes. Healthy clusters served about 30,000 operations/s (C: 18,000). The errors are those of `hot`, 3,000 QUORUM requests a second.

| Seconds | Fault | Failed QUORUM requests |
|---|---|---|
| A 40-100 | A node, then a rack, loses power | 490 closed connections, and 3 others |
| A 136-176 | All lose power and markers; two racks start at 140.4 | All until 13 s after the start; none from 14.6 s |
| A 208-241 | All lose power and keep their markers; another two racks start at 211.5 | All until 9 s after the start, then many reads `Overloaded`; none from 14.5 s |
| A 271-305 | A rack is down, and two nodes of the others are killed and started | Three quarters, for 9 s |
| A 334-378 | A rack and a client are cut off; one-way partition; no majority anywhere | 35 driver timeouts; about 2,100 timeouts; all, until 2 s after the heal |
| A 391-437 | A rack is paused; one clock +3 days and another -5 minutes | 30 driver timeouts |
| A 462-466 | All clocks +1 day | `IsBootstrapping` for those 4 s |
| A 501-526 | A full disk, and another rack's packets delayed, lost, duplicated and reordered | None |
| A 547-577 | All clocks +1 hour, and all nodes are killed and started | Until they had started; `IsBootstrapping` for 21 s after the correction |
| B 43-150 | Rack 3 is cut off; a node of rack 2 is copied, and restored after 60 s; rack 1 is cut off in place of rack 3 | Half, from the kill until the heal |
| B 176-194 | A rack loses power, and starts with 4 and 1 shards; the first again, with 2 | 12 closed connections, 1 timeout |
| B 225-297 | As at 43, with a block-level image and no marker | The same |
| B 326-415 | An empty disk, and power loss during its rebuild; two nodes join; a source restarts with 3 shards, and a joiner loses power | 11 closed connections, 3 timeouts |
| B 466-584 | Factor 3 to 5 and back; the first seed leaves; a node loses power and is removed | 6 closed connections |
| C 50-86 | Two pauses during schema changes | 70 timeouts |
| C 118-312 | Three times all lose power, and one starts alone on an old disk: copied files; an image; an image with its marker | All, until its peers had started |
| C 393-490 | Rolling restart | None |
| C from 501 | `tutti bench hostile` | 7 timeouts |

The eight histories of A and B and `hot` of C passed, as did 21 million operations of `zolt` and `varied` and the row probe. All
histories hold 22,291,299 events, with 4,834,454 acknowledged writes. `tutti verify` found about a million rows identical in each cluster, and the
three listed copies of C were equal. The isolated client succeeded only at ONE. No node exited by itself, and only the full disk was logged as an error.

**Two promises were broken:**

| Finding | Evidence |
|---|---|
| A schema change kept the error of clocks that were all wrong | After `DROP` and `ADD` of a column under clocks an hour ahead, all six QUORUM writes of the schema probe were acknowledged and read as null. A repetition showed the same 40 s after the correction, and that a table whose grace period had changed meanwhile refused every write |
| An image that was restored with its marker did more harm than the guarantees stated | The first peer's gossip confirmed its clock 4.5 s before that peer's shards revealed the rollback. Meanwhile reads at ONE missed writes acknowledged at ALL, so **`whole` of C failed** with 80 violations; without those reads it passes. The rebuild then discarded all 247 writes that the node had acknowledged to the probe at ONE. The other two old disks lost none |

Beside `hostile`, the second client no longer got `Overloaded`, but its slowest paged reads took 44 s and the repair lag grew to 65 s.

## Runs 12 and 13: commits eca781f and 0e3defa

Both repeat run 11, and run 13 followed the last change to the product. A second schema probe on A sends its changes at ALL and checks at ONE
too, through the partitions. Another changes a column and a grace period under the wrong clocks, and writes 32 s after their correction.
Run 13 also kills a node during the change of factor.

| | Run 12 | Run 13 |
|---|---|---|
| Events of the ten histories | 22,268,959 | 22,297,554 |
| Acknowledged writes among them | 4,821,965 | 4,897,753 |
| Wrong answers in them at QUORUM or ALL; false acknowledgements | 0; 0 | 0; 0 |
| Wrong answers at ONE, all from the image with its marker | 28 | 39 |
| Operations of `zolt` and `varied`, with no wrong answer | 21.0 million | 21.8 million |
| Schema probes: changes; statements; hidden writes | 336; 4,280; 18 | 334; 4,253; 15 |
| Rows that `tutti verify` found identical | 3,054,444 | 3,073,399 |
| Last QUORUM error after two racks start, without and with markers | 13.5 s, 11.5 s | 13.2 s, 13.0 s |
| Errors after two nodes are killed and started with a rack down | For 7 s | For 6 s |
| Errors after the correction of all clocks: +1 day for 4 s; +1 hour for 30 s | Under 1 s; 21 s | Under 1 s; 21 s |
| Errors of the rolling restart | 0 | 0 |
| Driver timeouts on the majority side of a partition that also cuts the client off from a rack | About 8,700, not diagnosed | 32 |
| Beside `hostile`: slowest paged reads; repair lag | 40 s; 24 s | 44 s; 37 s |

The old disks behind a partition, the paused coordinators and the row probe gave no wrong answer. The listed copies of C were equal.
A schema change under wrong clocks no longer outlasts their correction. **Two cases remain**, and the guarantees now state both:

| Case | Evidence |
|---|---|
| While all clocks are an hour ahead, `DROP` and `ADD` of a column still hide later writes to it | To the nodes, a correct timestamp is then an hour older than the drop. Such a write is acknowledged and stays null after the correction. All hidden writes of the probes are from that half minute |
| An image with its marker still serves when a peer begins to start, although the marker now waits for starting peers | The peers had been down at its own start. It served for 2.1 and 4.1 s, and its rebuild discarded 121 and 217 writes that it had acknowledged to the probe at ONE. **`whole` of C failed** in both runs, and passes without the reads at ONE of those seconds |

### A failure of the measurement

In run 13 `whole` of B, which has two recorders, first **failed with 25,912 violations**, at the usual clock uncertainty of 50 ms. That bound was false: reads
ended up to 73 ms before the other recorder had sent the write that they showed. The least such delay in each direction bounds the offset without any
assumption about the store. It grew evenly from 56 to 78 ms, on machines that had run for half an hour. With that line added to one recorder's times,
the history passes at an uncertainty of 10 ms, which is stricter. The same measure gave at most 44 ms on A, and 50 ms on B in run 12.

Not covered: failed syncs, corrupt blocks, silent loss of a machine, real reboots, roles, TLS, snapshots, upgrades, new addresses, user-defined
types, `import_mode`, data larger than memory, and drivers other than Java's.

## Review of changed tests

The tests and simulator checkers that changed between e818fc1 and 461e261 were read for relaxations. No seed count,
timeout or safety assertion of a fault test was reduced, and the simulator gained faults and checks. Four checks accept
more than they did, each after a change of design:

| Check | Change | Why it stands |
|---|---|---|
| The simulator's `Supervisor` | Also restarts a removed node whose known peers have all left | No address could tell that node of its removal, and [the cluster](../../docs/internals/metadata.md) documents the restart. Only `no progress` is affected |
| `PacedSchedulerTest` | Allows 1.5 times the minimum share, where it allowed 1.05 | Requests in the test are now slow only above that share, so the controller oscillates around it |
| `ConfigurationTest` | The heap bound omits the index cache | It now takes its memory from the partition cache, which the test asserts is larger |
| Storage's `ModelRun` | A listing may omit a partition that holds only purgeable data | It is now compared with the model, rows included, where it was compared with the engine's own scan |

### From 354daa0 on

| Change | Verdict |
|---|---|
| The simulator excused an [unnoticed old disk](simulator-findings.md#errors-of-the-simulator-itself) (28c0909, 1fdf375) | **Wider than the documented limit, and narrowed in f293f02.** The old check was wrong, since the design and the guarantees exclude this case. But any QUORUM read was judged as one at ONE, and no CQL statement was judged, whenever the node itself claimed a proof. Now some peer must lack a later position, and only what happened between image and restore may be missed. The three seeds that needed the exception still pass. Seeds do not check that the other holders are unreachable, or the window of 5 s; `DiskProofTest` checks the window |
| `SpaceTest`, with a snapshot's links (3875454) | **Lost its sustained writes, restored in 645b248.** The old test still passed |
| `DiskProofTest`, when the timed vote was reverted (89f20e1) | **Lost a safety test that still holds, restored in eca781f** |
| `PartitionChecker` and `HistoryCheckerTest` | The old check was wrong for a scan of over 5,000 rows. The new one is stricter for small pages, and equal otherwise |
| `DriverTest`: schema agreement after a kill | The old assertion raced with the driver's own reconnection delay. The statement just after the kill must still succeed, and agreement is asserted on the next |
| `DriverTest`: a healthy cluster before each scenario | Removes an accidental dependence on the order of tests |
| Driver timeouts of 20 s in `connectWithDefaults` and for gocql | No fault test lost a limit. The loads that must see no error do not use these sessions, and `StaleSchemaTest` has its own timeout. CI no longer shows that a cold cluster meets the drivers' defaults |
| `Sessions` defaults to QUORUM | The fault tests name their levels. The others expected a read at ONE to see an earlier write, which is not promised |
| `StaleMetadataTest` sends changes at QUORUM | Equal: that is how a change at ALL behaved before, and ALL has new, stricter tests |
| `tutti verify` requires only earlier writes, within 10 s | The old one reported rows with a write in flight. A copy that is incomplete below its watermark is not repaired in that time, so it still fails; a missed delete under load is tested |
| `ThreadCountPolicyTest` | Follows a deliberate change of the policy: a later first decrease, and 2 to 4 failed decreases where it allowed 4 to 7 |
| `PartCopyTest` | The same assertions on a real sorted file, and new ones on damage |
| `ManyRangeTombstonesTest`, `ModelRun`, `FormatCompatibilityTest` | Larger or further inputs, with the same assertions |
| `SimulatedDisk` counts hard links once | As a file system does |
| `UserTypeTest`, `AdmissionControlTest`, `TopologyEventTest`, `SchemaTest`, `ReadWriteTest` | Follow new behaviour, with assertions as exact as before |
