# A fixed or a steered throttle

**Problem.** Background work must finish, must not raise the live p99, and should need no tuning. The first controller cut
its share whenever 1% of requests took over 3 ms, down to a floor of 0.2 CPUs per shard. Catch-up then ran at 160,000
rows/s, a third of what a two-hour outage needs. Profiles showed the background threads at exactly the floor.

## Options

1. **Fixed share.** Added in e964427 and removed in 1c5f8b9. The run below pinned the controller's limits instead, to the
   same effect.
2. **Steered by a fixed threshold** of 3 ms.
3. **Steered by a baseline:** the threshold follows the p99 that requests have without background work (f747ab8).

Three nodes of two virtual CPUs, 20 million missed rows (`outage --batched`), one run per line. Times are from the restart
command, of which the JVM's start took 5 to 15 s.

| Host | Throttle | Live ops/s | Identical after | Healthy p99, ms | p99 per 5 s while rows arrived, ms |
|---|---|---|---|---|---|
| busy | Threshold of 3 ms | 50,000 | 84 s | 16 | 5.3 to 28 |
| busy | Threshold of 3 ms, measured at the floor: in effect fixed at 0.2 | 40,000 | 79 s | 3.8 to 5.6 | 4.3 to 21 |
| busy | Baseline, and fewer merges (see below) | 30,000 | 41 s | 3.6 to 8.7 | 4.3 to 7.0 |
| quiet | Baseline | 55,000 | 37 s, of which 22 s of transfer | 2.1 to 3.2 | 18, 3.1, 4.1, 3.5, 3.2 |
| quiet | Fixed at 2, which never delays a slice | 55,000 | 24 s, of which 17 s of transfer | 2.1 to 2.4 | 6.8, 3.8, 3.3, 4.0 |

The third line has two changes, which were not measured apart, and a lower live rate. The other one leaves a transfer's
disjoint files out of the size tiers. Merging them had taken 40% of the receiver's background time, so by itself it
explains at most a factor of 1.7.

## What this shows

- A low fixed share is too slow: at 0.2, 140 million rows would take about 8 minutes. Option 2 is the same thing whenever
  anything else makes requests slow, such as a busy host or a cold JVM, and it bought no lower p99 for that.
- On the quiet host steering showed **no gain** over no throttle: it was a quarter slower, at about the same p99. With one
  loop on two CPUs, background threads use the idle one, and the kernel's priorities already protect the loop.
- Neither met 5 ms in the window in which the transfer began. The windows before it, with no transfer yet, were also at
  6.5 to 13 ms. The survivors were compacting the backlog, and the returning JVM was touching its heap. Which of these
  is the cause was not found.

## Choice

The baseline. It finishes in time, and it is the only option that reacts when priorities cannot help: on a slow disk, or
for slices that run on the loop. That advantage is shown only by `PacedSchedulerTest`; no run on a throttled disk was made.
If one shows no gain either, the controller should go.

## A wrong first version

The baseline first learned from any period that followed one with little background work. By then the share had already
risen, so it learned the harm as normal, and the share climbed to its maximum. The unit test caught it. It now learns only
while the share is at the floor, or while this period and the last had almost no background work.

## Two ways to a baseline that was too high

With 2.4 GB of compaction debt on four CPUs, background threads took 1.55 CPUs while the read p99 was 6 ms. The floor was 0.6 CPUs, and the p99 without compaction 3.5 ms.
Reading the code showed two causes, and `PacedSchedulerTest` reproduces each. Which of them acted in that run is not known.

| Cause | Fix |
|---|---|
| A shard without background work learned its baseline while other shards compacted on the same processors | It learns only while the whole node's work is minimal, as the disk's baseline already did |
| The baseline learns only at the floor. After a cold start or a stall it was so high that the share never returned there | A baseline above 3 ms expires after 10 s without a sample |

The first try for the second cause bounded the baseline by the p99 of all requests. That failed the test: the baseline fell to the p99 under full background work, which then never looked slow.

The expiry costs a node whose p99 is above 3 ms for other reasons a short visit to the floor every 10 s. In the test it keeps over 80% of the largest share.

## A lane for transfers

The weights of 3 to 1 chose the next slice, but all kinds shared one credit and two slots. A transfer has one short slice at a time. So it ran once per slice of a compaction,
and then waited for the pause that paid for that slice. On a survivor under ingest, transfers had under a tenth of the background threads' time, and no pull ended for 16 s.

| Option | Result |
|---|---|
| One credit, with weights | In `PacedSchedulerTest`, a transfer beside a compaction gets 0.02 CPUs at the minimum share, where its weight promises 0.15 |
| Two credits that divide the share 3 to 1 | Not built. Compaction would fall to 0.05 CPUs for the whole catch-up, and reads would merge ever more layers |
| Two lanes, each with the whole share | Chosen. Both get 0.2 CPUs. While both are busy, background work can take twice as much as before |

At 0.2 CPUs a node scanned about as many rows per second as [an ingest](catch-up-under-ingest.md) wrote, so that catch-up never ended. The lane's minimum then followed the time of the
flushes, which the next section undid. A higher fixed minimum would also apply to a cluster with few writes, which does not need it. The factor of 8 is an estimate: a row is scanned four to six times, each at about the cost of its flush.
Compaction that runs unpaced counted as flushing too.

## Yielding on a saturated node

On 150 machines, [the return of a rack failed more requests than its outage](../measurements/where-the-time-goes.md). That run has no log of the shares, so these causes come from the code.
Each is reproduced by a test. How much each contributed there is not known, and that run was not repeated.

| What a return added to a survivor | Change | Test |
|---|---|---|
| Admission holds the latency of a saturated node constant, and refusals were no signal. The share rose to 2 CPUs per shard | For 5 s after a refusal, transfers get the minimum | `holdsTransfersAtTheMinimumSharesWhileAnotherShardRefusesRequests` |
| The minimum that followed the flushes reached 1 CPU, and the baseline was learned under that load. It is younger than that run | Removed, since [a catch-up now skips the later writes](catch-up-under-ingest.md#skipping-the-times-at-which-the-totals-agreed) | `keepsAllJobsWithinTheMinimumSharesOfBothLanes` |
| The baseline learned the queue that background work had just left. The share rose again, and so on without a bound | It learns only 250 ms after the last work above the minimum | `keepsQueueShortIfRequestsShareTheProcessor` |
| An unused share rose to its maximum, and took 350 ms to fall when a catch-up began | Under traffic, work after a pause of 1 s starts at twice the minimum | The same |
| One range without a quorum made its whole batch bypass the scheduler | [Such ranges get batches of their own](../bugs/replication/one-urgent-range-unpaces-batch.md) | `UrgentPullTest` |

The third test models one processor, whose queue takes the time of the slices and of the requests. These are its longest queues, in the first 5 s; and in the next 30 s:

| Load of the requests | Before | The delay alone, of 500 ms | Both, with 250 ms |
|---|---|---|---|
| 0.45 | 81; 6 ms | 81; 4 ms | 10; 4 ms |
| 0.6 | 114; 7 ms | 114; 5 ms | 13; 5 ms |
| 0.7 | 141; **6,885 ms** | 141; 13 ms | 17; 6 ms |
| 0.78 | Not run | 177; 213 ms | 24; 12 ms |

A delay of 500 ms failed `keepsMostOfItsShareWhileItMeasuresSlowRequestsAgain`, with 77% of the largest share. Compaction does not yield to refusals, because requests get more expensive while it lags.

**Cost.** In that model a catch-up gets 0.22 to 0.24 CPUs, where it got 0.32 to 0.53. After a pause, the share needs 1.6 s to reach its maximum. A saturated node still gives 0.2 CPUs per shard to transfers, or its peers would never return.
So a return still refuses requests if the survivors have less than that to spare, unless the kernel's priorities protect the loops.

**The minimum is twice that of e44a114f.** That release had one lane of 0.2 CPUs per shard. Two busy lanes now get 0.4 CPUs per shard together.
`PacedSchedulerTest` is weaker in that respect: it accepts twice the background work at the minimum share.

**The test of the minimum.** The lanes' test allowed each 25% above its minimum, and no test bounded their sum. Each lane is now within 5% of the mean that the controller gives, and so is the sum of all job kinds, beside flushes.
