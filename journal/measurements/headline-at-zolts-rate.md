# The headline at Zolt's rate, transactions and logins on a quiet machine

Commits 7b2373ae and e125d463, which have the same code, on an otherwise idle 32-vCPU AMD EPYC virtual machine. No run gave a wrong answer.

## The headline

`headline --rate 110000 --sessions 4` on 3 × 8 cores with data in memory, three runs in a row on new seeds. Steal was at most 0.1%.
Cells are the read and write p99 of the worst 10-second window, in ms.

| Seed | Healthy | Outage | Catch-up and after | Client port open and copies identical after | Result |
|---|---|---|---|---|---|
| 701 | 1.65, 2.70 | 2.35, 4.22 | 2.32, 3.95 | 14.3 s | Passes |
| 702 | 1.08, 2.18 | 2.18, 4.61 | 2.62, 4.35 | 15.5 s | Passes |
| 703 | 1.26, 2.30 | 2.06, 4.22 | 2.02, 3.73 | 13.2 s | Passes |

The servers used 88 µs per operation while healthy. The second of the kill had 6.6 to 9.1 ms, of which the client's I/O threads caused 72 to 88%.

## Transactions

Single runs at saturation on 3 × 2 cores, after 40 s of warm-up.

| Workload | Per second | p99, ms | Server CPU each, µs |
|---|---|---|---|
| `conditional --zipf 0` | 30,700 | 43 | 164 |
| `counters` | 100,300 | 12 | 41 |

## Logins

Two bursts of 10,000 TLS logins took 5.6 and 5.2 s without an error, beside 30,000 operations/s. Of 31 one-second windows, three had a
p99 above 5 ms: 5.1, 6.0 and 8.1 ms.

## Repeated on commit 43e0032d

The same command passed with the seeds 811, 812 and 813. [Another entry](figures-of-earlier-builds.md#the-headline) has the figures. The worst write p99 of the outage fell from between 4.2 and 4.6 ms to between 2.8 and 3.1 ms.
The two builds did not alternate, and many changes lie between them, among them the binding of busy shard threads and huge pages.

The transactions ran once each in the same sitting. Their warm-ups had errors whose causes were not examined:

| Run | `Overloaded` | `WriteTimeout` |
|---|---|---|
| Conditional updates at 20,000/s | 5,444 | 0 |
| Counters at 60,000/s | 18,985 | 1,688 |
| Conditional updates on one key, in seconds 10 to 20 | 5,695 | 7 |

The first two met cold nodes at a fixed rate. The third had only 32 requests in flight, so a cold start does not explain it.

A later attempt to repeat the third ran on three shared CPUs, and had no error in 40 s. Stopping one node for 3 s gave 691 to 811 `Overloaded` errors at about 2,500 answers per second, and once a `WriteTimeout`.
Stopping all three gave 7,766. The cause of those errors is deliberate: [for 1 s after such a pause](../bugs/clocks/deadline-during-pause.md), a node refuses conditional writes, and a closed loop sends the next one at once.
The original counts fit such a pause at 13,600 answers per second. That run's logs were not kept, so the pause is an inference, and its cause is unknown.
