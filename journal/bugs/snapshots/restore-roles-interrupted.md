# A repeated restore left roles without their rights

**Found by** model-run tests of snapshots and of limits, on real processes.

**Symptom.** After a node failure, or with a right on a keyspace that the snapshot lacked, the repeated `restore --roles` exited
with 0 and a role had no rights.

**Cause.** A role and its rights were two changes, and a repeat skipped both if the role existed. One unknown keyspace rejected
all rights.

**Fix.** `CreateRoleWithRights` is one change. Rights on a keyspace that neither the snapshot nor the cluster has are left out.
The command lists every right of the snapshot that a role lacks. Granting the missing rights to existing roles was rejected,
because that would undo a REVOKE.

**Cost.** Below protocol version 4, a role takes [three changes](restore-during-upgrade.md).

**Test.** `RestoreTest.noEpochHasRoleWithoutItsRights`, `SchemaChangeTest.createsRoleWithAllOfItsRightsOrNotAtAll`.
