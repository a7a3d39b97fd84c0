# Writes at the head of a partition failed large limits and filtered pages

**Found by** a model-run test of [whole writes in large responses](torn-large-response.md), which had caused it. No release had it.

**How it showed.** A descending partition of 600,000 rows got 20 inserts a second at its head. A filtered page whose first match lay behind 350,000 rows, and an unpaged `LIMIT 270000`, were `Invalid`.

**Cause.** A pass is compared with the one before only if both end at the same key. A response that ends within the partition does so after a count of rows or bytes, so each insert or delete at the head moved its end.

**Fix.** A pass that ends before the previous one reads on to that one's end, for the comparison only. A pass that ends behind it takes one further read as a margin, which covers the next pass.

**Cost.** About one more read for each repeated pass. With deletes at the head, such a response takes three passes.

**Since then,** [passes read fixed segments](../../design/large-responses.md), so their ends no longer move, and the extra reads are gone.

**Tests.** `PagingTest.endsWithinAPartitionWhoseFirstRowMovesDuringEveryRead` and `refusesALimitedResponseWhoseFirstAndLastRowsChangeDuringEveryRead`.
