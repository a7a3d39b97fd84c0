# After lowering the factor to one, a drop did not wait for the three current replicas

**Found by** a model-run test of replication.

**Symptom.** With two replicas cut off, `ALTER KEYSPACE` to one copy, `DROP TABLE` and `CREATE TABLE` all succeeded, and 42 of 42 QUORUM writes through the pair were lost.

**Cause.** `Adoptions` skipped keyspaces by their declared factor, which changes at once, while the replica sets stay until the move ends. The skip was
wrong for a true single copy too: its cut-off replica is a quorum.

**Fix.** The wait looks at the current and target replicas of each range. A change that voids writes skips none, and any other only sets of one node.

**Cost.** Even with `cql.allow_changes_with_silent_nodes`, a drop in a keyspace with one copy reports an unknown outcome while a replica is down.

**Tests.** `SilentMemberTest.withTheSettingWaitsForTheCurrentReplicasAfterTheFactorWasLowered`. The simulator no longer excuses single copies for drops.
