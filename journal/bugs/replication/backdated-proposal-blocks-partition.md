# An unfinished conditional write that outlived the grace period blocked its partition

**Found by** the design of conditional writes, which listed it as a limit.

**How it shows.** A partition has no quorum for a whole grace period, from the middle of a conditional write on. Afterwards its conditional writes and `SERIAL` reads get `Overloaded` until all its replicas are up.

**Cause.** The proposal may be decided, so it must be committed or declared void. Replicas refuse its commit as backdated. It cannot be void while the absent replica may have the commit, which repair would later spread.

**Fix.** The proposer sends a *late commit*. A replica admits it if its timestamps were not backdated at the replica's complete HLC time. No watermark exceeds that time, and it stands still during the outage, so no replica can have purged a delete that covers the commit.
The replica also moves its purge fence, as after a lowered grace period. Rounds carry the fence with each complete HLC time, so the absent replica purges nothing until it has the commit.
A proposal is now void only once the watermark has passed its refusal, and then also the time at which that was seen, since a late commit may have been admitted until then.

**Cost.** None on other requests. A late commit pauses purging on its replicas and their peers until the watermark has passed it.

**What remains.** The partition still waits for all replicas if the grace period was raised after the proposal had outlived it, or if a replica fails in the seconds after all have returned and before the watermark has passed.

**Other options.** They were reasoned through, and none was built.

| Option | Why not |
|---|---|
| Commit it anyway, since the absent replica holds back the watermark | That replica can have a later delete. After its return the watermark passes the delete before it passes the commit. The replica purges the delete, pulls the commit, and the row returns |
| Propose the rows again with a new timestamp | They would replace the acknowledged ordinary writes of a whole grace period. Leaving out what the quorum has overwritten misses the writes at ONE on the absent replica, and a range tombstone cannot be filtered at all |
| Only store the marker if the quorum has the rows | Covers just a lost marker, and a later write can hide the rows |
| An open ballot holds back purging on all replicas, and its commit skips the check for backdating | One open ballot would stop purging in all ranges. A paused proposer could also open a ballot again after the survey has found it closed |

**Tests.** `servesPartitionWithBackdatedProposalWhileReplicaIsDown`, `fencesPurgingWithLateCommit` and `refusesLateCommitOnceAnotherReplicaMayHavePurged` in `OpenBallotTest`.
