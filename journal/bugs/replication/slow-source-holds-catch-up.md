# One slow source holds a shard's whole catch-up

**Found by** [the run on 150 machines](../../measurements/where-the-time-goes.md): the last node converged after 88 s, and the median after 14. One shard received almost nothing for 45 s, with idle threads.

## Causes

That run left no log of its pulls, so it is not known which of these acted. Each gives its symptom.

| Cause | Fix |
|---|---|
| A source that compacts at its minimum share served one page per pause of the compaction | [A lane for transfers](../../design/background-scheduler.md#a-lane-for-transfers) |
| A shard ran two pulls of backlogs and two of recent writes. One slow source could hold them all | Eight of each, and two from one source |
| A pull kept its ranges for as long as each page came within 5 s | After 4 s it is cancelled, if its mean response takes over 250 ms and a peer that is not slow can supply most of its ranges |
| A returning replica waited for both peers to pull from it, for as long as the slower one made any progress | Once one peer has pulled a range, the other gets as long again |

A later model-run test showed two forms of the symptom on three real nodes, whose background threads were starved. While both survivors pulled slowly from the returning node, it waited for them, and received a tenth of its backlog in 30 s.
At the time of that run those pulls also [grew with the writes since the return](../../design/catch-up-under-ingest.md), so a slow node could be kept waiting for long. That is the likeliest cause, and no proof.
The other form was [a series of cancelled pulls](cancelled-pulls-repeat-backlog.md), which that build did not have.

**Safety.** Only the choice and the time of pulls change. A cancelled pull is a failed one, and advances no watermark.

**Liveness.** A pull is cancelled only in favour of a peer whose last pull was not slow. That mark does not expire, so two slow sources cannot cancel each other in turn.
That argument missed [a source that fails](failing-source-cancels-slow-pull.md).

**Cost.** A cancelled pull drops the rows that it has staged. A slow peer that is not awaited later compares the rows that the returning replica has imported.

## What failed

The first rule gave the slots beyond the second only to sources without a pull. A range then waited for its backlog while recent pulls took it, and `BacklogOrderTest` failed.

**Tests.** `CatchUpCostTest.leavesTheBacklogToTheFasterSurvivor` and `PacedSchedulerTest.givesTransferAndCompactionTheMinimumShareEach` fail on the earlier code. No test isolates the limit per source or the shorter wait. The 150 machines were not run for this entry.
