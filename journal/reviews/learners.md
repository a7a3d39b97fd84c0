# A test of learners

A model that wrote none of [the code](../design/learners.md) tested commit 7f9747be on real processes, on three shared cores.

## Method

Up to ten writers used the Python driver without retries, with one writer per key. They ran updates, deletes, list appends, counters, conditional writes and logged batches.
Reads during and after each run had to show every acknowledged write once, no refused write, and no partial batch. Each row is one run unless it says otherwise.

| Scenario | Result |
|---|---|
| A joiner and a replica are paused or killed after each of seven promotions, and of ten in a run with the fix below. A keyspace is created meanwhile | No wrong answer. The join ended |
| The factor goes from 3 to 4, 2 and 3, with two nodes paused at promotions | No wrong answer |
| A promoted joiner and a replica die, and only one of eight kinds of statement runs | [Logged batches were refused](../bugs/membership/batch-skips-demotion.md). The other kinds had no failure |
| Three joiners are paused, alone or with a replica, and then killed. Later a node is removed | No wrong answer. Requests failed only with the replica; see the open leads |
| `cancel-move` of a promoted join, and three times of a promoted decommission | No wrong answer |
| An old image of a replica beside a dead learner, then an old image of the learner after its join, with a grace period of 20 s | No wrong answer |
| The departing replica has 100 MiB or nothing free | The join ended, and no request failed |
| A join while the cluster sheds a load of 20,000 operations a second | It ended in 13 s, without a demotion |
| A join starts on 052ba24f, the joiner dies, and all nodes are upgraded in turn. Two runs | No wrong answer. The move stays joint, so requests failed during each restart. A later decommission had learners |

## Changed tests

| Test | Verdict |
|---|---|
| `RingChangeTest`, `MembershipTest`, `ReplicaSetTest` | As strict. They add the second report, and a decommission now covers the cutover by ranges |
| `ReadConfirmationTest`, `OldDiskAfterRingChangeTest` | As strict. They reach the same joint state after a promotion |
| `BootstrapStartTest` | As strict. It runs the earlier protocol, since writes at ALL would otherwise not need the joiner |
| `HandoverTest`, `SlowJoinersTest` | Stricter. A write must now be acknowledged |
| `ReplicaInspector`, `findRangeWithoutVote` | Right. Quorums of the current replicas are a stronger demand, and a settled cluster has no learners |
| `InMemoryStore` | As strict. The same share of writes is affected, and no assertion changed |
| `ProgressDeadline` | It was weaker for stalls, and [is fixed](simulator-findings.md#a-limit-that-some-layouts-could-not-meet). Slow or repeated pulls now pass until its bound, by design |

In the trace of seed 78 of `OLD_DISKS`, the pulls that a promotion caused compared no rows. The time went to 40 pulls of backlogs, which compared 55040 rows
and received 24009. Of those pulls, 9 received nothing, because each pair of replicas compares a backlog by itself. One such pull, which was already running,
prolonged a joint phase to 20 s. Seed 72010251 was too slow to examine.

## Open leads

- A joiner can be a metadata acceptor. With three nodes and three joiners, a failure of the joiners and one replica leaves no majority.
  Requests then fail if the move is joint, and `cancel-move` cannot work. That was later [reproduced and fixed](../bugs/membership/acceptors-that-cannot-vote.md).
- With learners, a factor that falls to 1 during a join leaves ONE as one of the former replicas until the promotion. No run checked reads at ONE.
- After a pause of 2.5 s, conditional writes got an immediate `Overloaded` for about a second, with a message about an expired timeout.
- The Python driver sometimes reported a closed connection just after a move had ended, without a restart. The cause is unknown.
  That ended the run with ten promotions before its final reads.
- Not run: partitions, an exclusion beside a dead learner, a joiner with a full disk, and an overload that causes demotions.
