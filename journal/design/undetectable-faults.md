# Which rollbacks and clock errors no node can detect

The manual calls several faults undetectable. A model reviewed whether the journal shows that. A proof needs two histories that give every reachable node the same disk, memory, clocks
and messages, of which one must be served. Only the handover of a restored node was built.

| Fault | Was there a proof? |
|---|---|
| A disk restored with its marker serves stale reads | [Yes](../bugs/disk-proofs/old-disk-with-marker.md). It rests on the promise that a process restart needs no absent replica |
| Its rebuild discards the writes that only it has acknowledged since | No. It now hands them over; see below |
| All replicas are rolled back together | No; see below |
| An image of the only member | [Yes](sole-acceptor-growth.md) |
| A step of all clocks, and a client that is slightly ahead | [Yes](../bugs/clocks/undetectable-clock-errors.md) |
| A wrong time at the founding, for over an hour, or by slow drift | Only in part; see below |

## Writes that a restored node has acknowledged

Once the rollback is detected, these writes are still on the node's disk, so nothing makes their loss necessary. The rebuild [dropped them](../bugs/disk-proofs/rebuild-discards-restored-writes.md) because their HLC times
are below the peers' watermark, like those of old rows whose tombstones may have been purged. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Keep the atoms, or give them new HLC times locally | The node may lack the epoch that lowered a grace period, and its peers' floors. It would need a second copy of the rules for late writes |
| **Send them to a member, as a removed node does** | Chosen. The replicas apply those rules, and the messages exist |
| Write them at a majority | The node itself cannot acknowledge, so that fails with two replicas or beside a stopped one. They are written at ONE, as they were first |
| Do so only after a start that the marker has proven | The first choice. It lost the writes of a machine that resumed with its memory and then rebooted, whose disk looks like any image |
| **Do so after every rollback** | Chosen later. An image with hours of unrepaired writes sends them all again, but no peer's proof waits for that |
| Leave counters out | The first choice. A writer that resumes with its memory keeps its id, and its cell would replace the lost version, which has increments that a quorum acknowledged |
| **Include counters, and give rounds without a QUORUM read a second writer id** | Chosen later. A round with that read sees the lost version. It costs one more cell per writer and counter in an outage |

These writes are still lost:

- Increments without a quorum, if the snapshot of the memory was taken between two of them on one cell. Both histories then continue that cell, and the greater version wins. No id can differ between them,
  since the machine's memory and disk are equal at the fork. A new cell for each such increment would end that, but grows without bound in an outage.
  `keepsIncrementsOfBothHistoriesWhenMemorySnapshotIsBetweenRoundsWithoutQuorum` is expected to fail.
- Those that are older than the grace period by then, or in a damaged range.

## All replicas together

In the first history, all replicas of a range lose power at time T, and start an hour later. In the second they run for that hour, acknowledge writes, lose power, and start from images of time T.
Their disks are equal, their markers are gone, and their clocks agree. The first history must end in service, since it is an ordinary power loss.

Only a node outside the set that has recorded a later position can separate the two. The observers in each replica's rack are such nodes, and a starting node asks the reachable ones.
If all nodes are rolled back, none exists. If the observers are down, waiting for them would make a range depend on nodes that are not its replicas. Detection would
bring no write back in either case.

## Clocks that are wrong from the start, for long, or by drift

Take any history with right clocks, and a second one in which each clock shows the same readings, but true time is shifted or runs slightly slower. No node reads true time, so
the two are equal for the nodes. The first must purge a tombstone when its grace period has passed by those readings, so the second purges it too. A later correction cannot take that back,
and a write below the purge horizon must then be refused. For an error that lasts an hour, the first history is a correction of clocks that had been behind.

That argument assumes that the nodes have no other witness of the time. They have two, so these narrowings are left to try:

- **Clients' default timestamps.** Right clients of wrong nodes look like wrong clients of right nodes, so they cannot decide which is right. But purging could pause while most clients lag by more than
  the grace period, which is safe in both histories. It does not help while no client writes, and clients could then delay purging.
- **The kernel's report that its clock is not synchronized.** The cluster clock could wait for it before it adopts a later time. Machines without NTP would need a setting, and a wrong time server passes.

Neither narrowing affects which write wins. For that, a write would have to outrank every acknowledged one whatever its timestamp. But the promise is that the highest timestamp wins, and a client that is
1 s slow sends the same bytes as a late retry, which must lose. So a server that lets the first win also lets the second undo a later write.

**Tests.** These assert the promises, and are expected to fail: `answersNoReadFromImageRestoredWithItsMarker`, `answersNoReadAfterAllReplicasAreRolledBackTogether`,
`confirmsNoEpochFromImageOfSoleSeedThatWasAlone`, `returnsWriteThatFollowsWriteUnderFastClocks` and `returnsWriteThatFollowsWriteOfSlightlyFastClient`.
