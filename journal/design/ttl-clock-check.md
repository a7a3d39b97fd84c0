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

## Cost

A write that is sent may have been stored. At the start of a partition, a QUORUM write with a TTL now gets `WriteTimeout` like any other write, where it got `IsBootstrapping`.
A refuted write still gets `IsBootstrapping` if every replica has refused it as too late.

A replica whose clock is untrusted receives each such write twice.

## Tests

`ReplicaClockCheckTest` has one scenario per rule. The random runs require that a write with an expiry time from a clock that is far behind is never acknowledged and never read.

The older scenarios of `ResumedMachineTest` passed at once, which was misleading: their clients' timestamps are ahead of the stopped clock, so `WriteClockPolicy` asks a peer before the write path is reached.
