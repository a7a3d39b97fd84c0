# Hedged reads keep a disk's queue long

**Found by** a benchmark with data ten times memory. The disk served 80,000 to 108,000 reads/s for up to 8 s, under a load that needs 50,000.

**Cause.** Reads that waited for a busy disk were hedged, and each hedge added a read to a disk that was as busy. Only 27% of them won.

**Fix.** `SourceHedgeLimiter` allows hedges [as far as they win](../../design/read-coordination-cost.md#hedges). The median window's read p99 fell from 54 to 4.5 ms.

**Cost.** A burst of reads behind one stalled disk is hedged 16 at a time. The first version also [left some reads waiting](reads-wait-until-overdue.md#useless-hedges-have-spent-the-credit).

**Test.** `HedgeTest.hedgesFewReadsIfAllDisksAreSlow`.
