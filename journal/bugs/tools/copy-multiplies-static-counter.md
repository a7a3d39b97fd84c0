# `COPY FROM` multiplied a static counter

**Found by** a model-run test on one real node.

**Symptom.** A static counter that was incremented during an export of three pages came back as 39,286 instead of about 13,000.

**Cause.** The import took a line for a new partition whenever its key or its static values differed from the previous line's. Each page reads the static values
anew, and the parallel exports of cqlsh and DSBulk also interleave partitions.

**Fix.** `StaticCounterFilter` remembers each static counter that the import has added, so only the first value that is not null counts.

**Cost.** The import of a table with static counters needs 25 to 50 bytes of heap for each, by the size of its hash table.

**Test.** `CounterAndListTest.importsEachStaticCounterOnce`.
