# An unfinished conditional write that outlives the grace period blocks its partition

**Found by** the design of conditional writes, which listed it as a limit. It is open.

**How it shows.** A partition has no quorum for a whole grace period, from the middle of a conditional write on. Afterwards its conditional writes and `SERIAL` reads get `Overloaded` until all its replicas are up.

**Cause.** The proposal may be decided, so it must be committed or declared void. Replicas refuse its commit as backdated. It cannot be void while the absent replica may have the commit, which repair would later spread.

**Fixes considered.** They were reasoned through, and none was built.

| Option | Why not |
|---|---|
| Commit it anyway, since the absent replica holds back the watermark | That replica can have a later delete. After its return the watermark passes the delete before it passes the commit. The replica purges the delete, pulls the commit, and the row returns |
| Propose the rows again with a new timestamp | They would replace the acknowledged ordinary writes of a whole grace period. Leaving out what the quorum has overwritten misses the writes at ONE on the absent replica, and a range tombstone cannot be filtered at all |
| Only store the marker if the quorum has the rows | Covers just a lost marker, and a later write can hide the rows |
| An open ballot holds back purging on all replicas, and its commit skips the check for backdating | Appears safe. Every acceptor would have to report its oldest open proposal before any replica purges, also after a restart |

**Test.** `OpenBallotTest.servesPartitionWithBackdatedProposalWhileReplicaIsDown`, which is expected to fail.
