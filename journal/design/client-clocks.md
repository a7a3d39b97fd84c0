# Clients with wrong clocks

## The problem

Drivers take a write's timestamp from the client's clock, and the higher timestamp wins. Model-made scripts ran stock Python sessions against three nodes of 052ba24f:

| Client | Acknowledged QUORUM writes without effect |
|---|---|
| 30 s or 30 min ahead | 100 of 100 later updates and deletes of another client |
| 30 s behind | 50 of 50 of its own overwrites |
| 120 s behind, after a column was dropped and added | 50 of 50 of its own writes |

No error or warning showed. With the limits, both scripts lose 0 of 100.

## Options

| Option | Result |
|---|---|
| Replace the client's timestamp with the coordinator's | Reordered 267 of 500 pipelined pairs of one session. A driver's retry would also outrank later writes |
| Report a write that loses | Needs a read per write, and retries and imports are meant to lose |
| Estimate each connection's clock offset | A delayed request looks like a slow clock, and a new connection has no history |
| Warn instead of refusing | Applications rarely read warnings, and the write is still lost |
| **Refuse outside two limits** | Chosen. Two comparisons per statement, and no state |

The lead is limited to 2 s: a trusted node may be 1 s off, and the client gets the same. The lag is limited to 15 s, because it includes the network's delay and the
driver's retries. The first choice was 10 s, the Python driver's request timeout, and [refused the Node.js driver's failover](../bugs/clocks/nodejs-failover-refused.md). Both defaults grow with `cluster.max_clock_offset`.

## Decisions

**The default timestamp is judged even under `USING TIMESTAMP`.** The first plan judged only a timestamp that is used. But the docs advise `USING TIMESTAMP` for safe retries,
with a value from the same clock, so a client that followed them would have lost its protection. `COPY FROM` relies on this: all attempts of a line write with
one explicit timestamp, and each carries a new default one. Its former `setQueryTimestamp` would have failed at the second speculative execution, after 10 s.

**`import_mode` lifts only the limit on the lag.** A migrating application writes to those tables too, and a timestamp in nanoseconds would hide a cell for good.

**The limits are in `cql`, not in the coordinator.** The former limit of one hour was in `WriteRequest`, which a restore passes too. With 2 s there, a snapshot that holds
a future timestamp could not be restored. It also judged each partition of a batch separately, so a refusal could follow a write and become an unknown outcome.

**A right client is not blamed.** `Invalid` is final for a driver, so three cases get `IsBootstrapping`, which it retries elsewhere:

| Case | How the node knows |
|---|---|
| The request waited in the socket of a paused process | Its gossip ticks have just had a gap |
| The machine was paused with its clocks, so every timestamp is ahead | It asks a peer, and blames only a timestamp that [exceeds the limit by both clocks](../bugs/clocks/short-pause-blames-client.md). Only refused writes pay that round trip |
| The node is cut off, and may have drifted | Its time has an uncertainty |

The first version asked whether the pause was recent when it judged the write. The simulator showed in 2 of 900 seeds that a request can be read
at the resumption, wait for the metadata lease, and then be blamed. The time of the request's arrival now decides. With more stalls, 2 of 700 seeds then
paused a node before its first tick, when no gap was expected yet. That had also left such a pause out of the uncertainty. Gaps now count from the start of gossip.

Accepting those writes was rejected. A node that has been cut off for 5 minutes has an uncertainty of 30 s, in which it would accept exactly the clients of the table above.
The cost is that an isolated node that has really drifted past a limit refuses right clients. A wait inside the node, as for a lease or an intent, is subtracted and causes no error.

**A write from before a column's drop is always refused.** Cassandra discards it. So did `ColumnDropFilter`, unless a guess said that a clock was wrong: a default
timestamp within a minute of the drop. The guess is deleted.

**`bench` keeps default timestamps.** It reads the clock when it sends, not when the request was scheduled, so an open-loop run that falls behind has no lag. Only its preloads
wrote with the time of the run's start, and they now use `USING TIMESTAMP`. The warm-up's scratch cluster has limits of a day, since its threads may be starved.

## One reading per request

A write's clock used to be judged in seven places. Each reading needed its own check, because the clock may be corrected between two. Now a statement reads one `RequestTime`,
which is absent if the clock is untrusted, and passes it on. `WriteClockPolicy` judges it before anything is sent. What only a peer can reveal, a pause with stopped clocks, stays in `PauseGuard`.
A read still checks the clock again when it starts, because coalesced reads and the pages of a scan do not carry the value.

The value is one more object per request. In `RequestPathBenchmark`, a read allocates 1,656 bytes instead of 1,616, and an `INSERT` 5,528 instead of 5,464. One run each, on a busy
machine, took 5% longer; but there the former check of trust was a constant, and the coordinator is absent. A real write reads the wall clock once where it read it five times.
Keeping the three fields in the attempt would save most of those bytes, but the value could then not be passed on.

## Checks

| Check | Result |
|---|---|
| The simulator without either limit | Caught within 3 seeds |
| `bench` at 400,000 offered operations/s on four processors, with latencies of 12 s | No `Invalid` |
| `COPY FROM` through a 13 s pause of all nodes | All rows, in order |
| A snapshot of 052ba24f with a timestamp 30 min ahead | Restored with that timestamp |

## A later change

To treat a step of all clocks as an uncertainty, and not as an outage, `ClockMonitor.readTrustedTime` would return both times, and `WriteClockPolicy` would accept a timestamp that passes under either.

## What remains

[Errors within the limits, and errors that all machines share](../bugs/clocks/undetectable-clock-errors.md). A request that the network delays for over 15 s gets `Invalid`, whose message names that cause too.
