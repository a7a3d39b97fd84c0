# A snapshot of one keyspace held the password hashes of all roles

**Found by** a model-run review of the documented limits.

**Symptom.** Whoever got the snapshot of one keyspace could guess the passwords of all roles offline.

**Cause.** `--keyspace` selected the tables of the manifest, but not its roles.

**Fix.** With `--keyspace`, the manifest has roles only on `--roles`. `restore --roles` refuses such a snapshot without roles, instead of
creating none. Keeping the roles with a right on the keyspace was rejected: their hashes also open other keyspaces.

**Cost.** A backup job that relied on those roles must add the option.

**Test.** `SnapshotTest.savesOnlyTheRequestedKeyspaceAlsoWhenContinued`.
