# A node whose start kept failing ended QUORUM on the other two

**Found by** a model-run test of [the withdrawal of the marker's proof](bug-old-disk-with-marker.md), on real processes. No release had it.

**Symptom.** Node 3 was down, and node 1 had restarted and served by its marker. Node 3 was then started every few seconds with storage that it could not open.
1,620 of 1,940 QUORUM requests failed.

**Cause.** Each start gossiped before it opened its storage, which withdrew node 1's proof, and ended before it could check node 1's disk.

**Fix.** Once the proof has counted after some peer's check, a starting node withdraws it only when its shards send a round or a request (`MarkerChecks.isProofInUse`).
Ignoring starting nodes altogether would bring the earlier bug back, in which their gossip let a lone restored node coordinate.

**Cost.** An image that was restored with its marker, and already serves beside a stale peer, goes on until a better-informed peer has opened its storage.

**What remains.** A node that restarts while the failing one already gossips waits until gossip has that one down. It cannot tell this from a slow start of the only peer
that could refute its marker. `tutti status` names the node to stop.

**Test.** `RestartRecoveryTest.keepsQuorumByMarkerWhileStartOfThirdReplicaKeepsFailing`.
