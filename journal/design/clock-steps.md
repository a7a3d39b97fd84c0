# Serving requests while a step of the clocks is held

## Problem

A node announces a stepped wall clock only after 20 s, so that clocks that step together do not confirm each other at once.
Meanwhile its clock was untrusted. A step of 2 s on all nodes, as from a corrected NTP server or a hypervisor that pauses its guests,
made all of six nodes refuse every request for 20.2 to 21.3 s. Most requests use no wall time: HLC times come from the cluster clock.

## Options

| Option | Result |
|---|---|
| Drop the hold | A jump of a day that lasts a second stores timestamps that outrank a day of writes. Rejected |
| Run by the midpoint of both times, with half of the step as the uncertainty | It fits the symmetric `ExpiryGuard`. But a statement may outlive the step, and its later reads would then use, unguarded, a time that was never right. Rejected before it was built |
| Run by the new time, with an interval | The same fault, when the step is reverted |
| Run by the old time, which the peers' samples still confirm, with an interval | **Chosen.** Code that ignores the step behaves as it did a second before the step |

## A client's timestamp

Clients may have stepped with the nodes, so a timestamp is accepted if it fits either time. The first design did that on every node
whose clock had stepped. But a node cannot tell its own step from a shared one. One machine with a node and a client, stepped by a day, would have hidden a day of writes.

So a gossip answer now also carries the step that its sender holds back, and the new time counts only once half of the samples report it.
The cost is that a client that has stepped too is refused for up to one probe interval. A node of 052ba24f reports no step, which only keeps that refusal.

Both limits must hold by the same time. Taking the lead from one and the lag from the other would accept everything between the two.

## What else had to change

- The nodes end their holds up to a probe interval apart. A node that is done reports a time 45 s ahead, which `PauseGuard` takes for a pause of the coordinator.
  In a shared step a node therefore reports the earlier time, and judges its requests by the later one.
- `WriteGate` forgets timestamps that are over 10 s ahead of the clock. It would have forgotten writes of the new time, and let a delayed `TRUNCATE` delete them.
- A step of 2 s measures as 2 s and a few microseconds, so the threshold has a millisecond of slack.

## Results

On six real nodes, steps of -1, +2, -2 and +5 s in turn caused no error, in reads at ONE and writes at QUORUM through every node.

Three nodes and the Python driver's timestamps were stepped by +45 s together, and later back. No answer was wrong in 2,050 rounds of four checks.
In the first step, plain writes were refused for 0.3 s, until the step was known to be shared. A value with a TTL of an hour was always read.
Writes with a TTL, and reads of a value that expired between the two times, were refused for 20.6 s.

Those runs showed two gaps that the first scenarios had missed:

| Gap | Cause | Fix |
|---|---|---|
| After the step back, writes got `WriteFailure` for 0.7 s | A step to the cluster clock's time ended the hold at the next tick. A node that had not yet learnt that the step was shared refuted the others | That hold lasts three ticks |
| After a second step of -1 s, one node refused everything for 1.1 s | The step equals the allowed offset. One sample confirmed the new time, which replaced the old one, and the next sample did not. This cause is inferred: the scenario for it passed before the fix too | The old time is kept while it is clearly closer to the peers' median |

With both fixes, six steps of one second caused no error, and the step back refused plain writes for 0.4 s and TTL writes for 2.4 s, all with `IsBootstrapping`.

The commit of a conditional write read the stepped wall clock directly, and the replicas refuted it after a step back. It now uses the same time as other requests.

## Tests

`ClockStepTest` sends requests every 10 ms through the hold and its end, and allows no error. The random runs step the clocks of all serving nodes for up to 8 s.
At first they stepped starting nodes too. Two of those began with the new time, announced it at once, and confirmed a third node's clock.
That is the documented limit that a start ends the hold, so the checker's bound on the clock's error does not apply to it.

Two scenarios expected every request to be refused after a step. `assignsNoTimestampFromAShortJump` used a client that supplies its own timestamp
when the time is uncertain, and now sends a statement without one. The value in `WrongClockTest` now expires between the two times.
