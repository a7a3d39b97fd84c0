# The second independent check

A model that wrote none of the code checked commit 4c81c9fe, whose product code is that of 54c58fbd. It found no lost write and no wrong answer.
[The first check](independent-check.md) preceded transactions, counters, batches, exclusion and confirmation from memory.

## Method

Six nodes in three racks ran as separate processes on five shared cores, and a seventh joined. Each had an ext4 volume on a loop device.
A power loss shut that file system down without flushing its journal, so unsynced writes were lost. An old disk was a block-level image, from seconds to many minutes old.

The stock Java driver sent about 900 requests a second without retries, most to a random coordinator. Of the plain requests, 85% used QUORUM, and the others ONE or ALL.
A tenth came from a role with the background priority. A write was read again at once, within 8 s or within a minute. Every request was recorded with its times and its result.

Memtables had 2 MiB, and the partition cache 1 MiB. The nodes' files were evicted from the page cache every second. Half of the nodes had no block cache, and one had no io_uring.
The main table's grace period was 30 s. Most runs used 256 ranges, the serial collector and no warm-up.

| Fault | Details |
|---|---|
| Stops | SIGKILL of one or two nodes; SIGTERM; power loss of all nodes, after which one rack returns late |
| Pauses | 0.7 to 12 s; also with the process's clocks, which then lag until they are corrected |
| Partitions | Of racks, one-way and of random links, each replacing the last; a rack returns just as another is killed |
| Old disks | With and without the marker, while the only complete copy is cut off |
| Excluded racks | Beside a dead one: a reboot, an old disk and a replacement. Beside one that is cut off and still takes requests: an old disk |
| Ring changes | A join with a kill; a decommission with a pause; a replacement at a new address |
| A long catch-up | A rack returns to a backlog of 120 MB, and a node is paused and one is killed meanwhile |
| A mixture | Ten overlapping faults without a wait for recovery |

At the end, every table was scanned at ONE through each node, which repairs nothing. That was repeated after a power loss of all nodes, and after a snapshot, a `DROP` and a restore.

## The promises

These are from the mission and from [the guarantees](../../docs/reference/guarantees.md). The checker shares no code with the product.

| Promise | Rule of the checker |
|---|---|
| A QUORUM write is durable, and later QUORUM reads show it | Each row has at least the highest timestamp that was acknowledged before the read began |
| A write at ALL is seen at any level | The same for reads at ONE |
| QUORUM reads never go backwards | A read raises that minimum for all rows of each write that it showed |
| One response shows a write whole | The same within an unpaged response |
| `LIMIT`, slices, reversed reads, paging and scans are right | Every row up to the limit is judged, present or absent. Seven kinds of query on a constant table must give the exact result |
| A value is one that was written | Its checksum matches the write with its key and timestamp |
| Racing writes have one winner on every copy | Three writes with one timestamp end in the documented order. All final scans are equal, and `tutti verify` succeeds |
| A delete never reappears | A delete raises the minimum like a write, through purges and old disks |
| A TTL ends on time | A value is present until 1 s before its end, and absent after it. A clock fault adds the documented 2 s |
| A refused request has no effect | No read shows a refused write, swap, increment, append or batch |
| Conditional writes and `SERIAL` reads are linearizable | Swaps form one chain per key, which respects real time. A true condition is applied |
| A `SERIAL` read settles a timed-out conditional write | It is not applied after a read that missed it |
| A lease has one holder, and stays expired | No statement shows another state within its validity, or between two sightings |
| A logged batch is atomic | All three partitions or none at the end; all after a success or the write type `BATCH` |
| Counters count once, and deletes are ordered with them | Each increment has its own base-4 digit |
| Appends all survive, once and in order | Also if they are repeated with their timestamp |
| QUORUM is served after a reboot beside an excluded rack | At least 90% of the QUORUM requests succeed once the status says so |
| Copies converge, and moves finish | Within 240 s of each fault, without an operator |
| A restore has the snapshot's rows | The scans after it equal those before it |

These promises were not checked: schema and role changes under faults, the order of statements, responses above 16 MiB, the refusal of wrong client clocks,
full and damaged disks, the handover by a removed node, changes of the replication factor, snapshots under load, upgrades, and latency.

## Results

| Seed | Run | Requests | Refused | Outcome unknown | Violations |
|---|---|---|---|---|---|
| 1 | Every fault except pauses with clocks | 662,223 | 110,797 | 10,224 | 0 |
| 2 | The same, in another order | 708,004 | 124,737 | 9,781 | 0 |
| 4 | Every fault, with `cluster.min_grace` at 2 s, so that counters fold | 797,019 | 125,272 | 9,374 | 0 |
| 5 | Six of the faults, with the launcher's JVM flags, the warm-up and 4,096 ranges | 554,046 | 56,669 | 5,018 | 0 |
| 6 | Two of the faults, at about three times the rate | 295,780 | 34,563 | 6,625 | 0 |

Refusals are expected, since several faults leave no quorum and some requests use ALL. An earlier run of seed 1 ended on a wrong command of the harness, without a violation.
After 11 reboots, old disks and replacements beside an excluded rack, 33,598 of 33,602 QUORUM requests succeeded, in windows of 4 s.

The nodes' metrics show that the intended paths ran:

| Path | Count in the five runs |
|---|---|
| Reads confirmed from memory | 803,640 |
| Replica reads that waited for the disk | 1,022,120 |
| Batches finished by a replay | 4,327 |
| Conditional writes recovered by a later round | 2,073 |
| Counter cells folded | 8,987 |
| Mismatches in sampled reads | 0 |

## Checks of the checker

- It reported each of 30 violations that were planted in a recorded history, one at a time.
- With seed 3, after six pauses with clocks, all six disks were rolled back by 5 s, which the fault model excludes. The checker reported 42,421 violations of 11 rules, and none before the rollback.

## Code that was read

No way to a wrong answer was found in these changes.

| Change | Suspicion | Finding |
|---|---|---|
| Pooled block buffers | A buffer is reused while a read holds it | Each waiting read has a reference, and copies the block before it decodes it. A read thread gets no pooled buffer |
| Background statements | A page that ends early skips rows. A delayed statement uses a later `USE`, right or deadline | Such a page ends only between partitions. The keyspace and the arrival time are captured first, and rights are checked after the wait |
| Clock reports as messages | An old response confirms a new check | A response carries its start's id and its exchange's index |
| The closed client port | It stays closed | The wait is bounded. The longest start in the first two runs took 63 s |
| Restores that open fewer files | A needed file is skipped | A file is skipped only if its spans exclude the batch's scan |
| Late fixes of logged batches | A logged batch is reported as refused | Every failure after the entry's write becomes an unknown outcome |

## Recent edits of tests

| Test | Edit | As strict as before? |
|---|---|---|
| `ResumedMachineTest` | e5bba379 filters by the new message type | Yes. It drops the same requests, and no assertion changed |
| `ReplicaClockCheckTest` | e5bba379 and 86f24ef5 add a test each, and the filter covers both protocols | Yes. 86f24ef5 also narrows the simulator's `Client.hasEarlyExpiry`, but only by values that are never sent |
| `AccessControlTest` | 50aadf15 expects the new column of `LIST ROLES` | Yes, and it checks one value more |
| `TuttiServerTest` | bbd20685 passes the deadline's new argument | Yes. The four expected values are the same, and a new test covers the argument and the upper limit |
| `ProgressDeadline` | 87d1bf7d stops counting digests as progress | Stricter than 7f9747be, but **weaker than the fixed three minutes** before that commit |

`ProgressDeadline` still fails every permanent stall. But it counts the transfers of any node as progress, not those that the awaited step needs.
So a step that stalls for over three minutes and then ends can pass, while unrelated pulls repeat. The extension applies to every layout, but is long only with small pages on slow disks.
The limit has since been [replaced by one with a timer per range](../bugs/replication/backlog-pulls-exceed-deadline.md#the-limit).

## After the last fixes

Another model, which also wrote none of the code, repeated the check on commit ed19ab5c. It found no lost write and no wrong answer.
The runs shared a busy machine, and none was repeated after a failure.

### Faults under load

Both runs used the method above, with every fault and a new seed.

| Seed | Run | Requests | Refused | Outcome unknown | Violations |
|---|---|---|---|---|---|
| 3101 | 256 ranges, the serial collector, `cluster.min_grace` at 2 s | 626,235 | 96,118 | 8,949 | 0 |
| 3102 | 4,096 ranges, the launcher's JVM flags, the warm-up, `cluster.min_grace` at 30 s | 783,200 | 141,833 | 11,977 | 0 |

No wait timed out, and no node logged an error. In the phases without a fault, all 49,518 requests succeeded. Beside an excluded rack, 18,290 of 18,310 QUORUM requests succeeded.
The runs confirmed 380,735 reads from memory, replayed 1,972 batches and recovered 380 conditional writes. The first folded 6,248 counter cells. The second folded none, because its write window of 15 minutes outlasted the load.
The checker again reported all 30 violations that were planted, this time in the history of seed 3101.

A comparison of the checker with the guarantees found three gaps. A further script closed them on the same histories, and its two rules reported planted violations.

| Gap | Added check | Result |
|---|---|---|
| A lease that never expires would pass | No statement shows a holder more than 5 s after its first sighting, or 7 s during a clock fault | 0 violations in 16,100 sightings |
| An acknowledgement at ONE bound no read | A later read at ALL shows the write or delete, unless a disk was restored or replaced in between | 0 violations in 39,613 rows |
| A wrong `Invalid` counts as an allowed refusal | The errors were listed by class | No request got `Invalid` |

The promises that were not checked above remain unchecked, except for the upgrade. The faults include no damaged block and no lowered grace period, which are the subjects of the last two fixes.
Those changes, ed19ab5c and 48a8c6cc, were only read.

### The rolling upgrade

Three nodes with TLS and passwords were upgraded from 052ba24f and then restarted again, with two open sessions of each of [four drivers](upgrade-with-four-drivers.md).
All 71,226 rows, 7,924 deletes, 3,567 batches and 3,567 conditional writes were kept, and none of 3,931 refused keys appeared. A snapshot of the old release was restored exactly.

| Failed requests | Upgrade | Restart of the new release |
|---|---|---|
| Python without retries | 2 of 9,151 | 0 of 13,785 |
| First uses of a statement, Node.js | 11 of 902 | 0 of 922 |
| All other requests of the load | 0 of 79,078 | 0 of 119,139 |

The failures came while nodes of 052ba24f drained, and the changelog describes both kinds.

### The README's commands

Each ran in a network namespace with only loopback, and with Maven's dependencies already downloaded.

| Command | Tree | Cores | Result |
|---|---|---|---|
| `bin/tutti demo` | A fresh clone | 4 | Passed in 117 s, including the build |
| `bin/tutti demo` | The unpacked release archive | 2 | Passed in 90 s |
| `bin/tutti demo` | The same, without Maven on the path | 4 | Passed |
| `bin/test -o -pl core,testkit,storage -am` | A source export without `.git` | 4 | Passed in 128 s: 660 tests, of which 3 are expected failures |

The release archive has no `bin/test`, although the README in it offered that command without a condition. The README now says that the archive contains no tests.
