# One large response showed part of a write

**Found by** a model-run review of [whole pages](../../design/whole-pages.md), and shown on three nodes.

**How it showed.** A partition had 600,000 rows, and each write added one row at each end. At one write a second, 4 of 30 counts at QUORUM were odd. An unpaged result
and a page behind many deleted or unmatched rows had the same fault.

**Cause.** A response that can neither fit one read nor end continued from that read's boundary, at a later moment.

**Fix.** The response digests what it reads: live atoms by their stamps, and tombstones of the last seconds, which reveal a row that came and went. Unselected cells of a row with a marker are left out.

1. After its last read, it reads the earlier rows again. If they are unchanged, the response shows the moment of its last read. So writes at the far end do no harm.
2. Otherwise it starts over. If all rows beyond its first read are as in the pass before, it shows the moment of its first read. So writes at the near end, as in a descending time series, do none either.
3. After three passes it is `Invalid`. That is the only error whose message every driver shows, and none retries.

A model-run test of the first version found that range deletes at the near end still failed every pass, since any new range tombstone counted as a change. Only those that reach beyond the first read do now.

| Rejected | Why |
|---|---|
| Pin a view on each replica | Memtables merge writes in place, so a pin needs a copy or a frozen memtable, which a dead coordinator leaves behind. A hedge reaches a replica without it |
| Ignore atoms stamped after the statement began | The values that they replaced are gone |
| Fail only if one stamp appears on both sides of a boundary | It would spare writes of single rows, but a later write to the same cell hides the stamp of the missed one |

**Result and cost.** Counts of that partition at QUORUM on three busy CPUs, one run for each build:

| Writes | Before | After | Median time, before and after |
|---|---|---|---|
| None | 12 right | 12 right | 0.31 s, 0.45 s |
| At the far end, up to 100/s | 12 right | 12 right | 0.37 s, 0.48 s |
| At the near end, up to 100/s | 12 right | 12 right | 0.47 s, 0.78 s |
| At both ends, 1/s | 4 of 30 wrong | 30 right | 0.25 s, 0.46 s |
| At both ends, up to 100/s | 5 of 12 wrong | 12 refused | 0.2 s, 1.7 s |

The coordinator cannot tell single-row writes from batches, so constant inserts all over such a partition get the error too. `cql.allow_partial_writes_in_large_results` turns the check off.
Smaller responses are unaffected.

**What remained.** Below QUORUM, one replica could answer both reads of the earlier rows and another the last read. A row that was written and deleted during a pass escaped if repair had already omitted its tombstone.
[Binding the reads](../../design/large-responses.md) closed both, and replaced the steps above.

**Why pages cannot be fixed.** The client has received the earlier page, so the response cannot start over. Showing the later page at the earlier moment needs old versions for as long as a client
may keep a paging state, on every replica, and that state has no expiry. Refusing the page if earlier rows have changed would read all of them again for each page, and no live partition could be paged.

**Tests.** `PagingTest.showsAWriteWholeInAResponseThatJoinsSeveralReads` and the tests after it, and `LargeResponseTest`. `PagingTest.readsEachPageAtItsOwnMoment` asserts the documented behaviour of pages.
