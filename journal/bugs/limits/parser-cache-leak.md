# Short invalid statements filled the heap for good

**Found by** a model-run test of limits, on a real node.

**How it showed.** Each `SELECT ... WHERE m[EXPRESSION] = 1` with a random nesting kept 200 KB. A node of 512 MiB stopped after 1,900 of them, from a
role without rights.

**Cause.** Two alternatives of `relation` began alike, so the prediction looked through the whole subscript. ANTLR keeps a state for each path in a
static cache that it never clears.

**Fix.** The rule is left-factored. Other decisions are truly ambiguous (`SELECT json[...]`, `CONTAINS key(...)`), so the parser has its own
`PredictionCache`, which is replaced at 8 MiB and to which one statement may add no more. Predictions may read each token 16 times on average.

**Cost.** After a replacement, each kind of statement is parsed slowly once.

**Test.** `StatementCostTest.keepsBoundedMemoryForLookahead`.
