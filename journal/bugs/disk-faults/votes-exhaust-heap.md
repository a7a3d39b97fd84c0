# A replica whose disk hung ran out of memory under conditional writes

**Found by** a model-run test on real processes.

**How it showed.** With 500 conditional updates of 50 kB a second, a node with 1 GiB of heap exited with `OutOfMemoryError` 28 to 78 s after its file system was frozen.

**Cause.** A vote waits until the previous one on its partition is durable. Only their count per partition was limited, and each accept held its proposal. The proposers went on with the other replicas, so nothing slowed them.
Forwarded statements had limits per shard that ignored the heap, and `BallotSettler` could load 256 proposals of any size.

**Fix.** Every vote reserves from the pool `VOTE`, and a waiting one is refused after a request timeout. Forwarded statements, and the proposals that a round finds open, reserve from `FORWARDED`.
The settler halves its concurrency when one of its requests gets `Overloaded`. The pools are new because the stuck votes would otherwise take the memory of reads, and a client's backlog that of other nodes' statements.

**Cost.** One reservation per vote and per forwarded statement, without a lock up to 8 KiB. The two pools may take 6% of the heap.

**Tests.** `ConditionalAvailabilityTest.boundsAndExpiresVotesOfReplicaWhoseDiskHangs` and `refusesForwardedStatementsBeyondMemoryOfReplica`.
