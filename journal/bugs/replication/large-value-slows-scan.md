# One large value made a scan of a small table take minutes

**Found by** a model-run test on three real nodes with two shards each.

**Symptom.** A table of 300 rows had one value of 3 MB. A scan returned 7 to 12 rows in 20 s, and a page took up to 8 s.

**Cause.** The requests of a wave share the statement's reservation. When an answer exceeded its share, `RangeScanPager` lowered the number of
requests, here to one. Shards alternate by range, so each wave then advanced by one range of 4,096. Its request still listed all ranges of
its shard, and so every second wave transferred the large value and discarded it.

**Fix.** A request lists only the ranges that its wave completes. An oversize answer shortens the waves to a quarter, and they grow again after
the end of the wave that failed. That finds the value in a logarithmic number of waves.

**Options that lost.** Only trimming the requests ends the transfers, but leaves up to 4,096 waves in sequence. Reserving the value's size for each
of 64 requests would take 192 MB for this scan.

**Cost.** None without an oversize answer. The real scan now takes 0.26 to 0.43 s, against 0.13 s for the keys and the value alone.

**Test.** `RangeScanTest.transfersLargeValueOnceAndPassesEmptyRangesInFewRequests`: 376 requests and 0.8 MB, against 4,070 and 73 MB before.
