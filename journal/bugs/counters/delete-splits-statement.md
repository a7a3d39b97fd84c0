# A delete removed half of a concurrent statement

**Found by** a model-run test, with one client whose clock was 0.1 s ahead.

**Symptom.** After that client had deleted a row, a delete of the partition ran beside `SET total = total + 1, n = n + 1`. In 335 of 362 partitions only `n` remained.

**Cause.** The cell of `n` was opened above the row's tombstone, and that of the static `total` in the past. The second delete had a timestamp between them, and had read before either existed.

**Fix.** A delete is refused if a stored tombstone inside its scope has at least its timestamp, unless stored tombstones cover its whole scope already.
[Two deletes that overlap in time](overlapping-deletes-split-statement.md) needed a further fix.

**Cost.** A delete of a partition, a range or a row gets `Overloaded` if a narrower delete with a later timestamp has overtaken it.

**Test.** `CounterAtomicityTest.keepsStatementWholeBesideDeleteOfPartitionBelowEarlierDelete`. `AdditionHistory` still excuses every statement that overlaps a delete.
