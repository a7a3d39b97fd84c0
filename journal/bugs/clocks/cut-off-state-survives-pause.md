# A node that was cut off and then paused erased rows with TTL writes

**Found by** a model-run test of [an earlier fix](resumed-vm-before-first-message.md), on real nodes.

**Symptom.** A node lost its network, was paused with its clocks 1.5 s later, and resumed with a working network. Its QUORUM writes with a TTL failed, but were stored with an
expiry in the past, and erased 96 of 120 rows.

**Cause.** `PauseGuard` skipped the exchange with a peer while it counted the node as cut off. That state was from before the pause.

**Fix.** Every write with a TTL waits for a peer's time that was asked for after it arrived, even from peers that gossip has as down. Without an answer it is refused.
The same test then erased 0 of 160 rows, at QUORUM and at ONE.

**Failed attempt.** At first a write at ONE was sent after 1 s without an answer. In a further model-run test, TCP's backoff delayed the answer beyond that in 2 of 22 pauses, and rows were erased.

Reading the code showed three related faults:

- The verdict used the clock at the time of the answer, so a correction during the wait let the early expiry pass. It now uses the clock at the start of the wait.
- Peers were asked in the order of their ids, one per 50 ms, so a lost rack with consecutive ids delayed the answer, and would now have refused writes. Racks alternate now.
- A write whose timeout expired in the wait blamed the clock. The error now names the timeout.

Nodes of b18cc03 cannot report their time. During an upgrade their refusal counts as an answer, once a wait has brought no other.

**Cost.** A node without a peer, such as the survivor of two, now refuses writes with a TTL in its first 10 s too, each after `requests.timeout`.
If all its requests have a TTL, it answers `Unavailable` after 3 s instead of 2.25 s.

**Reads and default timestamps.** Until a peer's first answer, such a node still returned expired values at ONE, and acknowledged writes whose timestamps lost to earlier ones.
It cannot tell a resumption from a partition that goes on, and a pause may have any length. So it now refuses, without a peer's answer, a read whose result has an unexpired value with a TTL,
and a write whose timestamp it assigns. A scan needs the answer only if it meets such a value.

A replica's time was also compared with the coordinator's clock at the response. A correction during a QUORUM read thus let an expired value pass. Every request is now judged by the clock at its start.

The cost is availability: a node without a peer serves no row with a live TTL, however far off its expiry, and assigns no timestamp in its first 10 s either. The survivor of two nodes is such a node.
A run on real nodes showed that a cluster of one also refused them while its second node started, so an admitted node does not count as a peer.

**Tests.** `ResumedMachineTest`, `PausedClockTest`, `ClockCheckAvailabilityTest`.
