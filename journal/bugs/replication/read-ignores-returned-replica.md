# A read timed out although two replicas were running

**Found by** a model-run simulation in which pauses, disk stalls and slow disks alternated between single nodes. Two of 8 seeds failed one or two reads.

**Cause.** A read took the set of live replicas at its start. If one replica resumed as another paused, the read waited for the second, and never asked the first.

**Fix.** An overdue read checks every eighth of the timeout whether a replica has returned.

**Cost.** A timer for each read that is 250 ms late while a replica is down.

**What remains.** One of 25 seeds then failed three reads. Its first replica had been paused for long enough to be excluded, and counted again only 1.2 s after its return.
A write in the same moment still times out. No seed showed a suspicion in `NodeSuspicions` that outlived its fault.

**Test.** `SustainedFaultTest.readsAtQuorumAsOneReplicaResumesAndAnotherPauses`.
