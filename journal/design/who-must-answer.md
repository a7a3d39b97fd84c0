# Who must answer

## Problem

A model-made review of commit 052ba24f found three questions that had no owner:

| Question | Answered in |
|---|---|
| Which replicas are enough? | `Route`, `ConsistencyLevel`, `QuorumCalculator`, `ReplicaSet`, `ReadinessRules` and the metadata acceptors, each with its own arithmetic |
| Is this peer healthy? | `PeerProber`, `WriteReadiness` and `FullDiskMonitor`, which shared fields of `Peer` |
| May this replica count? | Four methods of `ConvergenceService`, `RangeReplica`, `ResponderContext` and `StatusReporter` |

The copies had drifted. A [quorum that shrank during a move](../bugs/replication/quorum-shrinks-during-move.md) had to be fixed in
`Route` and again in `QuorumCalculator`. The status page had its own test for "cannot acknowledge", which missed a copied
directory and a bootstrapping replica that may have lost an epoch. Excluded replicas, learners, data centers and compare-and-set
would each have had to change every copy.

## Design

- **`QuorumPolicy`** is a list of groups, each a mask of replicas with a required count. A move has two groups. A data center
  would be another. The intersection rule needs no arithmetic of its own: a set intersects every quorum exactly if its
  complement is no quorum. That holds for any groups, and `QuorumPolicyTest` checks it by enumeration.
- **`QuorumTracker`** holds the masks of one attempt and returns a status, as Accord's trackers do. A replica stays awaited
  until its outcome is recorded. Before, every response cleared the bit, and a read repair set it again to wait for its pull.
- **`PeerHealth`** owns the peers and the three queries. The replica's side of them is `HealthProtocol`.
- **`ReplicaEligibility`** makes every decision that combines a replica's state with the evidence about its disk.
  `RollbackDetector` only keeps that evidence. `canVote` has no caller in the product yet; the simulator requires it of every
  replica once a cluster has healed.
- `replication.request` had 43 files. It now has the types that `cql` uses, and six packages without a cycle.

Three things behave differently. Each now uses the answer that requests already used:

- `tutti status` counts the two cases above as unable to acknowledge, and the second as unable to answer reads.
- A bootstrapping replica that may have lost an epoch is no source of a read repair. It already answered no read.
- Such a replica does not report its bootstrap if the marker's proof was withdrawn between the check and the report.

`canAcknowledgeWrites` also tested whether the shard had started. No caller exists before that, so the test is gone.

## Options

| Option | Outcome |
|---|---|
| The tracker as a field of the attempt | One more allocation per request. `Attempt` extends it instead |
| `ConsistencyLevel` in `cluster`, beside the policy | 68 files would change for no gain. The level builds the policy, which is also where a level with data centers belongs |
| A quorum as a predicate over node ids | It needs a capturing lambda per test, and those were once 2% of a shard's time |
| One health query in place of three | Nodes of 052ba24f answer only the three, so all four would exist. They also differ in cause and period |
| One class for replicas' and acceptors' eligibility | They share only the marker. An acceptor recovers votes by epoch, and a replica rows by range |
| A package for the disk's evidence alone | `ReadinessTracker` and `ReplicaEligibility` use its package-private methods, which would all have become public |

## Results

The simulator hashes every message and disk write with its time. For 150 seeds, 50 of each profile, the hashes were equal before
and after the policy, tracker and `PeerHealth`; before and after `ReplicaEligibility`; and before and after the split of the package.
So none of those seeds reaches the last two differences above.

Server CPU per operation, in µs, for `tutti bench --rate 10000 --listeners 5000` on three one-core nodes. The runs alternated, on a
machine that was busy with other work, and no answer was wrong:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 200 | 211 | 211 |
| With the four classes | 216 | 206 | 211 |

The medians are equal, but the noise would hide a change of 5%. The split of the package was not measured.

## Wrong guesses

- **The code was expected to shrink, and grew.** The main source has 341 more lines, 112 of them without imports and comments. Each
  duplicate was one to five lines, and a class with a documented contract costs more than that. The split added 141, nearly all imports.
- The check of `canVote` was first put into `findUnsettledState`. The fault schedule polls that too, also while a node has an
  address that no epoch records, and seed 145 failed in the check itself. It now runs only after healing.
