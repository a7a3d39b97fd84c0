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

## After a reboot and `--not-restored`

A [review](../../reviews/founding-test.md) doubted the reasoning about reboots, since `tutti trust-disk --not-restored` confirms the replicas, and is true for this disk. A simulator scenario showed:

| Running peers | Result |
|---|---|
| None | The node serves nothing, because no peer has confirmed its clock |
| Only the one with the old image | It returned a truncated row at ONE, and served a revoked permission |

| Option | Verdict |
|---|---|
| `--not-restored` waits for a peer with a confirmed disk | The node cannot tell that it was full, so every override would wait, and the survivor of two nodes would need `--accept-data-loss` |
| Write the epoch to a file | That needs a block, or a standby file |
| Put the epoch in the name of an empty file | Chosen. `RefusalRecord` creates `cluster/refused-epoch-N`, and the node answers only once the directory is synced |

A member that cannot create even that file now counts as unresponsive, as does one whose disk is stalled. `--not-restored` does not end the refusal. A member that runs 052ba24f still has only its marker.

**Tests.** `servesNoOldSchemaOrPermissionAfterRestartOfFullMemberBesideOldDisk`, `servesNoOldSchemaOrPermissionAfterRebootOfFullMemberAndTrustDisk`,
`servesNoStaleCoordinatorFromReplicaOfRestartedFullMember` and `stopsWaitingForLostChangeAfterTrustDisk` in `UnresponsiveMemberTest`.
