# INSERT JSON prevented dropping a column that it did not write

**Found by** a model-run test of e44a114f.

**Symptom.** While clients inserted JSON objects without `album`, 20 of 20 attempts to drop that column got "it would delete later writes".

**Cause.** The plan of `INSERT JSON` has an operation for every column, and all of them were recorded as written before the text was decoded. A column whose bound value was unset counted too.

**Fix.** `WrittenColumns` selects the columns for each execution. It omits unset values, and JSON members that are absent or null, since a drop loses nothing with their tombstones.
`ColumnDropFilter` still refuses such a tombstone if it is older than the drop of a column that was added again.

**Cost.** One comparison per operation. A statement allocates only when its unset values differ from those of its last execution.

**Test.** `JsonColumnDropTest`, and `PreparedStatementTest.recordsNoWriteOfUnsetColumn`.
