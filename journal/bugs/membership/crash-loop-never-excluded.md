# A node in a crash loop was never excluded

**Found by** reading the code, and confirmed in the simulator.

**Symptom.** A node whose supervisor restarted it every few seconds was never excluded, so the reboot of another replica ended QUORUM for as long as the loop lasted.

**Cause.** Each start gossips before it opens its storage. That reset the node's absence timer, or kept gossip from ever reporting it as down.

**Fix.** Only a node that serves resets the timer. One that has not served for 60 s, is starting, and whose shards do not answer is excluded like one that is down.
Reporting it as down in gossip was rejected, because the marker's proof relies on that status.

**Cost.** One query a second to a node whose start takes over 60 s. A log replay of that length now costs an exclusion and an inclusion. It needs protocol version 6.
Such a node stays an acceptor, which the status takes into account.

**Tests.** `RebootToleranceTest.servesQuorumAfterRebootBesideNodeInCrashLoop`, `AbsenceTimersTest`.
