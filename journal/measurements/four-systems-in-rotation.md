# Three builds and Cassandra in rotation

Commit 54ea63d6, its predecessor 052ba24f, [the baseline](baseline.md) 7ca792f and Cassandra 5.0.9 ran in turn on one otherwise idle 32-vCPU AMD EPYC virtual machine.
Every run is listed, and none gave a wrong answer. The hypervisor withheld up to 22% of the servers' time, so most runs say little about the code.

## Saturation on 3 × 8 cores

The client of 54ea63d6 drove all four systems from eight other CPUs. Each run of Tutti had a new cluster, started by its own build, and the seed 3800 plus the round's number.

```sh
bin/tutti cluster start --directory "$directory" --cpus 0-7:8-15:16-23 --heap-size 4g
TUTTI_JAVA_OPTIONS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch' taskset -c 24-31 bin/tutti bench --hosts "$hosts" --server-pids "$pids" \
  --sessions 4 --listeners 50000 --read-back none --seed 3801 --concurrency 2048 --warm-up 20s --duration 20s
```

Cassandra had [the reference settings](cassandra-reference.md) with four times the threads, jemalloc, the same number of listeners, the seed 3801 and 1,024 requests in flight.
It was loaded once and warmed up for 50 s, in windows of 24,000, 47,400, 52,700, 54,900 and 54,500 operations/s. The next 10 s are the first line below.
It was stopped with SIGSTOP between its turns, and each turn began with another 10 s of warm-up. No request failed in any run.

| Round | System | Operations/s | By window, thousands | Server CPU per operation, µs | Client's, µs | Read; write p99, ms | Steal |
|---|---|---|---|---|---|---|---|
| | Cassandra, 10 s | 55,569 | 55.6 | 373.2 | 47.8 | 34.0; 34.8 | 0.1% |
| 1 | Cassandra | 46,678 | 55.0; 38.3 | 413.3 | 49.1 | 40.2; 47.9 | 6.9% |
| 1 | 54ea63d6 | 535,223 | 547; 524 | 35.1 | 12.5 | 10.9; 12.4 | 0.1% |
| 1 | 052ba24f | 320,142 | 311; 329 | 36.8 | 17.0 | 12.9; 16.2 | 21.5% |
| 1 | 7ca792f | 476,457 | 444; 509 | 22.8 | 13.3 | 14.0; 16.0 | 1.2% |
| 2 | Cassandra | 41,593 | 41.6; 41.6 | 457.3 | 52.6 | 38.9; 45.3 | 8.0% |
| 2 | 052ba24f | 383,794 | 378; 390 | 34.3 | 15.8 | 10.9; 13.2 | 11.8% |
| 2 | 7ca792f | 454,010 | 454; 454 | 24.3 | 14.1 | 13.4; 15.7 | 0.4% |
| 2 | 54ea63d6 | 348,620 | 371; 326 | 48.1 | 17.3 | 12.9; 16.0 | 5.2% |
| 3 | Cassandra | 41,540 | 38.3; 44.7 | 457.4 | 52.1 | 39.7; 46.1 | 8.0% |
| 3 | 7ca792f | 471,572 | 487; 457 | 23.7 | 13.6 | 10.8; 12.2 | 0.3% |
| 3 | 54ea63d6 | 366,198 | 399; 333 | 45.7 | 16.2 | 12.5; 15.9 | 8.3% |
| 3 | 052ba24f | 372,166 | 379; 366 | 35.1 | 16.3 | 11.3; 13.6 | 10.4% |

- The median of 54ea63d6 is 8.8 times Cassandra's. The one measurement of each without steal gives 9.6.
- **These runs show no gain over either earlier build.** The median of 54ea63d6 is 2% below that of 052ba24f, and 22% below the baseline's. Its run without steal is 12% above the baseline's best.
- **54ea63d6 used the most CPU per operation of the three builds.** With little steal, it used about 50% more than the baseline. Its median is 30% above that of 052ba24f, which had more steal.
  Polling on spare processors is a likely cause, but no run turned it off.
- Steal was low in all three runs of the baseline, and high in all three of 052ba24f. So it may depend on the build as well as on the host's other tenants. No run separated the two.
- The client used 5.4 to 6.7 of its eight CPUs against Tutti, so it may limit the highest rates.

## The headline on 3 × 8 cores

These runs of 54ea63d6 followed, with the seeds 3811 to 3813 and the default 200,000 listeners. For lack of time, all phases but the outage were shorter than the defaults:
`headline --rate 110000 --sessions 4 --warm-up 20s --healthy 20s --outage 60s --after-convergence 10s`.
Each cell has the read and write p99 of each window in ms, and its steal in parentheses.

| Run | Healthy | Outage | Catch-up | Converged | Identical after | Errors at the kill |
|---|---|---|---|---|---|---|
| 1 | 1.18, 2.19 (0%); 0.96, 2.02 (0%) | 3.10, 4.93 (0.8%); 2.33, 4.51 (0.6%); 2.14, 3.65 (0.2%); 1.41, 2.59 (0.1%); 2.61, 4.38 (0.1%); 3.07, **5.70** (1.9%) | 2.99, **6.21** (1.1%); 3.55, **6.21** (1.1%) | 1.44, 2.65 (0%) | 18.4 s | 42 |
| 2 | **6.91, 10.69** (8.1%); 3.44, **5.86** (2.1%) | 2.62, 4.38 (0.3%); 1.39, 2.70 (0.1%); 2.24, 4.13 (0.5%); 2.88, **5.21** (2.0%); 2.06, 3.81 (0.5%); 2.85, **5.31** (1.1%) | 3.26, **6.08** (1.3%); 4.74, **8.13** (3.3%) | 3.44, **5.66** (2.1%) | 16.2 s | 41 |
| 3 | 2.32, 3.65 (0.6%); 1.61, 2.61 (0.1%) | 2.86, 4.54 (0.5%); 2.50, 4.54 (1.1%); 2.96, **5.54** (1.5%); 1.74, 3.06 (0.2%); 2.72, **5.02** (1.3%); 3.68, **6.43** (3.0%) | **6.85, 10.81** (4.2%); **6.01, 8.89** (3.9%) | **28.54, 35.84** (4.5%) | 18.7 s | 48 |

**No run passed.** All 16 windows above 5 ms had more than 1% steal, so the runs count as neither passes nor failures. The 16 windows with less steal stayed under 5 ms, but no window of a catch-up is among them.
The client's I/O threads were the main cause in eight of the nine worst seconds, three from each run. The other was a node's queue just after the kill in run 1, at 16 ms.
The servers used 88, 118 and 89 µs per operation while healthy.

The outage's write p99 reached 4.4 ms in a window with 0.1% steal, against at most 3.1 ms [on commit 43e0032d](headline-at-zolts-rate.md#repeated-on-commit-43e0032d) and another machine.
The log's thread has gained a real-time priority since then. These runs neither show nor rule out an effect of that change.

## Saturation on 3 × 2 cores

One run of 54ea63d6 with 512 requests in flight served 172,304 operations/s, at 23.2 µs of server CPU each and a write p99 of 6.0 ms. Steal was 0.1%.
**That is a third below [the 259,000 and 284,000](final-measurements.md) of earlier commits on other machines, and the cause is not known.**
The rate was still rising, with windows of 114,000 and 156,000 in the warm-up, and then 167,000 and 178,000. No other build ran on this layout in this sitting.

There was no time for `--secure`.
