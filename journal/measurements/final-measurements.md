# Final measurements

Every run behind [the performance figures](../../docs/internals/performance.md), which has the commands. Each sitting is a fresh
32-vCPU AMD EPYC virtual machine. No run gave a wrong answer, and every headline run ended with identical copies.

## Machine A, commit e86d9d13

### The headline on 3 × 8 cores at 165,000 operations/s

Cells are the higher of the read and write p99 of each 10-second window, in ms. Steal of 0.5% or more follows in parentheses.

| Run | Healthy | Outage | Catch-up | Converged | Worst p99.9 | Identical after | Errors at the kill | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | **5.50** (1.3%), 2.74, 2.62, 3.04, 2.69, 2.43 | 4.80, 3.55, 3.58, 3.33, 2.94, 2.94 | **15.23** (7.0%), 3.62, 4.58 (1.2%) | 2.77, 2.54, 2.43 | 22.0 | 24.8 s | 85 | Disturbed |
| 2 | 2.66, 2.42, 2.48, 2.86, **5.12** (1.9%), 2.29 | **6.18** (1.6%), 3.70, 3.84, 3.09, 3.86, 3.38 | **5.15** (0.6%), 3.60 (1.0%), 3.30 | 2.75, 2.43, 2.38 | 12.2 | 23.2 s | 58 | Disturbed |
| 3 | 2.30, 2.29, 2.70, 2.67, 2.24, 2.27 | 3.87, 2.80, 3.01, 2.70, 2.77, 2.75 | 4.86, 3.54, 3.38 | 2.59, 2.34, 2.18 | 28.7 | 28.0 s | 57 | Passes |

Run 2 counts as neither a pass nor a failure, but one of its windows failed with only 0.6% steal, and run 3 passed that window by 0.14 ms.
So the next runs were at a lower rate, and 200,000 was not tried. Server CPU per operation was 49 to 57 µs when healthy, 35 to 50 in the outage and 58 to 94 in the catch-up.
Run 3 had a p99.9 of 14 to 29 ms in three healthy windows without steal; the cause is not known.

### Saturation

| | In flight | Operations/s by window | Server CPU per operation, µs | Client's, µs | Read; write p99, ms | Steal |
|---|---|---|---|---|---|---|
| Tutti, 3 × 8 | 2,048 | 562,040; 535,228 | 28.4 | 12.1 | 8.5; 9.8 | 0.1% |
| Cassandra, 3 × 8 | 1,024 | 58,850; 55,592; 54,876 | 365 | 46 | 30; 31 | 0.1% |
| Tutti, 3 × 2 | 512 | 261,222; 257,481 | 15.3 | 17.8 | 3.8; 4.4 | 0% |
| Cassandra, 3 × 2 | 512 | 16,595; 17,649; 16,358 | 320 | 68 | 48; 49 | 0% |

Cassandra had 40,000 listeners and [the reference settings](cassandra-reference.md), with four times the threads on 8 cores. It warmed up for 50 s,
the 2-core nodes on 24 shared CPUs. It is a third faster here than in earlier sittings, which had steal or other load, so the ratios are lower.

## Machine B, commit d32a864b

Its product code is that of eca781ff, and differs from A's by 18 lines in `ReadinessTracker` and `RollbackDetector`. Each build ran with its own client.
The fixes 0e3defae and bbf5649d are in no run.

### The headline on 3 × 8 cores at 140,000 operations/s

| Run | Healthy | Outage | Catch-up | Converged | Worst p99.9 | Identical after | Errors at the kill | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | 6.53 (2.9%), 5.28 (2.0%), 6.43 (2.8%), 7.23 (2.3%), 4.93 (1.3%), 6.43 (2.6%) | 9.79 (5.8%), 5.38 (0.5%), 8.64 (1.8%), 6.14, 3.39, 4.32 | 5.92 (0.8%), 3.94 (0.6%), 4.06 | 4.74, 6.11, 7.55 | 30.2 | 23.6 s | 126 | Disturbed |
| 2 | 5.57, 7.07, 6.66, 6.82, 6.82, 6.18 | 8.19, 8.00, 6.98, 7.33, 8.32, 7.17 | 8.19, 4.32, 6.30 | 6.08, 6.21, 5.22 | 18.2 | 23.1 s | 64 | Fails |
| 3 | 7.17, 7.65, 8.58, 7.04, 6.50, 7.87 | 9.98, 8.90, 8.00, 7.46, 9.09, 8.32 | 7.90, 6.08, 5.54 | 5.57, 5.57, 4.83 | 43.5 | 23.1 s | 55 | Fails |

Runs 2 and 3 had no steal, so they count as failures. A lower rate was twice as slow as on A, in healthy windows too. The client, on its own CPUs, sent
0.3 to 1.7 ms late at p99, against about 0.3 ms on A, and the baseline also had a write p99 of 6 ms. That points to the host, but no run separated host and commit.
It also shows that low steal does not prove a quiet host.

### 110,000 operations/s on 3 × 8 cores

In order, 20 s each. Steal was under 0.2%.

| Build | Read p99, ms | Write p99, ms | Client's delay, p99, ms | Server CPU per operation, µs |
|---|---|---|---|---|
| d32a864b | 4.51 | 6.72 | 1.30 | 54.7 |
| 1441405 | 20.99 | 23.17 | 1.06 | 104.4 |
| 7ca792f | 4.38 | 5.95 | 0.39 | 95.3 |
| d32a864b | 4.99 | 7.36 | 1.47 | 55.4 |
| 1441405 | 46.34 | 48.90 | 7.14 | 103.1 |
| d32a864b | 3.97 | 5.79 | 0.69 | 54.8 |
| 1441405 | 21.12 | 23.17 | 2.53 | 102.3 |
| d32a864b, 200 connections per node | 7.14 | 9.02 | 1.08 | 74.4 |

### Saturation

In order. Steal is the whole machine's over the whole run, except where Tutti's report gives that of the measured windows.

| Shape | Build | Operations/s | Server CPU per operation, µs | Steal |
|---|---|---|---|---|
| 3 × 8 | 1441405 | 502,976 | 24.2 | 0% |
| 3 × 8 | 7ca792f | 192,808 | 41.4 | 17% |
| 3 × 8 | d32a864b | 227,882 | 48.7 | 24% |
| 3 × 2, side by side | d32a864b; 1441405; 7ca792f | 106,717; 87,267; 86,513 | 33.6; 33.2; 40.2 | 7% |
| 3 × 2, side by side | The same | 83,850; 59,264; 58,300 | 40.0; 41.2; 50.5 | 10% |
| 3 × 2, side by side | The same | 73,914; 63,583; 63,993 | 41.2; 39.8; 43.6 | 17% |
| 3 × 8 | 1441405 | 261,838 | 39.4 | 12% |
| 3 × 8 | 7ca792f | 248,304 | 39.4 | 12% |
| 12 × 2, 2 GiB heaps | d32a864b | 215,856 | 55.8 | 15% |
| 3 × 2, `--secure` | d32a864b | 111,900 | 39.3 | 0.1% |

Side by side, three clusters with 2 GiB heaps, 50,000 listeners and four client CPUs each shared the disk, on rotating CPU sets. Steal halved in d32a864b's second
window in two rounds, probably because the other runs had ended, so its lead means nothing. In the first windows it was 5 to 7% above 1441405.

Not run: the headline on 3 × 2, on 3 × 6 and on a `varied` seed, and `varied` saturation with a larger client.

## Earlier commits

Runs from before the [last changes to the outage's latency](outage-latency.md#after-these-changes), on other machines.

| Run | Result |
|---|---|
| 110,000/s on 3 × 8, two runs | Read p99 1.7 and 2.5 ms; write p99 2.7 and 3.7 ms; 53 and 58 µs. With 200 connections per node: 2.2 ms, 3.0 ms and 64 µs |
| Headline, 3 × 8 at 110,000/s | Disturbed: up to 21 ms, with 7.9% steal |
| Headline, 3 × 8 at 140,000/s | Fails two windows, at 5.9 and 5.5 ms |
| Headline, 3 × 8 at 165,000/s, 9801479 | Fails one window, at 5.5 ms |
| Headline, 3 × 6 at 320,000/s, 9801479 | Fails seven windows, at up to 25 ms, with 4.8% steal |
| Saturation on 3 × 8 | 9801479: 521,000/s at 29 µs; 1441405: 512,000/s at 24 µs. Cassandra, with 10% steal: 40,700 to 42,200/s |
| Saturation on 3 × 2, alternating | 173,000 and 191,000/s at 22 and 21 µs; 1441405: 305,000 and 184,000/s at 12 and 19 µs |
| `--secure` on 3 × 2, one run | As fast as without |

## A third machine, commit bbf5649d

To separate machine B from the code, the headline ran once more at 140,000 operations/s on 3 × 8 cores. It passed: write p99 was 2.4 to 3.2 ms
when healthy, 3.6 ms in the window of the kill (p99.9 11.9) and at most 4.0 ms in the catch-up, with at most 0.3% steal. Copies were identical after 27 s.

Saturation on 3 × 2 cores, 10 s with 50,000 listeners and no steal: 284,000 operations/s at 13.5 µs, and with `--secure` 196,000 at 19.5 µs.
The [earlier run](../design/shard-threads.md#tls) that showed no loss from TLS was therefore probably noise. TLS was not profiled again.
