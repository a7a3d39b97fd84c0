# Checking a TTL write's clock at the replicas

## Problem

A coordinator that was paused with its clocks computes an expiry time that is too early. Such a write erases the cell's previous value
even if it then fails. So every write with a TTL [waited for a peer's time](../bugs/clocks/resumed-vm-before-first-message.md) before it was sent.
Concurrent writes share one exchange, so the wait is between one and two round trips.

A prototype that simply left the check out, on tmpfs with a C client, lowered the write p99 from 2.95 to 1.98 ms and served 30% more writes. That is the bound for any safe design.

## Options

| Option | Time to a quorum | Verdict |
|---|---|---|
| Ask first | Exchange, round trip, sync | The former design. It remains during an upgrade, and where the local replica alone meets the level |
| Trust a recent answer | Round trip, sync | Unsafe: the stopped clock cannot tell how old the answer is |
| Remote replicas check; the local one waits for an acknowledgement | With a rack down: round trip, sync, and another sync | Slower than asking first, in the case that matters most |
| Remote replicas check; the local one waits for the exchange, which runs meanwhile | The longer of exchange and round trip, and a sync | **Chosen** |

The request ends with the latest wall time at which it may be stored: the request's time, plus twice `cluster.max_clock_offset`.
A replica applies the test that it applies to a clock report, so no clock passes that did not pass before.

A replica cannot tell a delayed request from a paused coordinator, and one with an uncertain clock can confirm nothing.
Both refuse, and the coordinator sends the write again without the limit once a peer has confirmed its time. A refusal thus never costs the quorum.

## Measured

Three nodes with one shard each shared two CPUs of a busy machine, on tmpfs, with a C client and only writes at QUORUM. Builds with and without this
change alternated three times, for 4 s each. The figures are in the order of the runs.

| Case | Before | After |
|---|---|---|
| TTL, 16 in flight: writes/s | 4,880, 9,821, 6,984 | 6,302, 9,801, 8,386 |
| The same: p99 in ms | 12.5, 3.8, 5.5 | 9.8, 3.8, 4.9 |
| TTL, 3,000/s: median in ms | 4.87, 0.77, 1.30 | 3.20, 0.87, 1.06 |
| One node down, TTL, 16 in flight: writes/s | 9,994, 6,662, 9,120 | 10,640, 9,218, 11,976 |
| The same: p99 in ms | 3.4, 5.5, 4.0 | 3.1, 3.8, 2.8 |
| One node down, TTL, 3,000/s: median in ms | 1.04, 1.30, 1.27 | 0.93, 1.15, 0.85 |
| The same: p99 in ms | 4.5, 5.8, 4.2 | 4.5, 3.7, 2.6 |
| No TTL, 3,000/s: median in ms | 0.55, 0.61, 0.71 | 0.54, 0.67, 0.65 |

In the sum of the runs, that is 13% more writes with all nodes, and 24% more with one down. The noise is as large as the gain, and one of three healthy rounds gained nothing.
A write with a TTL is still slower than one without, since the local replica's exchange costs messages. Leaving that exchange out while both remote replicas
are up would make a quorum wait for the slower of two syncs, in place of the second of three. That variant was not built.

The exchanges were calls with CBOR bodies. They follow each other without a pause, so on seed 3005 at 16,000 operations/s they took 8% of a node's CPU time.
They are now two message types with fixed fields, which also travel on the connections that shards share.

## Cost

A write that is sent may have been stored. At the start of a partition, a QUORUM write with a TTL now gets `WriteTimeout` like any other write, where it got `IsBootstrapping`.
A refuted write still gets `IsBootstrapping` if every replica has refused it as too late.

A replica whose clock is untrusted receives each such write twice.

## Tests

`ReplicaClockCheckTest` has one scenario per rule. The random runs require that a write with an expiry time from a clock that is far behind is never acknowledged and never read.

The older scenarios of `ResumedMachineTest` passed at once, which was misleading: their clients' timestamps are ahead of the stopped clock, so `WriteClockPolicy` asks a peer before the write path is reached.
