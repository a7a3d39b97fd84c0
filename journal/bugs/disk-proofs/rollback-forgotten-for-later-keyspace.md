# An old disk answered for a keyspace that was newer than its copy

**Found by** a model-run test of old disks, on real processes.

**Symptom.** A node detected that its directory was an old copy, and was restarted. It then learned of a keyspace that the copy lacked, and 100 of 100 QUORUM reads of it returned no row.
A second test needed no restart: the node adopted the keyspace before its first table, and so took it for new. 537 of 1,000 reads were wrong, and `remove-node` made the loss permanent.

**Cause.** A rollback was recorded only in the replicas that the old metadata knew. The start counted as confirmed, so the marker proved the next one, and with it the empty
keyspace. Likewise, a disk whose known ranges had one copy was confirmed without any peer, and a wall clock that was behind made a lost keyspace look newer than the start.

**Fix.** The boot history keeps a rollback until the acceptors confirm the epoch, and a keyspace that is learned meanwhile is rebuilt. A start is confirmed only with a proof of its epoch.
Without one, a new keyspace begins unconfirmed, whatever the wall clock says.

**Cost.** A keyspace with one copy that was created while a rolled-back node was away counts as lost there, until `tutti trust-disk`.

**Test.** `LostKeyspaceTest`.
