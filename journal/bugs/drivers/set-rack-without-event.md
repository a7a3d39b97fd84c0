# Open sessions kept a node's old rack

A model-run test of drivers reported duplicates in the Python driver's ring after `tutti set-rack`. Ten rack changes on five nodes, with
factors 2 to 4, showed two things.

- If no range moved, no event was sent, and an open session kept the old rack. A changed rack is now announced like changed tokens.
  Test: `TopologyEventTest.announcesANewRackEvenIfTokensStay`.
- With factor 4 and racks of four nodes and one, up to 4 of 172 tokens listed a replica twice, in new sessions too. The driver's walk
  remembers a host each time it skips it for its rack, and later adds all of them. That takes a walk that starts between the tokens of one
  run, as for under one key in 10^10; none of 3,000 keys had a duplicate. It affects only the choice of a coordinator, and is unchanged.
  It is the driver's fault and cannot be avoided: a token belongs to one node, so each replica of a run needs its own, and some walk starts between them.
