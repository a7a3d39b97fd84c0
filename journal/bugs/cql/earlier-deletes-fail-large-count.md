# Earlier deletes failed a large count

**Found by** a model-run test of [whole writes in large responses](torn-large-response.md), which had caused it. No release had it.

**How it showed.** A count of over a million rows began just after deletes of single rows. It was `Invalid`, although only the first row was being written.

**Cause.** The comparison of two passes includes recent tombstones, which reads omit as repair advances. So three passes in a row differed.

**Fix.** A pass with the same live cells and fewer tombstones does not count toward the three. It still proves nothing, since a new tombstone could hide among the omitted ones.

**Cost.** Such a response takes up to ten passes.

**Since then,** [all reads of a response omit the same tombstones](../../design/large-responses.md), which removed the cause and the ten passes.

**Test.** `LargeResponseTest.countsBesideWritesAtTheHeadWhileRepairPassesEarlierDeletes`.
