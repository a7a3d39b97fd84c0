# `COPY FROM` and scans behind deleted partitions were slow

Both were **found by** model-run tests on real nodes. The figures are from three nodes that shared three busy processors with the client.

## The import read its file 14 times

**Cause.** To infer the dialect, the shell read the file in five dialects, and then compared four pairs of them. Most files have nothing that the dialects read differently.

**Fix.** One pass looks for a backslash and for an apostrophe before a formula. With the table's types, `DialectTraits` then drops each dialect that can only agree with RFC 4180 or fail.
A file with backslashes takes as long as before, unless its dialect is named.

| 100,000 rows of 1 KB, two runs each | Client's CPU time | Elapsed |
|---|---|---|
| 052ba24f | 47 s, 46 s | 37 s, 37 s |
| With the fix | 14 s, 13 s | 26 s, 15 s |

A profile of the rest shows the driver first, and the CSV library second.

## `LIMIT 1` listed 16 partitions at a time

**Cause.** A range scan counts a deleted partition as a row, and each further scan of a page asked for 16 rows.

**Fix.** That limit grows fourfold with each scan, up to 4,096. Behind 150,000 deleted partitions, `SELECT … LIMIT 1` took 0.17 and 0.22 s, against 0.69 s twice (means of ten statements).

**Test.** `PagingTest.passesDeletedPartitionsInFewRangeScans`.
