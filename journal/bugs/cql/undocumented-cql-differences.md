# Four results differed from Cassandra's without being documented

**Found by** a model-run review of CQL. Each case was then sent to Cassandra 5.0.9.

| Case | Cassandra | Cause in Tutti | Outcome |
|---|---|---|---|
| `k IN (1, 2) AND token(k) <= -9223372036854775808` | No rows, unless a lower bound is above the minimum | The minimum always meant the end of the ring, as in a scan | Fixed |
| `count(*)` with `IN` and `ORDER BY` | Refused only if paged | The comparison had run with paging alone | Fixed; the paged form is `Invalid` in both |
| A tuple key that omits components, or is empty | Returned as written | The ordered encoding pads with nulls | Fixed for clustering values and set elements |
| `CONTAINS 1.00` on a frozen `[1.0]` | No match | Compares by value | Kept and documented |

**Tuples.** Such a clustering value is now stored as `9.90` is, in cells that b18cc03 reads too. A set's element holds it in its otherwise empty cell, which b18cc03
ignores. Two differences cannot be removed without making stored rows unreachable or misread, and are documented. An empty tuple and a tuple of nulls have always had one
encoding, so they stay one key. And the cell of a map's entry has no room for the key, since its format follows from the type alone.

**`CONTAINS`.** Cassandra itself matches 1.0 with 1.00 in `=` on the value or on the whole frozen list, in `CONTAINS` on a non-frozen collection, and in `CONTAINS KEY` on a frozen
map. Only this operator compares Java objects. Copying that would drop rows with an equal value from results that b18cc03 returns.

The comparison also showed that Cassandra wraps `token(k) > 0 AND token(k) <= -1` around the ring beside `IN`, but not in a scan. No token satisfies both, so Tutti returns no rows; that is documented too.

**Cost.** A write decodes each tuple key once.

**Tests.** `ReadWriteTest.takesTheMinimumTokenForTheEndOfTheRingOnlyWhereCassandraDoes`, `countsSeveralPartitionsDespiteOrderBy` and `returnsTupleKeyWithTheComponentsThatItWasWrittenWith`.
