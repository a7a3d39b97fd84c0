# Old measurements confirmed a drifting clock

**Found by** a simulator sweep: seed 60020935, and 60025079 of `OLD_DISKS`.

**Symptom.** A connected node whose clock ran 6 to 8% fast still coordinated reads when it was ahead by over twice `cluster.max_clock_offset`. Its uncertainty kept those
reads right, but it refused writes without a timestamp while it reported a trusted clock.

**Cause.** During faults, gossip contacts other members than usual. Their samples stayed as long as they were alive, but were never renewed. A sample follows the local
monotonic clock, and so agrees with any drift. With seven nodes, three such samples tied with the three of the neighbours.

**Fix.** Each tick removes the samples of members that are no longer neighbours. An isolated node still keeps its last ones.

**Cost.** None.

**Test.** `LivenessTest.distrustsDriftingClockDespiteSamplesOfFormerNeighbours`.
