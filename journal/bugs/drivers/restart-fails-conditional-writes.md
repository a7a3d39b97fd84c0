# A rolling restart failed conditional writes with an unknown outcome

**Found by** a model-run test on real processes, with gocql and the Node.js driver.

**How it showed.** A few writes got `WriteTimeout` when a drain began, and when the node served again.

**Cause.** The coordinators turned to another proposer while the previous one had rounds running. A proposer whose accept was preempted could not tell whether the other had finished its proposal.

**Fix.** It now [finds that out](../../design/preempted-proposals.md), and either answers or evaluates the update again.

**Cost.** One write per recovered proposal. From protocol version 6 on, a stored proposal has an id.

**Tests.** `PreemptedProposalTest`, and `CompetingProposerTest.appliesOnceAnUpdateThatAnotherProposerHasRecovered`, which used to expect the timeout.
