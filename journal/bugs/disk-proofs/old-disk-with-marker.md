# An image that was restored with its marker served while its peers started

**Found by** a model-run fault test on separate machines, and repeated on one machine by a model-run test of replication.

**Symptom.** A node was restored with its marker and started alone. When its peers started, 27 reads at ONE missed a write acknowledged at ALL,
and 27 of 406 writes acknowledged at ONE were lost.

**Cause.** The marker's proof was granted once, while the peers were down. The first peer's ping confirmed the clock, so the node coordinated for
seconds before that peer's shards could present their witness. The rebuild then discarded up to the peers' watermark, above the new writes' stamps.

**Fix.** `MarkerChecks` judges the proof at each use, for reads, writes and votes. It does not count while any shard has a reachable peer or rack witness that has not checked
the disk. A node is reachable if gossip does not have it down, or if it has just sent a round or a request. A ping's rumors are merged before its clock sample. A rollback revokes the votes, for the
next process too. A marker directory that is not on tmpfs or ramfs is not used, since a volume's image would contain it.

For votes, a starting peer counts only once it has sent something. A peer that waits for the epoch with its new shard count starts no shard, so it and the acceptor would wait for each other.

**What no fix can cover.** Let node 1 be restored with its marker, and reach only nodes that have recorded no later position. Its disk, its marker and those nodes
are then exactly as after a process restart at the moment of the image, from which a cluster with a rack down must recover. Any rule that
serves there serves here. [The guarantees](../../../docs/reference/guarantees.md#old-disks) state this as an assumption, and
`DiskProofTest.acceptsImageRestoredWithItsMarkerIfNoReachablePeerHasLaterPosition` shows it. The writes that such a node acknowledges are
[handed over](rebuild-discards-restored-writes.md) before its rebuild.

**Cost.** A process restart beside a node that has just failed serves only once gossip has that node down, after about 10 s. If a rack returns before any peer has checked a vouched node ([but not afterwards](../membership/failing-start-ends-quorum.md)), that node
serves nothing from the start of each peer's gossip until the end of its log replay. A peer that gossip has alive, but that no round reaches, keeps the proof withdrawn.

**Tests.** `DiskProofTest` (`withdrawsProofOfRestoredMarkerWhenPeerBecomesReachable`, `withdrawsProofOfRestoredMarkerWhenPeerSendsRound`, `neverVotesWithRestoredMarkerThatPeerRefutes`),
`RestartRecoveryTest.votesByMarkerWhilePeerWaitsToRecordItsShardCount`, `MarkerFilesTest.runsWithoutMarkerInDirectoryThatIsNotMemoryBacked`. The simulator restores
markers (`MarkerRestore`) if every other node is a peer with a later position, since its other faults decide which nodes are reachable.
