# One statement that repeats a value stopped the node

**Found by** a model-run test of limits, on a real node.

**How it showed.** A named value or a column of 1 MiB, repeated 2,000 times in an `IN`, a literal or `CONTAINS` relations, ended a node of 1 GiB with
`OutOfMemoryError`. One form needed no right.

**Cause.** Literals and operands were built whole, and sizes were checked only afterwards. Nothing bounded the work either: a bound set was validated
and sorted again for each of up to 100,000 written rows.

**Fix.** Each request has an `EvaluationBudget`. Literals under construction and the operands of relations may hold twice the largest request, and
its terms may process 16 times that for a write or for the rows of one read. A row is checked after each assignment, and a statement has at most
2,000 relations. A time limit was rejected, since a pause of the host would fail innocent requests.

**Cost.** A literal in a selector cannot exceed 32 MiB, where results of 64 MiB were possible. One small object for each request that evaluates a
term.

**Test.** `StatementCostTest.refusesRepeatedValueBeforeBuildingIt` and `refusesValueThatIsValidatedForEveryRow`.
