# A seed that had left founded a second cluster

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A cluster's only seed left it. Emptied and started with its old options, as its error message advised, it founded and served a second cluster indefinitely.

**Cause.** [Probes stop a second cluster](second-cluster-before-probe.md), but only members are probed.

**Fix.** Acceptors also probe their seeds that are not members. Such a probe stops a node of a younger cluster with the same name and no keyspace. The message now says to name a member in `--seeds`.
A node that no reachable acceptor names as a seed cannot be told from a first start.

A model-run test of that fix found that a younger cluster's probe stopped the older one's founder, which counted as younger in the process that founded it. A seed probe now compares only the founding times.

**Cost.** One call per second from each acceptor to each such seed. A separate cluster at that address needs another name, or its removal from the seeds.

**Tests.** `AcceptorDiskTest.stopsSoleSeedThatIsEmptiedAfterItHasLeft` and `keepsFounderRunningWhenYoungerClusterNamesItAsSeed`.

**Superseded** by [explicit founding](../../design/explicit-founding.md). No probe stops a node any more.
