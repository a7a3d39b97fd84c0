# The handover of a restored disk timed out beside a rebooted peer

**Found by** a model-run fault test on real processes, which lost all of 200 writes at ONE.

**Symptom.** A node was restored with its marker, and acknowledged writes alone. One peer returned after a reboot, and revealed the rollback. The other stayed down for over
five minutes. The writes were gone.

**Cause.** The rebooted peer acknowledges nothing until the absent one has recorded its start, so the [handover](rebuild-discards-restored-writes.md) made no progress. After its timeout,
`RestoredWrites` released every range that had one reachable peer.

**Fix.** A failed attempt releases an incomplete range only if all its peers were reachable from its start to its end. A peer under `remove-node` does not count. A check at the end
alone would lose the writes if the peer returned just before the timeout. Two changes keep a range that waits from delaying others: a failed attempt releases the ranges that it has
completed, and keyspaces take turns.

**Cost.** A range with such writes starts its rebuild only once the absent peer has been started, removed or replaced. The rebuild needs that peer anyway, unless it is excluded or a learner.
A handover that keeps failing ends up to ten minutes after that.

Reads at ONE fail on the rebooted peer while the third node is down. The handover does not cause that: e44a114f, which has none, failed all 120 such reads in 95 s, and lost all 200 writes.

**Tests.** In `RestoredWritesTest`: `keepsWritesBesideRebootedPeerUntilAbsentPeerReturns`, `delaysOnlyRangeWithPendingWriteBeyondTimeout` and
`keepsWritesAndRebuildsOnceAbsentPeerIs`. No test covers the order of keyspaces.

## The timeout itself

**Found by** a model's review of that fix. If all peers were reachable and none acknowledged for five minutes, as with full disks, the writes were still discarded.

**Cause.** The timeout ended a cycle: a peer that must pull this replica before it acknowledges waited for the discard, and the discard for that peer.

**Fix.** A replica [can now be pulled before its discard](rebuild-discards-for-incomplete-source.md), so the cycle is gone, and with it the timeout and the rule about absent peers.
A copy of the atoms in a file would have let the rebuild go on, but needs a new stored format, and space on a disk that may be full.

**Cost.** A range with such writes rebuilds only once a peer stores a write. Until then its other replicas refuse the clients' writes too, but with two replicas QUORUM reads also fail. Replacing the node gives up the writes.

**Tests.** `keepsWritesWhenHandoverTimesOutWithAllPeersReachable` now ends its fault before it expects the rebuild, and requires the write on all replicas. The test that required a rebuild despite a failing handover asserted the loss,
and now requires the write.

That test found another bug. A failed connection from a shard to a peer's control loop, which only the handover opens, started probes that no control loop answers. They never ended, and one later
request counted the peer as down. `PeerHealth` now ignores control loops.
