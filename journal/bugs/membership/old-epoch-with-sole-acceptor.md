# An epoch from a cluster of one or two nodes confirmed itself

**Found by** a model-run test of [the fix for only copies](../disk-proofs/old-disk-from-factor-one.md), on real processes.

**Symptom.** A cluster grew from one or two nodes, and its factor from 1 to 3. The first node was restored to an image from before that, and started while all nodes that knew of the growth were down.
All of 93 and 363 QUORUM reads were stale, and later reads missed its writes. With damaged metadata instead, it took a stale seed's epoch, and its ranges waited for `trust-disk`.
In simulation it also decided an epoch a second time, alone or with an acceptor that had missed the first decision.

**Cause.** The old epoch names the restored node as its only acceptor, so there is no other to ask. Its confirmation of its own votes also held for all later epochs.

**Fix.**

- `SoleAcceptorGuard` keeps such a node from voting, confirming its epoch and serving roles while its marker has a later epoch, its seeds outnumber all nodes that the epoch has
  admitted, or its vote is damaged and a member has not answered.
- A node without metadata takes an epoch that names it the only acceptor only if its marker or vote exists and shows no later one. It applies the entry that it has accepted for the next epoch.
- An only acceptor that learns a successor for which it has no vote recovers its votes again.

A model-run test of that fix found two gaps. The waiting acceptor still confirmed its epoch to a restored peer, which served 107 stale QUORUM reads; it now refuses inquiries.
With a damaged vote it also waited for a peer that needed its metadata; that peer's request now counts as an answer.

Waiting for every seed that is no member was rejected. The metadata keeps no former addresses, so a cluster that had shrunk or moved would be unavailable after each reboot.

**What this fix did not cover.** After a reboot, with seeds that the small cluster could have had, the node and its only peer see exactly what they would after an ordinary reboot of that cluster.
A copied directory looks like one that was moved to another disk.

**Cost.** A small cluster whose seeds name nodes that have yet to join waits for them after a reboot, or for `trust-disk`. An only acceptor that loses metadata, vote and marker needs `recover-metadata`.

**Tests.** `AcceptorDiskTest`, and `refusesReadFromImageOfClusterWithOneNode` and `confirmsNoEpochBelowThatOfMarkerAsOnlyAcceptor` in `OldDiskAfterRingChangeTest`.

[A later design](../../design/sole-acceptor-growth.md) closes the case of two nodes, and shows that the case of one cannot be closed.
