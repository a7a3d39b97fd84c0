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
`rebuildsDespiteFailingHandoverOnceAbsentPeerIs`. No test covers the order of keyspaces.

## What remains

If all peers are reachable and none acknowledges for five minutes, the writes are discarded. By the code, full disks have that effect. Without the timeout, a peer that must pull this replica before
it acknowledges would wait for the discard, and the discard for that peer. A copy of the unrepaired atoms in a file would end that dependency, but has not been built.
`keepsWritesWhenHandoverTimesOutWithAllPeersReachable` is expected to fail.
