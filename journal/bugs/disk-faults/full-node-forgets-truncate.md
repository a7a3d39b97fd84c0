# A full node forgot a `TRUNCATE` beside an old disk

**Found by** a model-run test of the metadata acceptors, on real processes.

**Symptom.** A `TRUNCATE` succeeded while one node was too full to store it. That node restarted while its only running peer had an old image. Both returned truncated rows at ONE,
and all 30 writes that the full node then acknowledged at ONE were lost. In simulation, `DROP` and `REVOKE` were forgotten too.

**Cause.** One member may lack a durable copy of a change, since it plans nothing before it has a peer's epoch. `MetadataLease` accepted that of any peer, even one whose disk was unconfirmed.
The node's replicas also served any coordinator that lacked the change.

**Fix.** Before a node answers that it refuses statements, it records the epoch in its marker, which needs no disk space. Until it has stored that change, in this process or a later one,
it plans nothing, its replicas refuse coordinators with an earlier epoch, and its answers to pings name the epoch. `trust-disk` ends the wait for an epoch whose holders are lost.

A reboot erases the marker, but also leaves the replicas unconfirmed, so they serve no level until the acceptors or all other replicas have answered. Ignoring the epoch of an
unconfirmed peer would therefore protect no row. Like any node with an old disk, such a pair still accepts logins and reads of system tables by its old roles.

**Cost.** One volatile read per replica request. The restarted node serves nothing until it reaches a holder of the change.

**Tests.** `servesNoOldSchemaOrRightAfterRestartOfFullMemberBesideOldDisk`, `servesNoStaleCoordinatorFromReplicaOfRestartedFullMember` and `stopsWaitingForLostChangeAfterTrustDisk` in `SilentMemberTest`.
