# The metadata log

## Problem

Ownership by gossip lets a stale coordinator miss the new replicas, so placement and schema need one order. There may be
no master, any disk may come back empty or old, and 1,000 nodes must be able to join at once.

## Commands or results in the log

An entry holds commands, with the proposer's wall time and its list of down nodes, and every node applies them with the
same pure function. A schema change then costs each node 430 bytes at any cluster size; the snapshot is some hundreds of
kilobytes at 1,000 nodes. Shipping results would need a diff format per structure. The risk of commands is that two
software versions compute different results, so each entry travels with the hash of its resulting snapshot, and a node
that disagrees fetches the snapshot instead.

Changes are validated only after a majority has answered the prepare. Otherwise a proposer that is one epoch behind
would answer "keyspace does not exist" for a keyspace that was just created through another node.

Without a leader, competing proposers back off at random, from 20 ms up to 500 ms. In simulation with disks of up to
20 ms, 100 nodes that proposed at the same instant were all decided within 6.8 s, one epoch each. Forwarding to one
node would batch them, but a forwarded change whose answer is lost has an unknown outcome, so only joins and fill
reports, which are idempotent, are forwarded. [The simulator's findings](../reviews/simulator-findings.md) have the figures for the
reports.

## Spread

A driver treats equal schema versions as agreement. Gossiping each node's epoch would cost every node traffic in
proportion to the cluster size for each epoch, and moves produce many epochs. Instead the decision goes down a tree of
fan-out 10 over the node ids, and acknowledgements come back up. That gives schema statements real agreement, gives
TRUNCATE its per-range majority, and reuses the same few connections whoever proposes. Statements first waited for the
whole broadcast (4 s with a node that has just lost power), which exceeds the Java driver's 2 s timeout; they now wait
1.5 s at most.

Admission batches for 20 ms per member, up to 3 s, since every member replans the ring in each epoch. 150 nodes started
over 20 s need 9 epochs.

## Fencing restarted acceptors

| option | verdict |
|---|---|
| Trust the disk | An acceptor that forgot a vote lets a second value be decided. `fencesAcceptorWhoseDiskForgotDecidedEpoch` is that scenario. |
| Peers persist each acceptor's last position | A vote may have been seen only by the proposer, so the witnesses need the same rules as below, plus a write. |
| Recover votes from the other acceptors | Chosen. |

Two things are needed beyond merging the peers' votes:

- A proposer may hold the forgotten response and still be waiting for another acceptor, so that no peer shows anything
  yet. Proposers therefore count a response only within 2 s of the request, by the monotonic clock, and the acceptor
  asks its peers no sooner than 2.2 s after its start. Crash vectors would remove the timing assumption, but put an
  incarnation vector into every message.
- If the peers show an accepted entry, it may be decided, and the old process may have voted in later epochs among other
  acceptors. The fence is then lifted for that epoch only. It is lifted for good when an epoch shows no acceptance.

With three acceptors, one down and one restarted, a rollback cannot be told from a plain restart. Refusing forever
would turn two routine events into an operator's job, so a running peer may vouch, but only after 60 s and only when a
proposal is waiting. docs/internals/metadata.md states the assumption that this leaves.

## Can the tests fail?

`ConsensusFaultTest` runs proposals and joins under power loss, pauses, partitions, lossy links and one node's disk
rollbacks; 12,000 seeds pass.

| safeguard removed | caught by |
|---|---|
| refusing ballots below the promise | `ConsensusFaultTest`, first seed |
| recognizing one's own decided entry | `ConsensusFaultTest`, first seed |
| proposing the highest accepted entry | `ConsensusFaultTest`, fifth seed |
| merging the peers' votes after a restart | `ConsensusFaultTest`, seed 228 |
| the fence itself; the 2.2 s delay | `ConsensusTest`'s scripted scenarios. A minute of random seeds caught neither. |

## Bugs

| bug | found by | fix |
|---|---|---|
| After an outage of all nodes that destroyed one acceptor's disk, the others had no voucher and waited for it forever, so its replacement could not be decided | simulator, 4 of the first 150 seeds | A down acceptor named by a waiting replace or removal counts as having answered with nothing, as its empty successor would |
| A proposer that stopped between a decision and its broadcast left the epoch unknown to everyone else until the next proposal | simulator, a node that decommissioned itself | An acceptor whose accepted entry stays undecided for 4 to 8 s proposes an empty change, which completes it |
| A joiner got ranges in the epoch that admitted it, 1 to 4 s before its shards listened, so requests to a range with two such pending replicas failed | real processes growing from 6 to 12 under load | It is admitted without ranges; the acceptors activate joiners, in batches, once gossip says that they serve |
| A delayed admission request from a replacement that has itself been replaced would evict its successor | review | The seed calls the address back to confirm the disk id, and the change names the disk that it replaces |
| A process killed between creating `cluster/` and syncing its parent left that entry volatile, since later starts skip a directory that exists | reading the code against fsync semantics | Every start syncs the data directory |
