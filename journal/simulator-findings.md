# The simulator and what it found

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

A seed runs about 35,000 events in about 0.25 s of CPU. The profile is flat; CBOR is the largest part, at a quarter.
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
| `no progress`, 1 in 50,000 | A decommissioned acceptor stopped as the only node that knew its last epoch, and the other two, restarted, waited for it forever | It stays until a member confirms the epoch, for up to a minute. If it crashes instead, `recover-metadata` is still needed |
| `no progress`, 1 in 100,000 | A disk restored from an old copy held a witness of a start that its peer had since lost in a rollback of its own. It fenced that healthy peer, and a range with two replicas was left without a whole one | **Open.** Ignoring the witness of a peer that is itself rolled back would fix it, but must still fence two replicas that are both old |
| `no progress`, 1 in 100,000 | A node was admitted a second time after its decommission, apparently by a request that had waited at a paused seed. That leaves a member without ranges or a process, for `remove-node` to clear | **Open.** Skipping a join that is among the proposer's recent entries did not prevent it. Remembering the disk ids of former members would |
| `a former owner keeps data` | A transfer committed its file after the range had moved away and been discarded | Cleanup waits for running imports |
| Sweeps | A read saw an atom that a filling replica discarded before the read repair; the seal clock mishandled an overflow of the monotonic clock | See [anti-entropy](anti-entropy.md) |
| `bin/simulate scale` | Adding 100 nodes to 1,000 took one epoch per fill report, each a snapshot that every node encodes and syncs. The run was stopped at the 74th epoch, after 17 minutes of CPU | One acceptor collects the reports. Adding 15 nodes to 150 went from 21 epochs to 7, and 100 to 1,000 takes 6 |

Sweeps during development ran about 130,000 seeds on successive builds. Only the last 31,500 ran on the code with all of
these fixes, and the rarest wrong answer above took about 15,000 seeds to show, so longer sweeps may find more.

The read repair bug refutes a sentence of the design: "the answer is on a majority" is not enough when a replica may
hold it only by supersession. It kept every cell monotonic, so only the check across a write's cells saw it.

## Errors of the simulator itself

| Failure | Cause | Change |
|---|---|---|
| `no progress: a read at ALL fails`, 5 in 100 | The operator had raised the replication factor above the node count, where ALL is rightly refused | Recovery lowers the factor to the node count before its reads |
| `a wrong clock served a request` | Besides the bug above, the client read the node's clock outside the node's loop, even during a pause | It reads the clock in the task that sends the request, as the CQL layer does |
| `no progress: nodes are not serving`, 1 in 20,000 | A joiner's only seed was decommissioned before admitting it | The supervisor restarts such a node with current seeds, as an operator must |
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

[Testing](../docs/testing.md) has the current figures.
