# The schema's size limit ignored smaller heaps and departures

**Found by** a model-run review of [the limit](many-keyspaces.md), and reproduced on real nodes.

**Symptom.** With 65,536 ranges, a node of 2 GiB accepted keyspaces that exhausted a member of 400 MiB. Decommissions raised each node's share without any check.

**Cause.** `SchemaBudget` used the proposer's heap, and checked only schema changes.

**Fix.** `HeapSurvey` asks the live members for their heaps before a change that a heap of 128 MiB would refuse, so small schemas pay nothing. A departure
is refused if the state per node would exceed half of the smallest remaining heap (at first the departing node's counted too, as a model-run test found); the limit of a quarter would have blocked the removal of one dead node.

**Concurrent statements** were each judged alone, so 30 `CREATE KEYSPACE` skipped the survey and stopped two members, as a model-run test of the fix found. The proposer now judges
all waiting changes together, against the epoch that they would follow.

**Options that lost.** A heap size in the metadata costs an epoch whenever a node's heap changes.

**Cost.** Such a change waits up to 1 s for a silent member. A member that is down, or that joins or restarts later, can still have too small a heap; that stops only itself.

**Tests.** `SmallestHeapTest`, `SchemaBudgetTest.refusesDepartureThatLeavesTooFewNodesForReplicas`.
