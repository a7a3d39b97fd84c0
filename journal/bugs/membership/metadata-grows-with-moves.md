# The metadata grew with each moved range

**Found by** a model-run test of limits.

**Symptom.** With 65,536 ranges and 8 keyspaces, one join took the metadata from 6 KB to 23 MB for good. Every node encodes and stores it once a second during a move.

**Cause.** Adjacent ranges belong to different shards, and so complete in different epochs. Each got its epoch as its version, and its own run of about 100 bytes.

**Fix.** From protocol version 4, the ranges of one move complete with one version, that of the move plus one, so their runs merge again. Versions are only compared for
equality; a replica now looks its version up to decide whether a request needs a later epoch. That left a peak of 17 MB during the move, so equal
replica sets are also serialized once wherever they are. The same join on real nodes then peaked at 0.8 MB, ended at 7 KB, and took 43 s instead of 73 s.

**Cost.** One lookup for a request whose coordinator has a later epoch. Versions that an earlier release recorded stay until the range moves again.

**Tests.** `RingChangeTest.mergesRangesThatCompletedTheirMoveInDifferentEpochs` and `needsFewBytesPerRangeWhileEveryOtherRangeHasMoved`, `RangeTableTest`.
