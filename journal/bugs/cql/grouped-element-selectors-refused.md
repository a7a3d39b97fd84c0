# Many element selectors are refused beside GROUP BY

**Found by** a model-run tester. With `GROUP BY` or `count(*)`, 200 selectors `m[key]` of a map of 2,000 entries got `Invalid` for the bytes that they process. e44a114f answers the statement, and 100 selectors pass.

**Cause.** The limit on a row's evaluation is new. `TermCompiler.createColumnTerm` wraps the whole column in an `Accumulator.First` for each reference, so each selector serializes its own copy, and bypasses `RowValueCache`.

**Open.** No fix was tried. The accumulator could wrap the finished selector instead of its column.

**Test.** `StatementCostTest.selectsManyElementsOfEachGroup` is an expected failure.
