# A snapshot's cut saved part of a write

**Found by** a model-run test of [the consistent cut](snapshot-partition-gap.md), on three real nodes with one link cut. No release had the cut.

**How it showed.** A restored row had one of two cells of a QUORUM write, and a later write, in 22 of 148 rows. The other cell had its old value.

**Cause.** The cut copied a participant's atoms above the pair watermark. An atom below it, imported from a third replica, had superseded the missing cell by its timestamp, so neither was copied.

**Fix.** As in a pull, the participant compares its import token, and otherwise uses the saver's complete stamp. The saver checks its own imports in the same way.

**Cost.** While a replica is away, that stamp is old. The cut then copies all writes since, for the ranges that the saver has not pulled since the participant's last import, or ever.
That can exceed the command's timeout. It also starts a pull of them, after which a repeated command copies little, unless the imports go on.

**Two copies.** No link has a token for the imports from an only peer. The first fix assumed them if the peer was reachable when the saver's flush began, which missed a peer that returned during the flush.
The saver now counts the imports into each range. That also spares it the older start while it imports nothing.

**Test.** `SnapshotConsistencyTest.savesImportedAtomThatSupersedesPartOfRecentWrite` and `savesAtomImportedFromOnlyPeerDuringCapture`.
