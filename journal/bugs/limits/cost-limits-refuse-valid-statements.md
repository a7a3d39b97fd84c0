# The limits on a statement's cost refused statements that b18cc03 served

**Found by** a model-run review of the fixes for [repeated values](repeated-value-expansion.md) and [the cache's weights](statement-cache-weight.md). No release had the bug.

**How it showed.** Selecting a small field of a static user-defined value of 30 KB was `Invalid` at a page size of 5,000. So was the PREPARE of a batch of 9,000 INSERTs.

**Cause.** All rows of a read shared one work limit, and a field cost two copies of its whole value. `token()` of a long key, or many conditions on a large column, met the
same limit. A prepared statement had to fit the cache by its new, higher weight, although its text was within the documented length.

**Fix.** A field is read in place. Once a read's rows have cost twice the largest request, the SELECT lets the loop's other tasks run and then continues within the same
result, so the limit applies to one row only. The page still ends after 500 ms, and a response that cannot end is refused after 10 s. Statements above half of the cache go to a second
cache of twice its size, where they evict only each other.

**Rejected.** Capping an entry's weight: a few capped entries could hold many times the cache's size.

**Cost.** Up to 4% more of the heap, at most 64 MiB, while such statements are prepared.

**Tests.** `StatementCostTest.returnsFullPageOfSmallResultsOfLargeValues`, `selectsEachFieldOfALargeValue`, `answersOtherRequestBetweenExpensiveRows` and `preparesBatchWhosePlanOutweighsTheCache`.
