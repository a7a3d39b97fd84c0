# A leftover node of an older cluster stopped the founder of an established one

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** A forgotten node probed an address that the founder of a newer cluster now had. That founder exited at every start,
with the advice to empty its data directory.

**Cause.** One probe from an older cluster stopped any founder, and a probe from any cluster stopped a single node.

**Fix.** Only a node that is its own only seed and the only member stops, and only if its cluster has the same name and is the
younger one. Probes now carry the name. Any other node logs the sender once.

**Cost.** A second cluster that was founded by several emptied seeds, or that another node has already joined, is only warned of.

**Test.** `MembershipTest.keepsFounderOfEstablishedClusterRunningBesideLeftoverOfOlderOne`.

**Superseded** by [explicit founding](../../design/explicit-founding.md). No probe stops a node any more.
