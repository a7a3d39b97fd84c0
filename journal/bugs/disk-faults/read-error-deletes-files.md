# Read errors during a start destroyed intact data

**Found by** a model-run test of the fix for [unreadable sectors](unreadable-sector.md), which caused it. No release had it.

**How it showed.** Reads of a node's sorted files failed with EIO during one start. The node deleted the files, and an only copy lost their rows.
Likewise it replaced an unreadable manifest by an empty one, overwrote unreadable log frames, and gave up the files in `cluster/`.

**Cause.** `SalvagingReader` turned unreadable sectors into zeros, and recovery took the failed checksums for corruption. A transient error cannot be
told from a permanent one.

**Fix.** A read error is never corruption (`UnreadableSectorException`).

- A sorted file that cannot be opened stays in the manifest, outside the view and outside its run. Discards keep applying to it, and the shard purges no
  tombstone, so every start and `trust-disk` can safely show it again. It is quarantined once all ranges of the shard are whole again.
- The start fails if both ends of a sorted file, a log frame, or both copies of a mirrored file are unreadable. A running node would overwrite the last two.
- A corrupt sorted file is quarantined instead of deleted, and no quarantined file replaces another.

**Failed attempt.** Quarantining the unreadable file at once kept its bytes, but it could never return: tombstones that cover its rows may be purged meanwhile.

**Cost.** A permanently bad sector in the unflushed log, or one that covers both copies of a manifest, needs an operator, as in b18cc03. While an only copy waits
for `trust-disk`, the other keyspaces of its shard purge nothing.

**Test.** `DamageTest.losesNothingIfAFileIsUnreadableDuringOneStart`, `losesNothingIfAFrameIsUnreadableDuringOneStart`,
`recoversFileWhoseTrailerWasUnreadableWithoutUndoingLaterDeletes`, `appliesDiscardToFileThatWasUnreadable`;
`StorageFaultTest.quarantinesUnreadableFileOnlyOnceAllRangesAreRebuilt`; `MembershipTest.keepsVoteThatIsUnreadableDuringOneStart`.
