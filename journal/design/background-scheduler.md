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
