# The first attempt of a retried `GRANT` undid a later `REVOKE`

**Found by** a model-run test of the clients, on real processes.

**Symptom.** A client's packets to one node were lost for 18 s. The Python driver completed a `GRANT` through another node, and a `REVOKE` succeeded. The retransmitted first attempt then restored the right.
`ALTER ROLE`, `DROP ROLE`, a default TTL and a replication factor did the same, the second and last also after a pause of the node.

**Cause.** Only truncations and drops were checked for their age, and only against writes.

**Fix.** Each node records when it saw each property of the schema and roles change (`LateChangeDetector`, `PropertyDifference`). It refuses a statement that would alter one
that changed 1.9 s or more after [the statement was sent](../schema/late-truncate.md). A statement that changes nothing, or only other rights or columns, passes.
A model-run test of the fix changed a property and restored it during a pause, which the node missed by skipping epochs. Such a skip now counts as a change of every property.

**Option that lost.** Recording the client timestamp of every change would need a new format, an epoch for each no-op, and different timestamps from every client.

**Cost.** One comparison per schema epoch. In the second after a pause of over 2 s, a node can refuse a prompt statement if the metadata changed meanwhile.

**What this fix left.** As for `TRUNCATE`, a delay in the network shows only on a connection with earlier timestamps from a correct clock. A later change within 1.9 s counts as concurrent.

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `AbandonedAttemptTest`, `StatementOrderTest`.
