# A catch-up under ingest

## Problem

A model-run test killed one of three nodes of two CPUs for 30 s, under batches of 20 small rows at 55% of capacity. After the restart the copies still differed for 150 s, and 8% of the requests were refused.

A pull had no upper bound, so it also compared what was written since the return. Each node scans those rows about four times: for two peers, and for two pulls of its own.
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
| R was about r | The lane's minimum followed the flushes, until [that was removed](background-scheduler.md#yielding-on-a-saturated-node) | None |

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

## Skipping the times at which the totals agreed

After those changes the cost still grew with the writes since the return. These designs could remove that:

| Design | Verdict |
|---|---|
| Scan a view that is frozen at the return | One missed write makes the next pull compare everything since. It also pins a view for the whole catch-up. Not built |
| Pull the recent writes first, under a second pair watermark | Unsafe. If an atom of the backlog supersedes one cell of a recent write, the receiver gets only the other cells, and shows a part of that write |
| Finish the survivors' pulls of all ranges first | The returning node's own pulls still grow, and one slow survivor holds all ranges. Not built |
| Skip a period if the totals of all links agreed in it | It needs no state at the source. But atoms of former members and of earlier starts can only be bounded by clocks, and a wrong clock would lose a write. Not built |
| Keep each range's totals per second, and compare them when the pull opens | Every range pays that memory all the time. Not built |
| **Skip the intervals in which the link's totals grew equally, where the source's total counts all of its atoms** | Chosen. It uses no clock, and a missed write costs only its own second |

[Anti-entropy](../../docs/internals/anti-entropy.md#skipping-the-writes-since-the-return) describes it. Each file now records its least HLC time, and a scan reads no file for a range in which the file lies within one skipped interval.
A file that compaction has merged with the backlog, and the memtable, are still read, but their skipped rows are not hashed.

**Safety.** A pull must leave the receiver with every atom that the source had, or one that supersedes it. Take an atom of the source in a skipped interval.
The source's total counts it at that HLC time, and the receiver's total grew by the same sum, so the receiver has admitted it. Its pin keeps it from purging that atom.
An atom outside the intervals is sent as before, unless another one hides it. That one is sent too, or is in an interval. Four cases break the first step:

| Case | Rule | Test in `SkippedTimesTest` |
|---|---|---|
| The source has imported the atom | An import removes its ticks from the counted times | `sendsAtomThatSourceHasImported` |
| It imports the atom during the scan, which hides one of the backlog | After each page the source [checks the skipped times](../bugs/replication/skipping-pull-aborts-repeatedly.md) against the new atoms, and fails the pull | `losesNoAtomThatAnImportSupersedesDuringTheScan` |
| It admitted the atom before its start, above its closed timestamp | Counting starts above the newest stored atom. So it does after a snapshot and a rebuild | `sendsAtomThatSourceAdmittedBeforeItsRestart` |
| A merged hint enters the total only at its first and last HLC time | The times between are not counted | `sendsAtomInTheMiddleOfMergedHint` |

Each test fails without its rule. Three further rules have no test of their own: samples of another incarnation of the source are ignored, a replica
takes none until its discard and its snapshot have ended, and it offers none up to a write that it has lost.

**Compatibility.** The request names intervals only at protocol version 6, and the receiver skips only what the response confirms. An older file has 0 as its least HLC time, and is always read.

In a cluster of real nodes, e44a114f caught up from a new node, and a new node from it. `tutti verify` found identical copies, also after the upgrade.

**Runs.** Three nodes of two CPUs, 7,700 requests/s, and an outage of 30 s. The load and builds at the priority of the background threads ran on the same CPUs, so only the counts compare.

| Build | Copies agreed after | The returning node compared, per received row of its backlog | A survivor compared, in its pulls of backlogs | Failed |
|---|---|---|---|---|
| Before (7c6e4aea1) | 45 s, on a quieter host | 1.82 | 2.5 and 2.6 million rows | 0 |
| With the skip, and the fixed minimum share | Not in 150 s, with starved background threads | 1.27 | 1.4 and 1.2 million | 1.0% |
| The same | 126 s | Not logged | Not logged | 0 |
| All changes (525673d91) | 45 s | 1.25 | 0.8 and 0.8 million | 0 |
| All changes (58808bdb8) | 35 s | 1.23 | 0.7 and 0.8 million | 0 |

The ratio no longer depends on the duration. In `CatchUpCostTest`, a backlog of 1,000 rows cost 9,750 before, and now stays within the 3,000 that it allows.
**The target of 20 s was not shown.** In a profile of 25 s, a survivor's transfers used 0.06 CPUs where the scheduler allowed at least 0.2, so the pace was not their limit. The busy host probably was.

The second run also showed that [slow pulls were cancelled for nothing](../bugs/replication/cancelled-pulls-repeat-backlog.md).

**Cost.** A round fetches the totals of lagging links when their sum changes. Each range keeps up to 16 intervals, and so does each lagging link. A write costs one more comparison in storage.
Up to a tenth of a survivor's pulls failed and were repeated, because the returning node imported from the other survivor during the scan. Those pulls are kept to about 3 s.

**What remains constant per range.** The returning node pulls the last 3 s from its other peer too, and often again from the first. A survivor still imports the 3 s before the outage again, which it has. To compare them, it would have to read the whole backlog.

## With data on disk

One run had 20 GiB per node, 25,000 operations/s and an outage of 60 s, on a busy machine. Its nodes ran two different builds, so only the timing of the pulls counts.
All pulls ended within 9 s of the first, and sent 24 MB. The write p99 of the windows of 2 s was 5.1 to 5.8 ms before them, 6.2 to 6.9 ms during the returning node's pulls, and 4.2 to 108 ms afterwards.
One window during the survivors' pulls had 20 ms, from their log syncs. So the pulls are not the only cause of the slow windows: the start, the warm-up and 124 MB of compaction fall into the same phase.
