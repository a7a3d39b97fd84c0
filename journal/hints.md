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
