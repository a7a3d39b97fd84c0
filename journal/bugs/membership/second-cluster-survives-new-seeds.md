# A second cluster was served for good after a start with other seeds

**Found by** a model-run test of [an earlier fix](old-cluster-stops-founder.md), on real processes.

**How it showed.** A sole seed had founded a second cluster and stopped. Started with a member of the first as its seed, but not emptied,
it served the second one.

**Cause.** `ForeignClusterCheck` stopped only a node that was its own only seed in the present start.

**Fix.** The only member of the younger cluster also stops if the probe comes from one of its seeds.

**Cost.** None.

**Tests.** `MembershipTest.stopsFounderOfSecondClusterThatRestartsWithSeedOfFirstOne`.

**Superseded** by [explicit founding](../../design/explicit-founding.md). No probe stops a node any more.
