# Four ordinary cases blocked a snapshot or a restore for good

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** A snapshot with three copies did not restore into one node. A directory that was full at the first write refused the
repeated snapshot. `ALTER TYPE ADD` or a new comment during a restore refused every repeat.

**Cause.** QUORUM counts the replication factor, not the nodes. The temporary manifest made the directory non-empty. Types were
compared at each start, and the comment is the restore's only state.

**Fix.** With fewer nodes than a quorum, the rows go to a majority of the existing replicas, and the command says that QUORUM will
fail. Temporary manifests are deleted under the directory's lock. Types are compared only until the keyspace's tables exist. CQL
refuses to change the comment, `gc_grace_seconds` and `import_mode` of a table that is being restored; the completion used to
overwrite the last two.

**Cost.** To keep a partly restored table, set `comment = 'abandoned restore'` first.

**Test.** `RestoreTest.restoresIntoFewerNodesThanAQuorum` and `continuesAfterFieldIsAddedToType`,
`DirectoryLockTest.deletesWhatAFailedFirstWriteHasLeft`, `RestoringTableTest`.
