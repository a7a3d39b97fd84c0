# A snapshot has a later write without an earlier one (open)

**Found by** a model-run test of snapshots, on three real nodes with one link cut.

**How it showed.** Clients appended rows at QUORUM during a snapshot. A restored partition had row 1051 but lacked every other one from 1036 on, in six of six
snapshots. The manual said that each partition is from one moment. Writes from before the snapshot began were all there.

**Cause.** A replica pulls a majority up to one stamp, and then links its files. Those also hold whichever later writes have reached that replica.

**What a fix needs.** Leaving out later stamps would lose any acknowledged cell that one of them has overwritten or deleted, since no replica keeps old versions. A majority
would have to keep writes above the stamp apart from its other data until the pull ends, or refuse them for that long. Neither was built. The manual now describes the gap.

**Test.** `SnapshotKnownIssuesTest.savesNoWriteWithoutItsPredecessor`, an expected failure.
