# The simulator and what it found

## No progress after changes of the shard count

| Seeds | Cause | Fix |
|---|---|---|
| 31072877, 31092107, 31012678, 31005315, 31097105 | An acceptor was lost for good, and every other node restarted with another shard count. Each waited for an epoch to record that; the restarted acceptors were fenced until a removal named the lost one; and only a started node accepted a removal | A waiting node accepts `remove-node --no-wait`, and the simulated operator uses it when no node serves. `LostAcceptorTest` |
| 31010759, 31091094, 31026415 | A fault of the simulator. A relocation proposed by an earlier start was decided late and stopped a `LEAVING` node, as designed. The supervisor took that for its exclusion and never restarted it | The supervisor recognizes that stop first, and restarts the node as it does any other member |

Letting a relocation declare the acceptors that are down as lost was rejected: only an operator knows that a disk is gone.
`SeededRunTest` pins the eight seeds. A waiting node's `status` and late relocations were [fixed later](../bugs/membership/waiting-node-unanswered.md).

## Problem

The design had been modelled for one cell, without crashes, ring changes, clocks or files. The bugs that matter need
several faults in the right order, which tests on real processes reach too rarely and cannot repeat.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where to cut | Mock each module's neighbours; or run the whole node on simulated I/O | The whole `DataNode`. Most findings below lie between two modules |
| Judging reads | Search for a linearization; or bound each cell | Last-write-wins makes each cell a register that only moves up, so a read is right if it shows a written atom at or above a lower bound. That needs no search, and takes about a tenth of a seed's CPU time |
| Choosing faults | All kinds in every run; or a random subset | A subset. With all kinds at once the cluster is mostly unavailable, and few requests test anything |
| Blocking tasks | Real threads under a scheduler; or atomic tasks | Atomic, with power loss at any disk operation inside one. Races between threads are left to other tests |
| The audit | On, or off | Off unless an operator action starts it, because it would hide a faulty round |

A seed runs about 54,000 events. The profile is flat: CBOR is the largest part, at a fifth, so it was not tuned.
With a growing young generation a sixth of the CPU time went to page faults, so `bin/simulate` fixes its size.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| `no progress`, 4 of the first 150 seeds | After a power loss of all nodes that also destroyed one acceptor's disk, the other acceptors waited for it forever, so its replacement could never be decided | An acceptor that a waiting replacement or removal names counts as having answered |
| `no progress`, 1 in 1,000 | A proposer that stopped between a decision and its broadcast left the epoch unknown until an unrelated proposal | Acceptors complete an accepted entry that stays undecided |
| `node stopped`, 3 in 100 | A node that started while a peer was down threw `ConcurrentModificationException`: a disconnect listener completed the start, which added a listener. The simulated and the real transport both had it | Copy-on-write lists |
| `no progress`, 3 in 1,000 | After a failed sync the page cache held the last log frame, marked clean. The restart replayed it and appended after it, and a later power loss left a hole, which cost a range its only copy | Recovery writes the last frame again |
| `a wrong clock served a request`, 1 in 300 | The time of a request was read on one loop, and the clock was checked on another, after it had been corrected | The clock is also checked before the hop |
| `read went backwards`, 1 in 6,000 | Read repair counted a replica that had *superseded* the returned atom, although it lacked that write's other rows. One QUORUM read showed half of a write and the next missed the other half | A replica counts only if it has the very atoms; otherwise it pulls the partition |
| `write partly visible`, 1 in 10,000 | A corrupt block held some rows of a write that no other replica had. The rebuild kept the rows in the neighbouring blocks and spread half of the write | Storage hides the block's partitions in the whole file. Discarding the whole range was rejected: it loses more when the copy is the only one |
| `node stopped`, 1 in 10,000 | A seed with stale metadata told a replacement that no member had the address, which is final | The seed has an empty change decided before it refuses |
| `no progress`, 1 in 20,000 | A decommissioned node restarted after every member that it knew had left too, and ran forever without learning of it | A node that sees no live peer asks its seeds for later epochs |
| `write partly visible` or `read went backwards`, 1 in 15,000 | A new replica admitted writes before its discard. A timed-out write that only it had superseded one cell of a later, backdated write; the discard removed the first and left the second incomplete | A copy admits no write until its discard is done; the write waits, as reads did |
| `no progress`, 1 in 50,000 | A decommissioned acceptor stopped as the only node that knew its last epoch, and the other two, restarted, waited for it forever | At first it stayed until a member confirmed the epoch, for up to a minute, which a crash defeated. Now it is removed only by an epoch that is decided without it |
| `no progress`, 1 in 100,000 | A disk restored from an old copy held a witness of a start that its peer had since lost in a rollback of its own. It fenced that healthy peer, and a range with two replicas was left without a whole one | A shard that finds a rollback starts its history anew, numbered above the lost starts; see below |
| `no progress`, 1 in 100,000 | A node was admitted a second time after its decommission, apparently by a request that had waited at a paused seed. That leaves a member without ranges or a process, for `remove-node` to clear | The seed has the joiner confirm that it still waits, and proposes the join only if no node admitted since then has departed. Skipping joins among the recent entries did not prevent it, and remembering former disks would grow the metadata forever |
| `no progress`, 1 in 30,000 | A decommission while two of four nodes were down left a single acceptor, to keep a live majority. The loss of its disk then stopped every change | Leaving acceptors stay in office when needed, and two live nodes take a third that is down |
| `no progress`, seeds 9019438 and 9070868 | `ADMITTED` nodes did not count as acceptor candidates, since that state was added. A decommission that left two placeable nodes and a joiner reduced three acceptors to one, whose disk had just been erased | `ADMITTED` nodes fill the acceptors up to three. They never increase the count from one, because they may not have started |
| `copies differ below the watermark`, 1 in 170,000 | A transfer's rows were delayed for seconds. Meanwhile their source, the only holder of an unacknowledged write, was rolled back and rebuilt. The receiver then imported a write that no round would spread | A receiver refuses rows once their source's incarnation has changed; see below |
| `copies differ below the watermark`, 1 in 5,000 once damage followed writes that only one replica had | A replica admitted a write, lost it to damage and pulled its peers, which had not received it yet. When one of them admitted it late, their totals were equal, since the rebuild had kept the lost write's hash. It first looked like a catch of a removed safeguard, until the seed was replayed with that in place | Only pulls advance a link until the seal has passed the writes from before the loss. A failed sync, and a range that returns after its discard, had the same gap. `RebuildTest` |
| Reasoning about a failed seed | Two nodes that had missed their removal saw each other alive, and so never asked their seeds | A node asks whenever it sees no live majority of acceptors |
| A log of a real shutdown | A tick of anti-entropy ran after storage had closed, and failed the loop | Convergence stops first. The simulator now stops nodes gracefully too |
| Seed 35085137 | A filling replica admitted two writes before the end of its discard was logged, and was killed. It discarded again, which took one write and left what that had not superseded of the other | The end of a discard is logged before the first write. `InterruptedFillTest` |
| Seed 34074620 | A scan found a damaged block after a graceful stop had closed storage, and the report failed the loop | A closed catalog refuses edits. `ClosingTest` |
| `a former owner keeps data` | A transfer committed its file after the range had moved away and been discarded | Cleanup waits for running imports |
| Sweeps | A read saw an atom that a filling replica discarded before the read repair; the seal clock mishandled an overflow of the monotonic clock | See [anti-entropy](../design/anti-entropy.md) |
| `bin/simulate scale` | Adding 100 nodes to 1,000 took one epoch per fill report, each a snapshot that every node encodes and syncs. The run was stopped at the 74th epoch, after 17 minutes of CPU | One acceptor collects the reports. Adding 15 nodes to 150 went from 21 epochs to 7, and 100 to 1,000 takes 6 |

The read repair bug refutes a sentence of the design: "the answer is on a majority" is not enough when a replica may
hold it only by supersession. It kept every cell monotonic, so only the check across a write's cells saw it.

### A witness of a repaired rollback

| Option | Why not |
|---|---|
| Ignore the witness of a peer that is itself rolled back | When each disk lacks the other's witness, nothing tells which is the old one |
| Remember the ids of the lost starts | Peers name only the last one, and an older disk names an earlier one |
| Compare the time of the witness with that of the rebuild | It would make rollback detection depend on clocks |
| Number the current start above the lost ones, and forget the history before it | Chosen. A witness older than the history was already taken to be on the disk, so no format changed |

### Rows that outlive their source's copy

The first fix compared the boot id in the source's last round message with that at the start of the pull. Reasoning about
the whole kind, an imported row that its source has lost, gave three more cases. Each failed as a script in
`StaleTransferTest` before the second fix:

| Case | Why the boot id missed it |
|---|---|
| The source is rebuilt after damage | It does not restart |
| A round request of the earlier start arrives late | It put the old boot id back |
| A read repair copies the row while rounds are cut off, and the source is then rolled back | The row was imported in time, but no peer had witnessed its position. The source took itself for intact, and the third replica's watermark passed a row that a QUORUM read had shown |

| Option | Why not |
|---|---|
| An incarnation number that rises at each start and rebuild | It must be stored, and a rollback makes it repeat |
| Let any pull by a rebuilding shard end the pulls from it | Two restarted shards end each other's pulls forever |
| Let an import make all peers scan again | They scan above their complete stamp, which may have passed the row |
| A random incarnation, and a count of its changes | Chosen. A pull is valid while the count stands, so a late message can only cost a retry. For the third case the receiver also logs the source's position before the rows |

The simulator gained a fault for this: a node keeps its writes to itself, its pages are delayed by most of their timeout, and
it is then rolled back or damaged. It found the bug of the totals above, and caught the removal of the witness at seed 3,628.
Removing only the check of the incarnation passed 2,500 seeds. The witness still refuses the rows of an earlier start, and
after damage the late page must hold whole partitions and go to the log, which most layouts make rare.

## A rollback that takes an epoch

Seed 9079951 failed with `copies differ below the watermark`. Nodes 2 and 3 adopted a higher replication factor and
admitted a write, while node 1 stayed at the old epoch. Node 2's disk was then restored to that epoch too. It rebuilt from
node 1 in the old replica set and raised its complete stamp past the write, which only node 3 still had. Pulls spread that
stamp. In a script with the cutover done, a QUORUM read missed an acknowledged QUORUM write (`MetadataRollbackTest`).

| Option | Why not |
|---|---|
| A rebuilding replica does not raise its complete stamp | It covers this seed only. The rebuild can end in the old replica set |
| Peers witness the epoch | The peer that can be reached may have been cut off before that epoch |
| Other acceptors confirm the epoch before the stamp rises or the rebuild ends | Chosen. The rebuild now also waits for those acceptors |

## A rollback that takes a seal

Seed 31026138 fails with `copies differ below the watermark`. Node 2 starts from a block-level old disk while node 3 is stopped
and node 1 waits to record a new shard count. Node 1 confirms the wall time but has no cluster clock, so node 2 resumes that clock
from the old seal, and admits writes with stamps that it had already sealed once. The rollback is detected later. The rebuild
discards up to the watermark and keeps the rest, while peers pull only above their complete stamps. Atoms between the two stay on node 2.

The first guess, that resharding drops the witnesses, was wrong: node 1's witness revealed the rollback after both had resharded.

Seeds 32021564, 32055421, 32061959 and 32033609 had the same cause, as a log of admitted stamps and discard bounds showed before
any code changed. Their shard count changes only kept a peer from supplying the cluster clock. All times are in seconds:

| Seed | The old disk admitted stamp | Its rebuild discarded up to | A peer's complete stamp |
|---|---|---|---|
| 32021564 | 2.84 | 1.5 | 3.1 |
| 32055421 | 1.41 | 1.4 | 1.5 |
| 32061959 | 2.27 | 0.4 | 3.2 |
| 32033609 | 1.84 | 1.8 | 2.6 |

| Option | Result |
|---|---|
| Discard up to each whole peer's complete stamp, and rebuild again when one reports a higher stamp | Never finished in many tests, since the rebuilding replica's own complete stamp spreads to its peers |
| The same, only for stamps above the replica's own complete stamp | Passed the seed and 600 others, but failed the script on 2 of 6 seeds, so it was not kept. Probably a peer with a lower complete stamp pulls the atom before the last discard |
| Discard up to a peer's seal, like a new member | Not tried. It drops writes that the peer may lack, so two restored disks could lose acknowledged QUORUM writes |
| Stamp the writes again, or let peers pull from the watermark, once the rollback is detected | Not built. A peer can import the atom before the detection, and the watermark can pass it meanwhile |
| Resume the cluster clock from the wall time | Not built. Clocks that are all a day ahead would then purge early |
| Admit nothing until every peer has checked the disk | Not built. A reboot with a rack down would be a write outage |
| Admit nothing until the marker proves the disk or the replica has adopted one peer's seal | Chosen. No complete stamp exceeds the seal of any replica, so one is enough. It costs one more round at a start without a marker |

That rule alone left two siblings, found by reasoning. Each fails as a script in `RolledBackSealTest` without its safeguard:

| Sibling | Safeguard |
|---|---|
| The peer that supplies its seal was stopped early. The third replica has a pair watermark with the lost start far above that seal, and raises its complete stamp to it once it has pulled the peer | `RestartTracker`: a shard's token changes when it sees a restart, and a changed token voids the pair watermarks of earlier exchanges. Capping each pair watermark by the other replicas' last known seals needs no token, but would delay every watermark by a round |
| A new member takes its first seal from the old disk | A fill starts only from a source that is readable or that all peers have checked |

Two cases remain, both inside the old disk that goes unnoticed. In one, the voucher has left the replica set by an epoch that neither it
nor the old disk knows. In the other, the marker was restored with the disk: on real nodes, such a node acknowledged 247 writes at ONE in the
4.5 s in which its only peer was still starting, and its rebuild discarded them. The marker now counts only while no unchecked peer is
starting. Always requiring a peer's seal would cover peers that are down too, but every node that restarts while its peers are down would then refuse writes at ONE.

With all three nodes killed, their markers removed and two started again, a QUORUM write and read had succeeded after 14.6, 12.7 and
12.7 s, of which about 4 s were the start of `tutti shell`, on a host with a load average of 43.

### Pulling does not confirm an epoch

With three copies, a restarted replica became ready by pulling both peers, although one of them knew a schema change that the disk had
lost. Only a lost table made a pull fail. With gossip to that peer cut, a QUORUM write to a dropped column was acknowledged
(`LostEpochTest`). Rounds now carry the epoch, and a replica whose own is unproven is not promoted while a peer reports a later one.

## Old disks in every seed

The five failures above came from 200,000 seeds, too few to show siblings. `--profile OLD_DISKS` restores an old disk beside a
cut-off, stopped or resharding node in every seed. A first version that only drew the existing faults more often did not find the
rolled-back seal in 3,000 seeds of the unfixed build; with the two new sequences it took 2,000. On the fixed build, 100,000 ordinary
seeds found no bug, and 40,000 of the profile found three:

| Seeds | Bug | Fix | Test |
|---|---|---|---|
| 42025466 | Two copies became three while one of the two was cut off. The other returned on a disk from before that, which no reachable witness revealed. The pair raised its complete stamps past a QUORUM write that only the third copy had, and that copy then discarded it | One of two replicas without a proof of its epoch neither raises its complete stamp nor counts as intact. With more copies, another one of the old set knows the epoch | `MetadataRollbackTest` |
| 42008838, 42030410 | A disk went back to before the end of a fill. A filling copy answers reads, because joint quorums do not rely on it, and it went on doing so after it had learned of the cutover again | A fill that the metadata has as reported becomes a rebuild | `MetadataRollbackTest` |
| 42021410 | A read had a write from its only holder. That node was rolled back and rebuilt before the read repair pulled from it, so the repair succeeded without the write, and a later read missed it | A pull reports the time since its source started or began a rebuild, and the read starts over unless that exceeds its own age. Asking the target again would cost every repair a round trip | `LostReadSourceTest` |

After these fixes, 60,000 new seeds of the profile passed. Of 100,008 ordinary ones, seed 34074620 failed, at a graceful stop.
On eca781ff, one of 100,000 ordinary seeds failed (35085137, in the first table), and two of 40,000 of the profile, which
[testing](../../docs/internals/testing.md#sweeps) lists. Both stay failures: one is the documented exception, and the other could be narrowed by logging
the end of a rebuild at once, but not closed. All 103 removals of safeguards were caught on that commit, none needing 3,000 seeds.

## Errors of the simulator itself

| Failure | Cause | Change |
|---|---|---|
| `no progress: a read at ALL fails`, 5 in 100 | The operator had raised the replication factor above the node count, where ALL is rightly refused | Recovery lowers the factor to the node count before its reads |
| `a wrong clock served a request` | Besides the bug above, the client read the node's clock outside the node's loop, even during a pause | It reads the clock in the task that sends the request, as the CQL layer does |
| `no progress: nodes are not serving`, 1 in 20,000 | A joiner's only seed was decommissioned before admitting it | The supervisor restarts such a node with current seeds, as an operator must |
| `no progress: nodes are not serving`, 1 in 30,000 | A decommissioned node had been kept from all later epochs until every node that it knew, and every seed, had left too. It stayed a joiner's only live seed | The supervisor restarts it with current seeds as well. Reaching it would need a durable list of former members |
| `copies differ below the watermark`, seed 9061791 | A node had the cutover's epoch, but its shard had not yet adopted it. The cluster counted as settled, while the inspection skipped that node and took its copy for empty | The cluster is settled only once every shard has the latest epoch |
| `MembershipException`, seed 9041202 | A decommissioned node was rightly refused by an epoch that no serving node had published yet, so the supervisor took the refusal for a fault | It judges that refusal once a serving node has the epoch |
| `a statement acted by an outdated schema`, seed 33092173 | A QUORUM read missed a write under all five conditions of the old disk that goes unnoticed: a block-level image across a reboot, taken about 1 s of running time after a stopped peer's witness, with the other holder down. Half of the restores were drawn without regard to that exception | The faults stay. A QUORUM read that begins or ends while such a disk is vouched for may miss what was written between image and restore, unless all peers had witnessed a later position. It was first judged as a read at ONE, which [excused more](independent-check.md#review-of-changed-tests). Not drawing those restores would have lost the far more frequent ones that witnesses reveal |
| The same, seed 42005423 | Under those conditions a QUORUM write went to a table whose drop the disk had lost, which the guarantees state too | While such a disk acknowledges writes unconfirmed, a CQL statement may act by the schema that was in force at the image |
| `acknowledged write missing`, seed 42012151 | A block-level restore was drawn as detectable, since the watermark seemed to have passed the image. The status had added the cluster clock's lag after a full stop | The lag is subtracted again |
| Five ring scenarios, once joiners were admitted without ranges | They took a serving joiner for one whose ranges were moving | They wait for the move to begin |
| The scenario of CASSANDRA-2434, once one acceptor collected fill reports | It stopped that acceptor when only it knew of the cutover, and allowed reads from just two nodes, which is no joint quorum | It waits until those two nodes know of the cutover |

## Wrong guess: uniform faults are enough

The first 4,000 seeds showed no wrong answer in a read or a copy, which was too good. Removing safeguards showed why:
without the seal, the wait after a restart, rollback fencing or epoch fencing, 200 to 300 seeds still passed. Loss and
partitions hit all traffic alike, so nodes declare each other down before their copies or epochs can differ for long,
and later writes to busy keys cover what went wrong. These additions followed:

| Addition | Effect |
|---|---|
| Loss and delay of one kind of traffic; scans of the replicas against their watermarks during the faults; more keys and fewer reads in some runs | Removing the seal went from uncaught in 200 seeds to 132, and removing the wait after a restart to 5. The next sweep found the read repair bug |
| Withholding metadata from one live node during a ring change | Removing epoch fencing went from uncaught in 300 seeds to 163 |
| Restoring a disk copied during the faults after the purge; one run in ten up to 40 s long | Removing rollback fencing, or the discard before a rebuild, went from uncaught in 300 seeds to 26 |

Six removals still passed 1,500 seeds after that. Each needed a coincidence or a setting that the generator all but excluded:

| Removal | Why it passed | Addition |
|---|---|---|
| Checksum of log frames; damage taken for a torn tail | Flips mostly hit padding, a log is read only at a start, and a log of 512 KiB forced a flush before the watermark passed a write | Up to 32 flips in the log's non-zero bytes, then a kill; logs of 4 MiB. Flips and a kill alone caught only the first |
| Atomic import of a partition | Few partitions spanned a page, and only a read at ONE in the right moment saw half of one | Pages of one row; every stored copy is judged as a read |
| Pinned purging during a transfer | A page timed out after 0.5 s, and no tombstone is purged in under 3 s | Timeouts of 10 s, with an audit whose pages are delayed by 5 to 10 s while the node compacts. A delay that ended like other faults, mostly within a second, caught nothing |
| Durable seal | A write must reach only one replica, between a pull's barrier and the next tick, while the puller's seal is ahead; a retry or a later write then hides the loss | Late writes on a slow disk with a slow clock still passed 3,000 seeds. `LateWriteTest` does that to thousands of keys, each written once, and catches it; about one in 1,000 of them is lost without the safeguard |
| Fill of the replicas that stay | The edit left one of them filling, which is enough unless five copies become three | The edit removes every such fill; writes and rounds are withheld from a replica before a ring change |

A client's read tries one quorum and repairs it. The inspection of storage now merges every minimal quorum of every
partition and gives each result to the same checker. Even so, undoing the fix of read repair above passed 3,000 seeds,
and took 2,740 once writes were reordered while reads were slow.

`simulator/remove_safeguards.py` prints the current figures.

## A limit that some layouts could not meet

With the workload of logged batches, about one seed in 1,000 missed the three minutes for a step of recovery. All of those that were examined had pages of 32 bytes, disks of up to 20 ms
and thousands of rows. A pull then moves 60 rows a second, and a ring change needs several pulls of each range in turn. Seed 78 of `OLD_DISKS` needed 332 s, and seed 72010251 needed 1,649 s. Both then passed every check.

| Option | Verdict |
|---|---|
| A longer fixed limit | It would hide a stall of minutes in every layout |
| Fewer rows, or no such layout | Pages of one row found the bugs of split partitions |
| Read the next page ahead | At most twice as fast, for twice the memory of a session |
| Go on only while pages are transferred, for at most one disk access per page of a node's data | Chosen. A stall still fails at three minutes, and an endless repetition at the bound |

The first version also counted the digests that every round sends, so a stall failed only at the bound. `ProgressDeadlineTest` now covers both cases.

A sweep of 20,000 seeds from 72000000 on ran across the commits from ca92202b to 382ff033. It reported three wrong answers. One was [a false alert](../bugs/clocks/sample-reports-expired-value.md).
The seeds 72301684 and 72303124 met [one fault of the checker](../bugs/clocks/superseded-expiry-false-violation.md), and pass with its fix.

Five of the last 5,000 seeds still missed the limit of a recovery. Three of them were not examined, and report that the ring is changing: 72302881 and, with `OLD_DISKS`, 72203124 on commit 43e0032d, and 72204533 with `OLD_DISKS` on 382ff033.
[The analysis of such seeds](../bugs/replication/backlog-pulls-exceed-deadline.md) found that the limit allowed one pass over the data, where the protocol needs several.
