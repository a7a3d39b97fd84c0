# A restore was refused until an upgrade had ended

**Found by** a model-run review of the [restore of earlier deletes](restore-drops-tombstones.md), which introduced it.

**Symptom.** Below protocol version 4, `restore` refused every table that was older than its grace period or had a dropped column, and
`--roles` every role with a right. Release b18cc03 restored them.

**Cause.** The timestamp floor, the column drops and a role with its rights each need a metadata change that b18cc03 cannot decode.

**Fix.** A table keeps the floor and the drops in a suffix of its comment, `DeferredDeletions`. Upgraded coordinators enforce it, a
snapshot reads it, and a new comment keeps it. Once the cluster uses version 4, `DeletionMigrator` moves it into the metadata. A role
is created without a login and with a marker as its password, gets its rights, and only then its password, so a repeat can complete it.

A model-run test then lost the suffix by a new comment through a node of b18cc03. An upgraded node that has seen the suffix now puts it back;
that fails only if all of them restart in between, so the command also warns of it.

**Rejected.** Changes of version 3 can set a floor or a drop only at the present time, which would refuse or hide the replay of writes since the
snapshot. A component that b18cc03 ignores would give the nodes different metadata at one epoch.

**Cost.** Until version 4 the suffix is visible, also refuses old timestamps after a `TRUNCATE`, and coordinators of b18cc03 accept them, as they do after their own
restores. The command says so.

**Test.** `RestoringTableTest`, and `RestoreTest` for `DeletionMigrator`, which now serves only abandoned restores.
