# Old measurements confirmed a drifting clock

**Found by** a simulator sweep: seed 60020935, and 60025079 of `OLD_DISKS`.

**Symptom.** A connected node whose clock ran 6 to 8% fast still coordinated reads when it was ahead by over twice `cluster.max_clock_offset`. Its uncertainty kept those
reads right, but it refused writes without a timestamp while it reported a trusted clock.

**Cause.** During faults, gossip contacts other members than usual. Their samples stayed as long as they were alive, but were never renewed. A sample follows the local
monotonic clock, and so agrees with any drift. With seven nodes, three such samples tied with the three of the neighbours.

**Fix.** Each tick removes the samples of members that are no longer neighbours. That was not enough: in a model-run test on real nodes, a neighbour behind one
cut link kept its sample, and `now()` was stored 8 s ahead. So a sample also ends once the drift since then may exceed the tolerance, after 10 s by default. An isolated node still keeps its last ones.

The expiry caused [another bug](expired-sample-stops-all-coordinators.md).

**Tests.** `LivenessTest.distrustsDriftingClockDespiteSamplesOfFormerNeighbours` and `distrustsDriftingClockDespiteSampleOfUnreachableNeighbour`.
