# A node that waited for an epoch answered no `status`, and a late epoch stopped it

**Found by** simulator seeds of b18cc03, which its journal listed as open.

**Symptom.** A node that waited to record a new address or shard count refused `status` and `recover-metadata`, so `remove-node` needed `--no-wait`, and a lost
majority could not be recovered through it. If it was killed while its count was being decided, and started with the old one, the late epoch ended the process.

**Cause.** Both commands went through the shards' services, which start after the epoch. The shards cannot run while the metadata has another count.

**Fix.** `StatusCollector` and the recovery need only the control loop. After a late epoch at its own address, where no copy can run, the node starts again within
its process and records its count anew. `trust-disk` now says that a waiting node trusts only its votes.
On three real nodes, the process exited before and served afterwards.

**Options that lost.** Requiring a decided epoch at every start after a proposal would block the return to the old count while no majority is up.

**Cost.** The node's clients reconnect once. An epoch with another address still stops the node, since a copy may run there. `remove-node` through waiting
nodes stays refused until `trust-disk`, [also with timed proofs](remove-node-counts-empty-replica.md): they cannot tell whether they are rebuilding.

**Tests.** `MetadataRecoveryTest.recoversThroughNodeThatWaitsToRecordItsShardCount`, `TuttiServerTest.startsAgainIfShardCountOfEarlierStartIsDecidedLate`, `LostAcceptorTest`.
