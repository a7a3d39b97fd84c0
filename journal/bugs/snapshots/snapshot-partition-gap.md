# A snapshot had a later write without an earlier one

**Found by** a model-run test of snapshots, on three real nodes with one link cut.

**How it showed.** Clients appended rows at QUORUM during a snapshot. A restored partition had row 1051 but lacked every other one from 1036 on, in six of six
snapshots. The manual says that each partition is from one moment. Writes from before the snapshot began were all there.

**Cause.** A replica pulled a majority up to one stamp, and then linked its files. Those also held whichever later writes had reached that replica.

**Fix.** After linking, the shard runs a `ConsistentCut` with enough replicas to intersect every quorum, itself included. Each rotates its memtable, opens a scanner over
what is then immutable, and defers acknowledgements and reads until all have done so. The shard copies their atoms above its pair watermarks into further files of the part.
If a view has a write, every QUORUM write that preceded it was acknowledged by a participant before that one froze its view. The snapshot's format is unchanged.

**Not built.** Leaving out later stamps would lose the cells that they have overwritten. Separating writes by a stamp that is chosen beforehand needs no pause, but two
coordinators' stamps are in order only up to their clock offset.

**Cost.** Requests to the captured ranges wait for one round trip, or for 0.1 to 0.8 s per attempt if a participant falls silent. Each participant flushes once more per part,
and the writes of the last few seconds are saved up to three times.

**Remainder.** A node of b18cc03 cannot take part, so its ranges keep the gap until it is upgraded.

**Tests.** `SnapshotConsistencyTest`, which fails without the cut, and also without only the deferral. It replaces an expected failure that could not have passed, since it read only ten rows.
