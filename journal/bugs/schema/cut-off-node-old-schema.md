# A cut-off node acknowledged writes that a successful change had voided

**Found by** model-run checks of earlier releases, which documented it as an exception; a model-run test of replication reproduced it.

**Symptom.** With one of three nodes cut off, `TRUNCATE`, `DROP TABLE` and a dropped column succeeded with a warning. The cut-off node then
acknowledged 50 of 50 writes at ONE to each table, and all were lost. It also served a dropped role for about 10 s, or for good if it saw most nodes.

**Cause.** A change waited only for quorums. A node cannot tell a partition from the death of its peers, so it goes on by the schema that it has.

**Fix.** Either the write or the change must fail, and the change is the rarer one. `Adoptions` asks every member before a change that voids
writes, refuses if one is silent, and afterwards succeeds only once all have it. A member that knows the epoch but cannot store it answers once its
metadata lease has expired. Quorums of several replicas still need a durable copy, because such members could restart together and forget it.

A revocation is never refused below `ALL`, since it protects the other nodes at once, but reports an unknown outcome until all have it.
`cql.allow_changes_with_silent_nodes` does not change that: the holder of the right chooses the consistency level.

**Options that lost.** See [stale-metadata.md](../../design/stale-metadata.md): a lease ends writes at ONE in a partition.

**Cost.** `TRUNCATE`, `DROP`, `ALTER TYPE` and a new default TTL are unavailable while a node is down, and the refusal takes 4 s until gossip has
convicted it. Each takes one more round over all members and a second epoch. The setting permits them; it is off because writes below QUORUM can then be
lost, and suits clusters that use only QUORUM and `ALL`. The Java driver replaces the refusal's message with its own.

**Tests.** `SilentMemberTest`, `StaleSchemaTest.truncationIsRefusedByDefaultWhileANodeIsStopped`.
