# A partition stayed unreadable after its range tombstones were repaired

**Found by** a model's study of one failed rerun of [an earlier fix](../storage/range-tombstones-unreadable.md), and shown on three real nodes.

**How it showed.** A partition was read once, and then got 40,000 range deletes with keys of 1,000 bytes. After `tutti repair --wait`, every read through that node got `Invalid`.

**Cause.** A read omits tombstones up to the watermark that its coordinator knows, and a coordinator learned watermarks only from successful reads of the range.

**Fix.** A refusal for too many range tombstones carries the watermark. If that is later than the read's, the coordinator records it and reads again, once.
Commit b18cc03 sends 0 there and ignores the field.

**Cost.** A read that stays too large may take two attempts to fail.

**Test.** `LargeReadTest.learnsFromPartialResultThatRangeTombstonesAreRepaired` and `turnsToAnotherReplicaIfEachRefusalHasLaterWatermark`.
