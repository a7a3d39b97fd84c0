# Statements that end at once blocked the loop

**Found by** a model-run test on real processes.

**How it showed.** 2,000 pipelined `DESCRIBE SCHEMA` of a role without rights stopped a node for 26 s. A schema refresh by 3,000 connections stopped all QUORUM requests for 8 s.

**Cause.** The gate counted statements in flight, and these were never in flight. Its time budget applied only to requests that had waited.

**Fix.** Every start is charged to the iteration's budget, and control connections are a class with an equal share instead of being exempt; see [the design](../../design/admission-by-cost.md). The encoded pages of `SELECT *` from a system table are cached with its content. Beside the `DESCRIBE`s, the other client's slowest request took 0.17 s.

**Cost.** One more reading of the clock per statement. A `DESCRIBE` or schema query that has waited for 5 s gets `Overloaded`, where all used to succeed late. On four processors that was at first 55% of the refresh, and 30% with the cache. It was none once a control connection's queries no longer waited until the client had read its large response.

**Test.** `OverloadTest`, the loads "pipelined DESCRIBE" and "schema refreshes", and `SystemPageCacheTest`.
