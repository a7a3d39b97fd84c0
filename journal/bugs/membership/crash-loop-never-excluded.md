# A node in a crash loop was never excluded

**Found by** reading the code, and confirmed in the simulator.

**Symptom.** A node whose supervisor restarted it every few seconds was never excluded, so the reboot of another replica ended QUORUM for as long as the loop lasted.

**Cause.** Each start gossips before it opens its storage. That reset the node's absence timer, or kept gossip from ever reporting it as down.

**Fix.** Only a node that serves resets the timer. One that has not served for 60 s, is starting, and whose shards do not answer is excluded like one that is down.
Reporting it as down in gossip was rejected, because the marker's proof relies on that status.

**Cost.** One query a second to a node whose start takes over 60 s. A log replay of that length now costs an exclusion and an inclusion. It needs protocol version 6.
Such a node stays an acceptor, which the status takes into account.

**Tests.** `RebootToleranceTest.servesQuorumAfterRebootBesideNodeInCrashLoop`, `AbsenceTimersTest`.

## The first acceptor

**Found by** a model-run test of that fix on six real nodes. If the failing node was the acceptor with the lowest id, it was not excluded after 100 s, and 7 to 22 of 60 QUORUM reads failed after another node's reboot.

**Cause.** Only the first live acceptor proposes exclusions. A starting node is alive, so it kept that role, and it never proposes its own exclusion. The test above had used a node that is no acceptor.

**Fix.** `MemberContext.findFirstLiveAcceptor` ranks starting acceptors last. That also moves the role's other duties, whose timers a crash loop would keep resetting.
Skipping only an overdue acceptor was rejected: the exclusion of another node that is down would wait for 60 s, not 10 s.
`tutti status` now also warns that a node which is up but does not report is not excluded.

**Cost.** Nothing per request. During an upgrade, no node has the role while an upgraded first acceptor starts beside older ones.

**Tests.** The same scenario with the first acceptor, and `StatusSummarizerTest.declaresNoOutageForNodesThatAreUpButReportLate`.
