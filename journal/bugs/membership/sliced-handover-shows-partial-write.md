# The slices of a handover showed parts of writes

**Found by** a model-run test on real processes, with a partition of over 32 MiB.

| How it showed | Cause | Fix |
|---|---|---|
| 79 of 1,145 QUORUM reads returned one row of a batch with several timestamps. That stayed if the node died between two slices | The atom that had superseded the batch's other row was in a later slice | Every cut is above all writes with mixed timestamps, and not only one that may be refused |
| 211 of 1,282 reads at ONE returned one row of a plain write | A replica had missed the slice with the atom that superseded the other row, and took the next | `SliceTracker` sends a slice and its hints only to the replicas that have acknowledged all earlier ones |

The same test suspected two more faults, on a restored node that compacts meanwhile. An empty slice ended the partition as written, and now only skips to the next, as `LargePartitionHandoverTest` shows.
A partition that has vanished fails the attempt, which no longer discards anything.

**Rejected by reasoning.** Slices at ALL would wait for a replacement's rebuild. Staging the slices on each replica and committing them together would withhold nothing, but needs a second write path with its own checks of time and membership.

**Cost.** Over 32 MiB of writes below a batch with several timestamps are now withheld and reported. Later slices go to a bare quorum, so the failure of one of its replicas repeats the partition, and the others get it by repair.
The request and the response each have an optional list of node ids. No partition is sliced before the upgrade to protocol version 6, so they need no feature.

**Tests.** `HandoverTest.handsOverPartitionThatExceedsLargestWrite` and `showsNoPartOfMixedBatchBetweenSlices`.
