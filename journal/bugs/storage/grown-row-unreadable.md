# Writes grew a row beyond what a read accepts

**Found by** a model's reading of the limits. [No check of writes can prevent it](range-tombstones-unreadable.md), and larger messages only moved the limit.

**How it showed.** Every read of a map above 63 MiB got `Invalid`, even `SELECT m[5]`.

**Cause.** The coordinator applied `m[key]` and `m[first..last]`, after the replicas had sent the whole map. The earlier analysis had overlooked that CQL has those selectors.

**Fix.** The read carries one `ElementSlice` for each set, map or user-defined type of which the statement reads only parts. Cells outside it count as unselected, so the rules for
[partial rows](../../design/large-rows.md) still decide whether the row exists. A client that knows no keys can bisect their range, since one element always fits.

| Option | Verdict |
|---|---|
| Drop the cells outside the slice | A row whose only live cells are outside it would vanish |
| One slice per selector | Exact for `m[1], m[9999]`, but a search for each cell. Two statements do the same |
| Evaluate any bound before the read | `now()` differs for each row. Only constants and bind markers narrow the read |

**Result.** Three nodes with 1 GiB each had a map of 150 values of 1 MiB, of which one node had missed ten. All values were read back in 30 statements at QUORUM, and again at `SERIAL`.
Each took 0.09 to 0.30 s on an overloaded machine, in one run.

**Cost.** A read passes the cells before its slice, so its time grows with the row, and one of many GiB needs a longer `requests.timeout`. Other reads test one flag per row, and their command has one more field.
The slices need `ELEMENT_SLICES`.

**Tests.** `StorageKnownIssuesTest.readsRowThatWritesHaveGrown` now reads its row in slices. `ElementSliceTest`, `SelectorTest.selectsElementsOfLargeCollections`, and `PartialRowsTest` with random slices.

## What remains

A list has no selector for a part. One by index would have to count the live elements of the merged replicas, which needs them all. `readsListThatWritesHaveGrown` is expected to fail.
A whole read of a set or map fails in the same way, and so does a filter on it.

Two more cases failed on a real node with a map of 70 MB, and have no test yet. No fix has been tried.

- `SELECT m[21], m[699]` reads the one slice that spans both keys.
- A conditional write reads its whole row. `IF m[5] != 'q'`, a condition on another column, `IF EXISTS` and `IF NOT EXISTS` were all refused.

A scan with `m[5]` was served.
