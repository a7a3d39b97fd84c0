# Joiners and lost nodes became metadata acceptors

**Found by** two model-run tests, of [learners](../../reviews/learners.md) and of [founding](../../reviews/founding-test.md). Neither case lost data.

| Case | Symptom |
|---|---|
| Three nodes joined three others, and the joiners failed with one other node | No majority was left, so ranges in a joint move failed their requests, and `tutti cancel-move` failed too |
| `tutti recover-metadata` ran beside a node with a full disk | The next epoch selected that node and the lost one again. No further epoch could be decided, and a second recovery was refused |

**Cause.** `AcceptorSelector` took as many acceptors as the placeable nodes allowed, and ranked racks above liveness. A joiner or a node that was down thus raised the majority.

| Option | Verdict |
|---|---|
| A full acceptor says that it cannot vote | It needs a new field, and allows only a second recovery, which the next epoch would undo again |
| Never select a joiner | A cluster that grows from one or two nodes would keep one acceptor for the whole join |
| Select a joiner only to reach three acceptors, or a live majority | Chosen. A join leaves the acceptors of three or more nodes as they are until it ends |
| Never select a node that is down | A cluster that grows to three during an outage would keep one acceptor, and a departure could reduce three to one |
| Select a node that is down only in those two cases, or if it is an acceptor already | Chosen. The acceptors of a recovery stay until the lost nodes are replaced |

Every member derives the acceptors from the same entry, so both rules wait for the end of an upgrade from 052ba24f.

**Two joiners of a cluster of one node** were still a majority of its three acceptors, so their failure needed `tutti recover-metadata`. From protocol version 6, the only acceptor stays alone until one of them has joined.
The cost is that its disk holds the only votes for that long, as it did before the joins.

**Joiners beside leaving nodes** were a majority too, as a model-run test of that fix found. Two nodes joined three, two old ones were decommissioned, and the joiners died. All data was served, but no schema change or `tutti cancel-move` could be decided.
The selector had dropped leaving nodes at once. One rule now covers both cases: if joining or admitted nodes would be a majority, the live nodes that have the data are selected, leaving or not, with at most one joiner.
A leaving node counts only while it is in the settled ring, since a cancelled joiner is leaving too and is about to be stopped. If several nodes have the data and only one of them is up, joiners stay a majority, because an outage must not reduce the acceptors to one.
The cost is one more epoch before such a leaving acceptor is gone, and nothing per request.

**Tests.** `AcceptorSelectorTest`, `AcceptorDiskTest.selectsNoFullNodeAsOnlyAcceptorOfRecovery`, and the three tests of `SlowJoinersTest` that cancel moves.
