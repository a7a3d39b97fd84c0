# The cells of a tuple key hid rows from b18cc03 during an upgrade

**Found by** a model-run test of upgrades, on real processes.

**Symptom.** Through a node of b18cc03, `count(*)` at QUORUM missed 10 of 10 rows that an upgraded node had written, with expiring elements and a tuple key that omits a component.

**Cause.** Such a key [now gets cells of its own](undocumented-cql-differences.md), which exposed it to [a bug of b18cc03](row-missing-exact-clustering.md).

**Fix.** They are written only from protocol version 4.

**Cost.** A tuple key that is written during the upgrade gains trailing nulls, as in b18cc03.

**Test.** `ReadWriteTest.writesNoCellForTupleKeyDuringUpgrade`.
