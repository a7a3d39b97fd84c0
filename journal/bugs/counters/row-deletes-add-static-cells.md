# A static counter gains a cell for each delete of a row

**Found by** a model-run test on real processes. This bug is open.

**How it showed.** One client alternated the delete of a row with a statement that incremented that row and a static counter. After 10,000 pairs, an increment of the static counter took 3.5 to 6.8 ms, against 0.34 ms with e44a114f.

**Cause.** [The cells of a statement share a timestamp](overlapping-deletes-split-statement.md#two-writers), which must be above the row's tombstone. Every round reads all those cells, and none is folded within the write window.

These options were rejected by reasoning, and not built:

| Option | Objection |
|---|---|
| Reuse the static counter's highest cell | It is below the new tombstone, so a second writer's delete of the partition can split the statement again. A wrong answer is worse than this delay |
| Move the old cell's sum into the new cell | A concurrent delete between the two timestamps would leave increments that preceded it |
| Open the cells ahead of the tombstone, so that later statements can reuse them | The next delete of the row could not cover them |

**Test.** `CounterAtomicityTest.opensFewCellsOfStaticCounterBetweenDeletesOfRow` is expected to fail.
