# A timestamp from a fast client, or from clocks that are all fast, outranks later writes

**Found by** a model-run review of the documented limits. Fixed for clients beyond two limits. No design can fix the rest, which docs/reference/guarantees.md states.

**How it shows.** A write gets a timestamp two minutes ahead, from its client or from nodes whose clocks have all been ahead for 20 s. Later writes of the cell
are acknowledged and lose for two minutes. While all clocks are ahead, reads also expire values early.

**Why no fix exists for the nodes' clocks.** Take two runs in which all wall clocks step ahead by an hour. In one they were right before the step, in the other
after it. Every clock reading and message is the same in both, so a node that refuses in the first refuses for good in the second. A longer hold only moves the
limit, and lengthens the outage after each real correction. Likewise a restart with clocks a day ahead equals a stop of a day. Only an external time source separates them.

**The fix for clients.** This entry first claimed that none exists, since a fast clock sends the same bytes as a deliberate future timestamp. That is true, but
both do the same harm, so [both are now refused](../../design/client-clocks.md), as is a default timestamp from a slow clock.

**Why none exists within the limits.** A client that is 1 s slow and whose request arrives at once sends the same bytes, at the same moment, as a right client whose
request took 1 s. The second must succeed, or every delay would be an error. A client that is 1 s fast looks the same as a right client at a node that is 1 s slow, which
`cluster.max_clock_offset` permits. A lower limit only moves the boundary.

**Tests.** `SharedClockFaultTest.timestampFromFastClocksOutranksLaterWritesUntilItsTime` and `ClientClockTest.timestampWithinTheLimitOutranksLaterWritesUntilItsTime` show
what remains, and that it ends at the timestamp. `ClientClockTest.returnsWriteThatFollowsWriteOfFastClient` holds the fix.
