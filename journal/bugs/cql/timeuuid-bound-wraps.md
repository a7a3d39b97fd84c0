# minTimeuuid and maxTimeuuid wrapped around

**Found by** a model-run test of CQL, against Cassandra 5.0.9.

**How it showed.** `DELETE ... WHERE played < minTimeuuid(?)` with the year 1 deleted all 20 rows of 2026, and the opposite SELECT returned none.

**Cause.** The count of ticks was masked to 60 bits, so the year 1 became 3654. `toDate` cast its days to 32 bits in the same way.

**Fix.** Both refuse an instant that their result cannot hold, as Cassandra does for most. Clamping would store a changed value when the function is
used in an INSERT.

**Cost.** None.

**Test.** `FunctionTest.refusesInstantThatItsResultCannotHold`.
