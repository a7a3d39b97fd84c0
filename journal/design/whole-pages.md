# A page shows each write whole

## Problem

Under load, 192 of 7.6 million reads with a `LIMIT` or a small page showed part of a single-partition batch. The history checker
had been told to accept that.

Each replica answers from one view, and a merge of such answers is a union of whole writes. The cause was above them: a response
joined several reads. When replicas differ, the merge ends where the first of them stopped, which can leave it short of the limit,
and `cql` read on from that boundary. A batch that arrived in between appeared in the later rows only. The same held wherever a
read stopped at its work limit of 256 KiB or 4,096 rows, which is below a default page, and for a scan that continued a listed
partition.

## Options

| Design | Verdict |
|---|---|
| End the page at every boundary | Whole pages, but `LIMIT 10` would arrive as two, which drivers join. A page without rows ends the result for the Java driver |
| Pin a view on each replica between the reads | State on replicas for coordinators that may die, and a hedge or retry goes to a replica without the pin |
| Read the earlier rows again and compare | Twice the reads for every wide page, and it starves on a hot partition |
| Discard the short result and read again with a higher limit | Built. No state, and at most a third more work, since limits grow fourfold |

A result says whether the work limit or the row limit ended it, and only that limit grows. The first read of a page may be as large
as the page. If the work limit still ends it, the page ends there. Only a response that cannot end, being unpaged or still without
a row, raises the work limit, up to 16 MiB. Beyond that it continues from the boundary: one read cannot be unbounded in memory, and
refusing would make a partition with many tombstones unreadable. `count(*)` at first always continued; it now follows the same rule,
and returns to small reads once it has exceeded the limit. Such a response is [now checked](../bugs/cql/torn-large-response.md).

`PagingTest.showsWholeBatchesInEachPage` applies a batch before every read. The history checker demands whole batches of every
page; [independent-check](../reviews/independent-check.md) has the false alarm that made it record page ends.

## Result

`tutti bench record` at 8,000 operations/s for 60 s on three healthy, overloaded nodes, one run each: 151 partial writes in 262,000
reads and scans before, none after.
