# A catch-up under ingest

## Problem

A model-run test killed one of three nodes of two CPUs for 30 s, under batches of 20 small rows at 55% of capacity. After the restart the copies still differed for 150 s, and 8% of the requests were refused.

A pull has no upper bound, so it also compares what was written since the return. Each node scans those rows about four times: for two peers, and for two pulls of its own.
If it scans R rows/s while r are written, the catch-up grows like exp(4r/R). At the scheduler's minimum, R was 220,000 rows/s, and r was 180,000.

## What the logs of the pulls showed

| Finding | Change | Evidence for it alone |
|---|---|---|
| Transfers got one slice per slice of a compaction | [A lane of their own](background-scheduler.md#a-lane-for-transfers) | 0.02 to 0.2 CPUs in `PacedSchedulerTest` |
| The returning node stopped waiting after 3 s without a finished pull of a survivor. It then pulled the backlog from both | A page of the survivor's first pull counts as progress | `CatchUpCostTest` compared 21,200 rows for a backlog of 10,000 and 600 later ones; now at most 11,200 |
| A survivor that stopped comparing imported all later rows again | It continues with the local rows since the return | In that test the survivors import nothing |
| Once later rows were an eighth of the backlog, each survivor read all of the backlog to compare them | It skips to the return at twice the source's rows | None |
| Batches of 512 ranges took 30 s. One missed write in that time repeated those 30 s: 880,000 rows after a pull of 263,000 | Batches of about 3 s, and of at most 64 ranges at first | None |
| Each step of the complete HLC time counted as a new stall, so the survivors pulled each other: up to 340,000 rows for 5 missing ones | One pull per outage | None |
| R was about r | The lane's minimum follows the flushes | None |

**Safety.** None of these changes what a source scans or which watermark a pull advances. The receiver's comparison only saves traffic, so it may use any of its rows.
The pull per stall only renews a token; without it, reads compare rows instead of confirming from memory.

## Runs

Single runs on a shared machine, whose capacity was 20,700 to 23,100 requests/s, against 33,000 when the bug was found. So they are not comparable with the first line.

| Build | Requests/s | Failed since the restart | Copies agreed after |
|---|---|---|---|
| e44a114f, as reported | 18,000 | 8% | Not in 150 s |
| The first three changes (553f4c97) | 11,380 | 0.6% | Not in 150 s: 3,208 of 4,096 ranges were left |
| All changes (b5efa073) | 12,714 | 0.3%, all within 12 s | Not in 150 s: 179 ranges were left |

In the last run, the pulls of backlogs covered each range about once, and the survivors used 1.9 of their 2 processors. The returning node compared 22 million rows to receive 7.9 million.
One survivor compared 12.8 million rows of that node, and imported 0.9 million. Each node ended with 54 to 61 files, because compaction fell behind.

## What stands in the way

The cost still grows with the writes since the return. These designs would reduce or remove that; none was built.

| Design | Obstacle |
|---|---|
| Skip the period in which the totals agreed | Storage knows only the greatest HLC time of a file or block, so it would still read and merge those rows. In a profile, that is over four fifths of a comparison. The source must also prove that it has no atom of that period from an import or an earlier start. A cold node misses writes, which ends the period |
| Scan a view that is frozen at the return, while rounds and recent pulls continue above its time | A link needs a second pair watermark, which counts only once the frozen pull has ended. It needs no stored change, and seems the better design |
| Finish the survivors' pulls of all ranges before the first backlog is pulled | They would compare few later rows, which is the cheapest next step. One slow survivor must not hold all ranges |
| Let one survivor take the other's complete HLC time, instead of pulling the returning node | That one has imported old rows again, so the scan covers the backlog on both sides |

A survivor still imports the 3 s before the outage again, which it has. To compare them, it would have to read the whole backlog.

## With data on disk

One run had 20 GiB per node, 25,000 operations/s and an outage of 60 s, on a busy machine. Its nodes ran two different builds, so only the timing of the pulls counts.
All pulls ended within 9 s of the first, and sent 24 MB. The write p99 of the windows of 2 s was 5.1 to 5.8 ms before them, 6.2 to 6.9 ms during the returning node's pulls, and 4.2 to 108 ms afterwards.
One window during the survivors' pulls had 20 ms, from their log syncs. So the pulls are not the only cause of the slow windows: the start, the warm-up and 124 MB of compaction fall into the same phase.
