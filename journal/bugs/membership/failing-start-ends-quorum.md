# A node whose start kept failing ended QUORUM on the other two

**Found by** a model-run test of [the withdrawal of the marker's proof](../disk-proofs/old-disk-with-marker.md), on real processes. No release had it.

**Symptom.** Node 3 was down, and node 1 had restarted and served by its marker. Node 3 was then started every few seconds with storage that it could not open.
1,620 of 1,940 QUORUM requests failed.

**Cause.** Each start gossiped before it opened its storage, which withdrew node 1's proof, and ended before it could check node 1's disk.

**Fix.** Once the proof has counted after some peer's check, a starting node withdraws it only when its shards send a round or a request (`MarkerChecks.isProofInUse`).
Ignoring starting nodes altogether would bring the earlier bug back, in which their gossip let a lone restored node coordinate.

**Cost.** An image that was restored with its marker, and already serves beside a stale peer, goes on until a better-informed peer has opened its storage.

**A node that restarts while the failing one already gossips** still waited, because gossip cannot tell that from a slow start of the only peer that could refute its marker.
It now asks each starting peer for its boot id (`FailedStarts`). A changed id shows that the peer was down in between, which is the state in which the proof counts anyway,
so no assumption is added. A timeout was rejected: it would end the wait for a slow start too. That node waits for one cycle of the failing one, and for a start that hangs without limit.

**Tests.** `RestartRecoveryTest.keepsQuorumByMarkerWhileStartOfThirdReplicaKeepsFailing`, `FailingStartTest`.
