# A snapshot of one keyspace held the password hashes of all roles

**Found by** a model-run review of the documented limits.

**Symptom.** Whoever got the snapshot of one keyspace could guess the passwords of all roles offline.

**Cause.** `--keyspace` selected the tables of the manifest, but not its roles.

**Fix.** With `--keyspace`, the manifest has only the roles with a right on a selected keyspace, and all on `--roles`. `restore --roles` lists
what such a snapshot has. Saving no role was tried first, but a restored application then could not log in.

A second model-run test found that grants on `ALL KEYSPACES` did not count, and that a continued snapshot ignored a changed `--roles` once a role had changed.
They now count, and the manifest records the option.

**Cost.** A backup job that relied on other roles, such as superusers, must add the option. A saved role's hash also opens its other keyspaces.

**Test.** `SnapshotTest.savesOnlyTheRequestedKeyspaceAlsoWhenContinued`.
