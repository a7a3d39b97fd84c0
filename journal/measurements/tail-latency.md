# The tail on 8-core nodes, by cause

Each group of runs had a fresh 32-vCPU AMD EPYC virtual machine to itself, with one disk, 4 GiB of heap per process and the stock Java driver on eight processors.
The phases are shorter than the headline's: 20 s of warm-up, 20 or 30 s healthy, 20 s of outage, and 10 s after convergence. Cells are the worst read and write
p99 of the phase's 10-second windows, in ms. Each line is one run. No run had a wrong answer. [The causes](../design/stalls.md) explain the changes.

```sh
export TUTTI_JAVA_OPTIONS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch'
taskset -c 24-31 bin/tutti cluster bench --cpus 0-7:8-15:16-23 --heap-size 4g -- \
  headline --rate 110000 --sessions 4 --warm-up 20s --healthy 20s --outage 20s --after-convergence 10s --read-back none
```

The commits 5b80efd6, e7e190a4, b91c2c86 and 5fd346c6 each add switches and `bench/experiment.py` to their parent, and the next commit removes them.
They also differ in unrelated changes, such as confirmed reads and the exclusion of an absent replica, so only variants within one run isolate a change.

## `zolt` at 110,000 operations/s

| Build | Healthy | Outage | Catch-up and after | Port open, s | Steal, % | Result |
|---|---|---|---|---|---|---|
| 5b80efd6, the former policy | 1.8, 2.8 | 2.8, 4.7 | 2.9, 4.4 | 28.2 | 0.1 | Passes |
| The same with 3 bound threads that poll | 1.0, 2.1 | 1.7, 3.2 | 2.2, 3.6 | 28.3 | 0 | Passes |
| e7e190a4: the new policy, and all compilers demoted | 1.5, 2.4 | 3.8, **5.6** | 2.7, **5.8** | 18.6 | 0.1 | Fails |
| b91c2c86: lock-free worker queues; with the watchdog | 1.2, 2.2 | 4.0, **5.5** | 2.4, 3.8 | 18.2 | 0 | Fails |

The next change, 5fd346c6, gives the compilers their priority back and speeds up the warm-up. On a busy machine, the
wait for the compilers' lock left the loops' wall-clock profile, and the warm-up fell from 12.0 to 8.3 s, in one run each.

Its only runs on this shape met a host that withheld much time, with 15 s of warm-up and 10 s healthy. **None passed.** A first run, with seed 41, exceeded
its limit of 135 s and reported nothing.

| Workload | Healthy | Outage | Catch-up and after | Port open, s | Steal, at most, % |
|---|---|---|---|---|---|
| `zolt`, seed 42 | **6.1, 9.4** | 4.5, **7.3** | **11, 15** | 20.0 | 18 |
| `zolt`, seed 43 | 2.2, 3.8 | 2.1, 4.3 | 3.8, **6.4** | 14.9 | 0 in the outage, 0.8 in the worst window, 2.5 later |
| `varied`, seed 7115, 50,000 listeners | **13, 22** | **18, 30** | **97, 107** | 30.0 | 31 |
| A join, 4 × 6 cores | 4.1, **6.3** | | 4.3, **6.6** | | 3.2 |

Seed 43 had the only quiet outage. No loop was suspended in the second of the kill, whose slow requests were the client's, and that window fell from 4.0 and 5.5 ms.
Its worst window counts as a failure, since steal was under 1%; 70% of that window's worst second was the client's I/O threads. In the join, adopting an epoch
explained 73% of a second with 13.5 ms. Whether polling itself raises steal on a crowded host was not established.

## Higher rates

| Build, nodes × cores, sessions | Operations/s | Healthy | Outage | Catch-up and after | Steal, % | Slow requests due to the client |
|---|---|---|---|---|---|---|
| 5b80efd6, 3 × 8, 4 | 300,000 | 100, 106 | 11, 13 | Requests dropped | 0.1 | 51 to 90% |
| e7e190a4, 3 × 8, 6 | 280,000 | 25, 27 | 20, 23 | 23, 24 | 7.1 | 92 to 100% |
| e7e190a4, 3 × 8, 6; 3-second windows | 300,000 | 11, 12 | | | 0.4 | 99% |
| b91c2c86, 3 × 6, 7 on 14 processors | 300,000 | 3.5, 4.3 | **15, 18**; then 5.7, 8.1 | **12, 14** | 0.3 | 59% healthy, then 16 to 33% |

The client needs 19 to 28 µs per operation, so eight processors cannot offer 300,000 a second at this latency. With fourteen it can, and three nodes of only six cores
then hold 5 ms while healthy. Two such nodes do not: their queues, collections and preemptions explain 55% of the slow requests. Nodes of eight cores with a large
enough client need a larger machine.

## Other events at 110,000 operations/s

| Case | Build | Worst window | Notes |
|---|---|---|---|
| A fourth node joins, 4 × 6 cores | e7e190a4; b91c2c86 | 4.4, **6.0**; 4.5, **5.9** | The worst second, as the moves begin, was mostly the compilers' lock |
| A catch-up of 40 million writes | b91c2c86 | 4.1, **5.1** | Identical 27.7 s after the restart. 216 million were not run |
| A replacement, a join and a decommission at 60,000/s, 4 × 6 cores | b91c2c86 | | Single seconds had 30 and 23; 20, 6.0 and 10; 8.4 and 15 ms. The median second had 2.1 |
| `varied` seed 7101 | e7e190a4 | Requests dropped | The client needs 184 µs per operation. Of the next 18 seeds, only one needs under 30 µs |

## What the new policy costs elsewhere

The policies took turns every 3 s, three windows each, at 110,000 operations/s. **The host withheld 3 to 15% of the time, so only the CPU times and medians compare.**

| Shape | Policy | Read p50 | Write p99 | CPU, µs |
|---|---|---|---|---|
| 3 × 8, 200 connections per node | New; former | 1.22; 1.23 | 14 to 33; 6.6 to 18, three quarters or more due to the client | 90; 84 |
| 6 × 4 | New; former | 0.76; 0.92 | 3.6 to 7.8; 5.1 to 8.0 | 119; 103 |

Nodes of two cores keep the former policy, so 12 × 2 was not run.
