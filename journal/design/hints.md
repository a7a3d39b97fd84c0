# Catch-up by hints or by rounds

**Problem.** A node that was away for two hours has missed 140 million writes. The starting design kept them as hints,
merged by key, and let the node take them before it sealed. Rounds have to exist anyway, since hints can be lost. Does the
second mechanism pay for itself?

## Options

- **Rounds.** Hints are kept for 3 s at most, and the returning node pulls its backlog as sorted files.
- **Hints first.** Coordinators keep hints for the whole outage. A restarted shard holds its seal, and neither pulls nor
  is pulled, until no hint has arrived for 3 s. Added in d4b35bd and removed in a1d0110. The hints were given enough memory
  (512 MiB) and so never touched the disk, which is this design's best case.

Three nodes of two virtual CPUs on a busy host, `headline --rate 70000`, a 60 s outage. One run each: further pairs were
planned, but the host became too loaded for them to mean anything.

| | Rounds | Hints first |
|---|---|---|
| Identical, from the restart command | 16.9 s | 27.6 s |
| Identical, from the opening of the port | 2.6 s | 5.8 s |
| Delivered | 440,000 rows | 282,000 merged hints, then 1,900 rows |
| Row bytes scanned by rounds, all nodes | 84 MB | 199 MB |
| p99 per 5 s of the catch-up, ms | 9.5, 19, 21, 13 | 5.2, 19, 7.6, 9.2, 8.3, 8.8 |
| Healthy p99, ms | 4.4, 4.2 | 3.8, 6.3 |

The latencies are within the host's noise. The times are single samples too, but the scanned bytes follow from the design.

## Choice

Rounds. The guess was that hints would save the scan. They cannot: a restart loses the write totals, so nothing proves that
the hints were complete, and the window is scanned anyway. It is even scanned more often. Without hints the returning node
has almost no recent rows, so its peers can compare with it cheaply and it then pulls from one of them. After hints it has
all of them, and every pair that includes it reads the whole backlog on both sides.

Hints also take the live write path on the event loop, where a transfer writes files off the loop at 0.37 µs a row. With
distinct keys merging saves nothing, and 140 million hints would need a second store on disk, with its own limit. That
store was not built.

Hints stay for what rounds do badly: a refusal or a broken connection of under 2 s, which they repair before the seal and
so without any scan.

## The comparison repeated

Hints first was ported from d4b35bd onto 5c30aa6, with 256 MiB for hints. `bench/replica-faults DIRECTORY 50000 kill:10 kill:60`,
three runs on a quiet machine. The two designs ran at the same time on separate processors, with their data on tmpfs and no
warm-up. Convergence was polled once a second.

| | Rounds | Hints first |
|---|---|---|
| Identical after a 10 s outage, from the launch, s | 10.6, 10.6, 10.5 | 13.7, 14.6, 13.6 |
| The same after 60 s | 11.5, 11.5, 10.4 | 15.6, 15.5, 13.4 |
| Worst second's p99 at the survivors during the catch-up, 10 s outage, ms | 6.5, 6.8, 7.9 | 9.2, 7.8, 7.4 |
| The same, 60 s outage | 4.3, 4.9, 4.1 | 6.3, 5.3, 3.3 |
| Worst healthy second | 4.5, 4.5, 7.4 | 4.7, 5.7, 3.6 |
| Row bytes that the survivors scanned, both outages, MB | 68, 67, 68 | 86, 90, 90 |
| Hints that the survivors delivered | 3,132, 0, 0 | 196,000, 194,000, 196,000 |

The p99 of each second of the first run's catch-up after 60 s:

- Rounds: 3.0 2.7 2.8 2.7 3.1 3.9 3.0 3.5 4.3 3.5 2.6 3.9
- Hints first: 3.7 6.3 3.2 2.9 2.8 2.6 5.5 3.0 2.5 2.0 2.3 2.1 3.6 2.9 2.9 2.1

Rounds stay. They finish 3 to 4 s sooner, which is about the silence that hints first waits for, and scan a quarter less. The
latencies do not separate the designs. `tutti_missed_writes_total` now counts the cases that hints get, by cause, and
`ConvergenceTest` has hints alone repair an outage that is shorter than the seal margin.
