# Expensive selectors blocked the loop

**Found by** a model-run test of security, on real nodes.

**How it showed.** A role without permissions kept `SELECT count(toJson(toJson(...)))` with 22 levels in flight on `system_schema.columns`. Another role's writes fell from 200 to 1 per second, and took up to 13.5 s.

**Cause.** The escapes double with each level. A row could process 224 MiB whatever its size, which took most of a second. A read yielded the loop only after 32 MiB within one partition, or after 64 partitions.
Each read in flight then took such a turn in every iteration.

**Fix.**

- A row's work and the generated JSON text are bounded by a multiple of the statement and the row. The bound on JSON text also applies to writes, conditions and `WHERE`.
- A step spans partitions, and ends after 256 KiB plus eight times the size of its results.
- `EvaluationQueue` resumes one read at a time, and pauses after a long step.

**Rejected.** Evaluating on a worker: the terms read the shard's `RowView`, and the work would still take a processor for seconds. A limit on the depth of `toJson`: nested map keys double too, and many selectors multiply.

**Cost.** Statements beyond the new [limits](../../../docs/reference/limits.md) get `Invalid`, which at first [included valid reads](row-limits-refuse-valid-reads.md). A read updates three more fields per row, which was not measured. Expensive reads that run together lose up to a fifth of their speed.

**What remains.** A role that can store a row of 1 MiB can still make one step process 224 MiB of copies, or 33 MiB of JSON text.

**Floods of `PREPARE`** needed no change. Beside 100 connections that pipelined texts of 4,000 characters, another role's slowest write took 0.1 s. Evictions from the shared statement cache were not examined.

**Tests.** `StatementCostTest.refusesJsonTextThatFarExceedsItsInput`, `refusesRowWhoseWorkFarExceedsItsInput` and `yieldsLoopBetweenExpensiveRowsAndPartitions`.
