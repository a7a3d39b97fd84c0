# Data ten times memory, after the changes to the read path

Three nodes of four processors shared one disk on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each had three shards, and 20 GiB in 2,000 MiB with a heap of 1,400 MiB.
The command is that of [the earlier runs](ten-times-memory.md#the-headline), with 50 s of warm-up and the standard phases. `tutti verify` was not run. No run gave a wrong answer.

Commit e44a114f loaded the files once, and each build had its own copy by hard links, which kept the writes of its earlier runs. Each build ran its own generator.
The new build is the code of 8a94fbed. Later commits changed the hedges, the read window's reference and the trimming of native memory.

## Uniform keys at 55,000 operations/s

**No run passes.** Cells are the read/write p99 of the phase's worst windows, in ms. The lines are in the order of the runs.

| Build | Healthy | Kill | Later outage | Catch-up | Converged | Failed windows, of 18 | Most steal in a window, % | Refused in the cold start |
|---|---|---|---|---|---|---|---|---|
| e44a114f | 15/12 | 2.9/4.7 | 2.3/3.8 | 4.6/9.1 | 35/14 | 7 | 0.9 | 38,500 |
| New | 2.5/4.8 | 2.1/3.5 | 1.7/3.2 | 7.1/5.6 | 2.1/4.5 | 2 | 0.5 | 0 |
| e44a114f | 32/13 | 2.2/4.2 | 2.1/3.5 | 3.8/5.8 | 22/14 | 6 | At most 0.3 | 15,100 |
| New | 3.3/6.4 | 1.7/2.7 | 1.8/3.0 | 2.7/4.3 | 1.6/2.7 | 1 | At most 0.3 | 0 |
| e44a114f | 75/19 | 3.6/5.8 | 26/22 | 7.5/9.5 | 2.4/3.8 | 9 | At most 0.3 | 38,800 |
| New | 1.7/2.9 | 1.8/2.9 | 1.8/3.2 | 8.2/5.1 | 1.8/3.1 | 1 | At most 0.3 | 0 |

The copies agreed after 26 to 28 s. A survivor's young collections took 2% of the time instead of 5%, and its log made twice as many syncs.

## Zipf keys at 110,000 operations/s

**No run passes.** These are three runs of 4c88c3e6 on another such machine, with **shortened phases**: 20 s healthy, 30 s of outage, and 10 s after convergence. Steal was at most 0.3%, and no other build ran this load beside it.

| Run | Healthy | Kill | Later outage | Catch-up | Converged | Failed windows, of 9 | Refused or not sent in the cold start |
|---|---|---|---|---|---|---|---|
| 1 | 1.6/2.9 | 2.3/3.4 | 2.1/3.3 | 4.9/9.3 | 1.9/3.5 | 2 | 2,700 |
| 2 | 2.1/5.6 | 2.6/3.7 | 2.3/3.5 | 3.1/4.8 | 1.7/3.1 | 1 | 214,000 |
| 3 | 2.0/4.5 | 3.0/4.5 | 3.3/6.3 | 5.8/6.8 | 1.8/3.4 | 4 | 304,000 |

## Saturation in memory

The three builds took turns on that machine, each with its own generator. The command is that of [an earlier comparison](cost-of-version-6.md), with the seed 5521 and 20 s of measurement.

| Build | Thousand operations/s | Server CPU per operation, µs |
|---|---|---|
| The baseline, 7ca792f | 336; 340; 349 | 20.3; 20.2; 19.5 |
| e44a114f | 392; 400; 373 | 28.6; 28.5; 31.4 |
| 4c88c3e6 | 423; 397; 345 | 27.5; 30.0; 34.4 |

The median is 1% above that of e44a114f, but the worst run is 7% below its neighbor. So these runs cannot exclude a loss of 2%.

## Saturation with uniform keys

After each run above, the cluster started again and served 512 requests in flight, for 35 s of warm-up and two windows of 10 s.

| Build | Thousand operations/s, by run | Server CPU per operation, µs | Read p99; write p99, ms | Disk reads/s, thousands |
|---|---|---|---|---|
| e44a114f | 92 and 100; 87 and 92; 93 and 96 | 94 to 117 | 7.4 to 9.5; 13 to 14 | 87 to 98 |
| New | 92 and 90; 105 and 106; 104 and 108 | 91 to 106 | 14 to 17; 5.8 to 6.8 | 91 to 109 |

The ranges overlap, and the new build's worse run had the host's highest contention. **The shared disk is the limit of both:** its queue was long for most of each run, and [fio's best](../design/read-window.md#cause) on such a disk was 100,000 reads/s.
An operation needs one disk read, so ten times Cassandra's 14,000 operations/s does not fit on it. The shards poll while they wait, so the CPU figure is three processors a node divided by the disk's rate, and **45 µs cannot show here**.
Reads now wait in the shards, where writes used to wait behind them in the device. Cassandra was not run again, and neither were nodes with a disk each.

### Where a node's time goes

One CPU profile of each build, on another machine, at saturation. That of b57029c0 had other work beside it, and its compiler was still busy. So only the shares compare, and only roughly.

| Share of a node's CPU, % | b57029c0 | 1c4f16e2 |
|---|---|---|
| The loop itself, and polling | 9 | 40 |
| Storage's reads | 16 | 10 |
| Submitting disk reads | 14 | 9 |
| Sockets | 9 | 13 |
| Statements, coordination and writes | 26 | 16 |
| The log; background and other threads | 3; 11 | 4; 6 |
| The collector; the compiler | 5; 7 | 1; 1 |

Without the loop and its polling, about 60% of 106 µs is left, or 64 µs. That is a calculation, and three times the limit of about 22 µs.

## The two scripts for a returning rack

They ran on 1c4f16e2, on processors of their own, with one or two other scripts on the same machine. Each also passed once with its control.

| Case | Result |
|---|---|
| A return under ingest at 55% of the capacity | No request failed in two runs. The copies agreed after **50 and 123 s**, where 20 s are expected |
| A healed partition, with one processor a node | Nothing got `Overloaded` in one run. In the first 4 s the p99 was **305 ms**, and 2% of the requests got `Unavailable` or `IsBootstrapping` |

## What each change did

Most were measured by their authors on a busy machine, in single runs or in alternating windows of one run. Only the first line had alternating runs on an idle one, together with three smaller changes.

| Change | By itself |
|---|---|
| [The read window](../design/read-window.md) | The worst write p99 of a healthy window fell from 12 to 5.7 ms. The reads' bursts stayed |
| [A limit on hedges](../design/read-coordination-cost.md) | The median read p99 at a nearly saturated disk fell from 54 to 4.5 ms |
| [One search for each read](../design/uncached-reads.md) | Storage takes 39% less CPU for an uncached read, and allocates 75% less |
| [No fill interval for the log](../design/sync-interval.md) | The median write is 0.3 to 0.5 ms faster. No gain of its p99 was shown |
| [Linked lambdas](../design/call-site-linking.md), and the generator's own stall | The p99 of the kill's second fell from 30 to 43 ms to about 10, at different rates |
| [No lock in the index cache](../bugs/storage/index-cache-lock-suspends-loops.md) | Not measured by itself. No suspended shard is among the worst five seconds of any new run above |
| [The CQL layer](../design/statement-overhead.md) | About 1.5% of a node, by estimate |
| Less inlining: `InlineSmallCode=1000` and `FreqInlineSize=120` | Three runs beside the defaults showed no consistent gain. Not kept |

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The shared disk during a rack's return | In the failed catch-up windows, 68 to 84% of the slowest requests met no stall of a thread, and the rest a log sync. The disk's queue stood for up to 74 ms at a time while it served only about 55,000 reads/s. Which I/O of the returning node causes that was not isolated |
| Log syncs | They are 50 to 55% of the slowest requests of a catch-up, and failed the one healthy window, on all three nodes at once. A sync [passes the disk's read queue several times](../design/sync-interval.md) |
| The kernel's cost of a read | Submitting a read costs about as much as all of storage. Merging the newer runs would save a tenth of the disk reads |
| The processor's cache | A dependent miss takes 200 to 400 ns on these machines. No layer above storage has over a tenth of a node's time |
| Survivors that lose processors | See [the third run on 150 machines](where-the-time-goes.md#run-3-commit-3eaaf683-with-six-shards) |
| A catch-up under heavy ingest | It still [compares the writes since the return](../design/catch-up-under-ingest.md) |
