# Many conditions on one list delayed other clients

**Found by** a model-run test of e44a114f.

**Symptom.** One statement with 9,000 conditions on a list of 3,000 elements held its shard's loop for 2.7 s.

**Cause.** Each condition copied the column and split it into its elements again. The evaluation budget counted the copied bytes, but not the 27 million allocations.

**Fix.** A row's conditions are grouped by column. `TestedValue` decodes each part of the value once, and finds items and keys by hash. The work is linear in the row and the statement.

**Cost.** None. **Test.** `ConditionalStatementTest.decodesEachColumnOnceForAllItsConditions`. It replaces a test that expected such a statement to exceed the budget.
