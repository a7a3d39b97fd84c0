# Statements planned by stale metadata

## The problem

On 1441405, a node that was stopped with SIGSTOP during `ALTER TABLE` or `TRUNCATE` planned the statements in its
sockets by the old schema when it resumed. It acknowledged QUORUM writes for a dropped column id, writes with a default
TTL that no longer existed, and writes at ONE to a truncated table id, and it returned a dropped column's value. A node
with a full disk never published another epoch, and let a dropped role log in. Replicas compared only the version of
the replica set, and the simulator stopped below CQL.

## What was built

| Part | Covers | Cost on the request path |
|---|---|---|
| A replica refuses a request whose epoch predates its table's or the roles' last change | QUORUM, with no assumption on time | None at equal epochs |
| A change returns once every quorum has a replica that holds it | The same | None |
| `PlanFence` judges a finished execution by the node's latest epoch | Epochs adopted in a retry, in a queue, or between the reads of one statement | One comparison of epochs |
| `MetadataLease`: renewed locally, ended by a stall or by an epoch that cannot be stored | Every level after a pause; full disks; logins | One volatile read |
| A node that sees half of the members and most acceptors down refuses roles | A dropped role on a node that is cut off | One volatile read, for roles |
| A role's schema or role statement is decided only if that role is unchanged in the epoch before | The same, for proposals | None |

## Options that lost

- **Planning a sent write again.** The stale local replica already has the first plan's cells. With the client's
  timestamp, an expiring cell beats the plain one of the second plan, and a list append would be repeated. So a write is
  planned again only if its table id is gone and [no replica has it](../bugs/schema/write-repeated-after-truncate.md), and otherwise reports an unknown outcome. The check looks at the written
  columns, so adding a column or dropping an unused one fails no write.
- **A plan version in every `DataService` call.** It needs a field in each command, the coalescer and the shard hop,
  and a statement of several reads still needs a check at its end. That check alone is enough.
- **A lease from the acceptors, without which a node serves nothing** (F1's schema lease). It closes the remaining case
  below, but the last node of three could no longer answer at ONE, and losing three acceptors would stop a cluster of
  any size. It also costs each acceptor two calls per second for every node.

## A restored disk that lost a change

Seeds 31041802, 31036295, 31012730 and 31071992 restored a node that had been counted for a change, and let it reach only
a replica that had missed the change. A restarted replica acknowledged writes without any proof, so the two formed a
quorum. In 31071992, with two copies, the stale peer also confirmed the restored replica for reads.

A restarted replica now acknowledges only once the marker or a voucher proves its disk, the acceptors confirm its epoch,
or it is ready. One of two replicas is not promoted by its peer alone. Always asking the acceptors lost: two nodes of three
that return from a power loss could not write. A wrongly vouched block-level image therefore still escapes.

## A running node that is cut off

It cannot tell a partition from the death of its peers, and they cannot tell it from a paused or dead node. So for a write at ONE
through it and a TRUNCATE elsewhere, either one is refused, or the write is carried over later.

| Option | Verdict |
|---|---|
| The change waits out a lease, without which the node refuses writes | Ends writes at ONE on the minority side of every partition, to protect a rare statement |
| On learning of the change, the node moves its atoms with later stamps to the new table or column | Not built. Only clocks can order the two, so the change must wait out twice the clock offset, past the Java driver's timeout, and a wrong clock brings truncated rows back. A list append that was planned again would be applied twice. Nothing tells an old default TTL from an explicit one |
| Always refuse the change while a node is silent, as Cassandra does for TRUNCATE | At 150 nodes one is often down, and a role could then not be revoked |
| **Refuse it if the statement's consistency level is ALL** | Built. It covers every kind of change, roles included. The client chooses, as it does for data |

The members are asked before the proposal, so that a refusal changes nothing. If one falls silent after that, the statement ends
with an unknown outcome. At other levels the hole remains, and the response names the node and the remedy in a warning.

## TRUNCATE and backdated writes

TRUNCATE restarts the table's age, so timestamps that were refused are accepted again for one grace period. That is
safe. The refusal exists only so that no write slips under a *purged* tombstone. TRUNCATE allocates a new table id, no
read consults the old id, and `GracePolicy` purges nothing of the new id until the watermark has passed its creation by
the grace period, which is also when refusals begin. It is useful, too: a table can be truncated and imported again with
its old timestamps. A client that repeats a write from before the TRUNCATE makes it reappear, as in Cassandra.
