# Excluding an absent replica

## Problem

Any node must accept any request with a rack down. Since [a rebooted disk needs all peers](../bugs/disk-proofs/unnoticed-old-disk.md), it did not. On commit 052ba24f with six nodes:

| Case | Result |
|---|---|
| A rack is down, and two other nodes reboot in turn | 578 of 800 QUORUM requests failed, until `trust-disk` |
| A rack is down, and another node is replaced | Half of the keys failed until the rack returned |
| All nodes lose power, and one stays down | Half of the keys failed, at ONE too |

No rule can tell a reboot from an old image after the fact. So the survivors must prepare before it: fence the absent replica, as Kafka's in-sync replica set and
Ceph's peering intervals do, and copy its last quorums' writes to each other. [The manual](../../docs/internals/exclusion.md) describes the protocol.

## The first draft lost writes in four ways

A breadth-first model of three replicas, one value and one disk fault found them. With the four rules it found no violation in 865,000 states. It had no moves, purging or
factor 5, and assumed an exact confirmation of the epoch. Each rule now has a scenario, which fails when the rule is removed.

## No new version

The model gave the replica set a new version at each exclusion and inclusion. The implementation does not.

| Option | Cost |
|---|---|
| A new version for both | Every request in flight is refused or waits for the epoch, twice for each outage. Reads of large partitions fail, bootstraps report again, and all links need a pull. The inclusion falls into the catch-up, where imports have changed the tokens, so the survivors would scan the outage |
| Replicas refuse coordinators that lack the exclusion | The requests of a few milliseconds retry, once |
| The same, from 1 s after the replica has applied the epoch | Chosen. No request notices, and covering starts 1 s later |

Only one direction needs a fence. A coordinator that knows more exclusions than a replica is merely stricter. An inclusion needs none: whatever B acknowledged beside the included A
was acknowledged after that epoch was decided, and B confirms the latest epoch after its loss. The model's version at the inclusion was redundant with that second confirmation.

These costs follow from the code. The versioned design was not built. The delay had [one defect](../bugs/disk-proofs/exclusion-unenforced-after-rebuild.md) that a version would not have had.

## Other choices

| Question | Choice | Why not the other |
|---|---|---|
| Must the peer be covered, or the restarted replica? | The replica. Pulling a covered peer covers it, and its own stored mark counts | An old image with the mark has the earlier writes too, and the later ones are on every peer |
| How does a rebuilt replica vote? | In a state of its own, `REBUILD_PROVISIONAL` | Stored as whole, it would tell peers that it had lost nothing, before pulling the excluded one |
| Which levels count an excluded replica? | Those that need one replica, or all | With factor 4, a write at TWO and a QUORUM read intersect, so excluding only from majorities would weaken that |
| Who must be able to store the epoch? | Every live member | Any of them coordinates. One with a full disk would have its requests refused for the whole outage |
| Exclude in a cluster of three? | No | One other acceptor cannot confirm an epoch. The exclusion would only add an inclusion |
| Who includes a node? | The node, for the ranges that answer reads | Including it at once would end the use of a covered peer, which it needs if a second replica fails |
| Does each node propose its inclusion? | One acceptor batches them | A rack of 333 nodes would compete for 333 epochs, each stored by every member |
| Make every confirmation of the epoch strict? | Only that of an exclusion | After a power loss all acceptors are fenced, and in a large cluster few share a range with the asking node |
| Writes at ONE after a power loss? | Refused | The disk's closed timestamp may be old. `admitsNoWriteWithConfirmedEpochUntilAllPeersHaveRecordedTheStart` shows the proof that this would weaken |

A read's first flag byte was full, so the flag for ONE is in a second byte that earlier releases ignore.

A provisional replica used to be asked twice for every read, first without permission to answer. That lasted seconds after a restart, but now lasts for the outage. The coordinator
gives the permission at once if the live replicas are no quorum without this one.

## Costs that remain

- A returning node counts only after an epoch. Without a majority of the acceptors, it and one other replica are no quorum.
- Two acceptors that reboot together beside a down one cannot vote until it returns, and then confirm exclusions only to nodes that share a range with them. The simulator's first availability check
  ran into that, because it rebooted the next node before an acceptor without ranges voted again. It now requires that vote too.
- A reboot in the first 25 s of an outage still waits for the absent node.
- A replica that was rebuilt during the exclusion supplies no snapshot, so a second replacement waits.
- A marker that is restored with its disk, or a timed proof, can cover a peer wrongly. The [guarantees](../../docs/reference/guarantees.md#old-disks) exclude both, and now say that the effect lasts until the excluded node returns.

## Measurements

Six nodes and the load generator shared three processors, so these are single runs that show the sequence, not latency. With 2,000 checked operations/s, and no wrong answer:

| Step | Time |
|---|---|
| From the kill of a rack to its exclusion | 19.1 s |
| To the last covered range | 21.9 s |
| From the start of a rebooted node until QUORUM is served, three reboots | 9.4, 9.6 and 8.6 s, with the start of the JVM |
| Rows that each of those nodes scanned, 25 to 70 s into the outage | About 100 kB each time |
| From the rack's start to its inclusion | 16.1 s, with the start of two JVMs, before inclusions were batched |

In the `headline` scenario on the same six nodes at 3,000 operations/s, only the 8 requests in flight at the kill failed, and the copies were identical 10 s after the restart.
The read p99 of the three 2 s windows around the exclusion was 13 to 19 ms, and that of the outage's other windows 6 to 56 ms. The processors' noise hides whether covering adds to it.
In the simulator, no write is sent twice during an exclusion and an inclusion.

The three cases of the first table now fail no request, apart from QUORUM in the last. There `trust-disk --all --not-restored` restored it in 1.4 s.

Half of the redundant seeds now begin with an outage that lasts until about the exclusion, so the other faults meet each of its steps. That found
[one old defect](../bugs/replication/backlog-starved-by-recent-pulls.md), and no violation of safety.
