# A full replica never received the deletes that it had missed

**Found by** a model-run test of storage on three real nodes, one with a small volume.

**How it showed.** A full node was down while every row was deleted. It stayed full and behind, and its peers purged nothing.

**Cause.** A full disk failed a pull at its first live cell or first file, and every retry began at the same row.

**Fix.** Once the disk is full, `DeletionImporter` takes over the transfer. It applies the partitions that bring only tombstones and emptied
expired cells, and those that delete rows and also bring cells while half of the reserve is free. It skips the others, and then fails the
pull at its end, so no watermark advances. A partition that spans pages is staged until its content is known.

**Rejected.** Applying only the tombstones of a partition. That would expose half of a batch or of a collection's replacement.

**Cost.** A full replica receives its backlog again with each attempt, and then pauses for four times as long, at most 30 s. Tombstones
are still purged only once the replica has space for the live rows that it missed in their range.

**Tests.** `TransferTest`: `appliesOnlyWholePartitionsWithDeletionsOnFullDisk`, `appliesNoTombstoneWithout...` and `completesPullOfOnlyDeletionsOnFullDisk`.
