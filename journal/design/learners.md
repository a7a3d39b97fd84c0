# Learners

## Problem

From the first epoch of a move, a request needed a majority of both the current and the target replicas. A dead joiner and one dead replica
therefore failed about half of all QUORUM requests. A doubling gave ranges two new replicas, and requests
[timed out on a busy host](../bugs/membership/ring-change-on-busy-host.md). [The manual](../../docs/internals/learners.md) describes the result.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How does a learner ask for its promotion? | A message and a state of its own | The bootstrap report, with the same evidence and a bound on the lag. The phase decides what the report means |
| When does a joiner's range cut over? | Each when it is filled, as before. A joiner that dies halfway is then a replica of half its ranges: one more dead replica ends their quorum, and `cancel-move` waits for it | All in one epoch. The former owners free their space later, and a dead joiner delays those that share a range with it |
| What ends the joint phase of a stopped joiner? | Gossip alone, which takes about 10 s. Frequent probes, which leave the requests in flight to fail and miss a full or slow disk | The request that is blocked proposes the demotion, waits for it and starts over. Gossip covers an idle cluster |
| When is a waiting request blocked? | When it is overdue, at an eighth of the timeout. A join needs some seconds without a demotion, which a busy host might never give it | At three eighths |
| What does a reboot beside a dead learner reach? | Ready. The learner may have imported a row that the disk has lost, and only an intact replica may advance watermarks | Provisional, as under an exclusion |
| Do learners get Paxos votes? | Yes, with their replies ignored. That saves pulls, but each use of the replies would have to filter them | No |

The rejected options were judged by argument, and not built.

## Wrong guesses

- **Every raised factor can have learners.** From factor 1, a QUORUM write after the `ALTER KEYSPACE` would have one copy for the whole fill.
  `OldDiskAfterRingChangeTest` restored that copy's old disk, and the range never recovered. Such a move is joint from its start again.
- **A learner's answer is harmless.** The read of all replicas asked every member. The current replicas omit repaired tombstones while a range has learners,
  so a learner's partial copy could have shown a deleted row. That read now asks only voters. Reading the code found this; no seed did.
- **A new keyspace has nothing to fill, so a joiner may hold it at once.** One `CREATE KEYSPACE` then made a dead joiner's move impossible to cancel.

## Results

`LearnerTest` stops a joiner and a replica together in each phase, by a kill, a power loss or a pause. The next request succeeds.

Real processes: three nodes and a joiner on three shared cores, with `tutti bench record` at 200 QUORUM operations per second for 50 s, and one run per row.
The Java driver was connected to the two surviving nodes. Both faults lasted about 15 s. `tutti bench check` found no wrong answer in any run.

| Build | Faults | Failed, of about 10,500 recorded | End of the move |
|---|---|---|---|
| 052ba24f | The joiner is killed during its fill, and a replica 3 s later | 1,849, about half of those during the outage | `cancel-move` |
| Learners | The same | 0 | `cancel-move` |
| Learners | Both are killed together, just after the promotion | 0. The demotion followed the promotion by 0.45 s | `cancel-move` |
| Learners | Both get SIGSTOP together, just after the promotion | 0. The requests that waited for the demotion took up to 0.9 s | The join ended after SIGCONT |

## Cost

A move has one more version, at which every pair of replicas pulls again. That is cheap while repair is current. In seed 78 of `OLD_DISKS`, with pages
of 32 bytes, the replicas were minutes behind: a joint phase took 40 s, one snapshot took 150 s, and the seed missed the limit of three minutes.

## Repeated demotions

A model-run test once saw a join promoted and demoted for four minutes under load. Its log was not kept. `MovePhaseProposer` logs every change of phase, also those that requests propose, so it need not have been the cause.

| Attempt to repeat it | Promotions | End of the join |
|---|---|---|
| Real nodes, saturated at QUORUM with one replica killed, at 4,096 and at 40,000 requests in flight | 1 and 1 | After about 20 s |
| Real nodes, saturated at ALL, with the same two loads | 2 and 1 | After about 20 s |
| Simulator: a dead or hung retained replica, or its broken link to the joiner | 1 | Within 2 s |
| Simulator, with joint phases of 3 s: the joiner loses a third of its writes | 1 | Within 5 s |
| The same beside a dead replica, or at ALL | 18 in 60 s | Not within 60 s. No write failed |

So the cycle needs requests that the joint quorum cannot serve and the current replicas can. A limit on the demotions would end the join, and then those requests would keep failing, since the departing replica is gone.
It was rejected by that argument, and not built. The cycle costs two epochs, and delays the blocked requests by up to three eighths of their timeout plus an epoch.
`LearnerTest.demotesJoinerAfterEachPromotionWhileItTakesNoWritesBesideDeadReplica` requires that the writes succeed, and that the join ends once the joiner takes them.
Whether the four minutes had this cause is not known.
