# A paused replica applied a conditional write after its deadline

**Found by** a model-made test on real processes, in the control run of another test.

**How it showed.** A conditional write was forwarded to a replica that was stopped for 4.4 s. The client got `WriteTimeout`, and a `SERIAL` read found no row.
The replica resumed, and applied the write. With the pause alone, that happened to one of about 45 such writes. When the replica's probes were lost too, it happened to all eight.

**Cause.** The round compared the deadline with the cluster clock. A gap between ticks may be a jump of the local clocks, so that clock leaves out most of a pause until a peer
reports its time. It is a lower bound, and a deadline needs an upper one. The peers' closed timestamps correct it to within 1 to 2 s, which limited the window, and hid it from the simulator's long pauses.

**Fix.** The check before the proposal uses the clock without that cap. The check at the start of a round keeps the cap, so a replica with a wrong clock still passes its statements to the next one.

## A paused coordinator

A conditional write that waited in the socket of a stopped coordinator was applied 6 s after it had reached the node, in both of two trials. The promise is 4 s.
Its deadline now counts from the start of the pause, which the metadata lease already recorded for schema statements. The node cannot tell such a request from a new one,
so for 1 s after a pause of over 3 s it answers conditional writes with `Overloaded`. A pause of under 0.5 s is not recorded.

**Tests.** `ForwardedStatementTest.executesNoStatementWhoseDeadlinePassedDuringAPauseOfTheReplica`, and the same for the coordinator.
