# Range deletes made a partition unreadable

**Found by** a model's reading of the limits, and shown on three real nodes.

**How it showed.** After 40,000 range deletes with keys of 1,000 bytes, every read of the partition and every scan of its table got `Invalid`, until the
tombstones were purged.

**Cause.** A read kept all range tombstones within its slices in memory, and [was refused](range-tombstone-read.md) above 32 MiB or more.

**Fix.** Such a read now collects the keys of its first rows, up to 12 MiB, and passes the header once to find their deletion timestamps (`RowDeletions`). It ends
with a boundary behind those rows. The same reads took 0.9 to 1.2 s.

**Rejected.** Splitting the slices by the tombstones' bounds, which takes a pass for each part even without rows, and fails if the tombstones nest.

**Cost.** Two further passes over the header for about 100,000 rows, only where the read used to fail.

**Unrepaired tombstones** are part of the result, and still failed the read. In the same passes, `TombstoneWindow` now ends it after 8 MiB of them have begun, and leaves out those that
the newest one over its first key supersedes, as in a queue. Each part costs three passes over the header.

Three nodes with 1 GiB got 60 MB of tombstones while one was paused; one run each. With the default timeout, all 8 reads succeeded, in up to 5.3 s. With a timeout of 20 s, which keeps tombstones
in the result for longer, 3 of 8 did, against none without the fix. The others failed the [check of joined reads](../cql/torn-large-response.md): `RowDigest` expected the newest tombstone in the first part, so one in a later part counted as a write.
The same could fail a read with over 8 MiB of unrepaired tombstones beside more repaired ones than the limit, which used to be one result.

The digest now accepts a tombstone that any part of the earlier pass had, since all of those precede the moment that the response shows. It keeps the stamps from 2 s before the statement on, and the maximum of older ones. It has since been replaced by a [hash of the tombstones' effect](../../design/large-responses.md), which `RowDigestTest` tests.

**Tombstones over one key** that reach further than the newest of them still failed the read. If more than 8 MiB cover the first key, a fourth pass now ends the window after 8 MiB of them have ended.
Those that reach further span the whole window, so only their newest is returned. Ending the window with the newest tombstone would be simpler, but takes one part per tombstone.

**Large rows,** whose sets and maps [can now be read in parts](grown-row-unreadable.md). A row is limited: no replica knows its size when it
admits a write, since concurrent writes through other replicas add to it, and refusing them after the fact would stop convergence. Selecting other columns, and
deleting elements or the row, work at any size: a map of 150 MiB was replaced with one node down, and then repaired.

**Failed attempt.** A build with messages of 256 MiB and without the limits on results read that map at 70 and 100 MiB, in 2.4 to 3.6 s, and timed out at 150 MiB. It only moves the limit,
lets one read exceed the memory budget, and sends frames that b18cc03 refuses. A fix needs reads of a collection in parts.

**Why no check of writes can keep this limit.** Let a read accept a row of up to L bytes, and let a client be allowed to write such a row. Cut two replicas apart, and let a client on each side add
different elements of 0.6 L at ONE. Neither side can tell that from a run in which the other client does not exist, so both must acknowledge. The merged row has 1.2 L, and dropping elements would lose
acknowledged writes. QUORUM does not help: of three clients that each reach a different pair of three replicas with 0.5 L, no replica sees more than L, and the row has 1.5 L.
Reads cannot follow the growth either. CQL returns a row in one frame of at most 256 MiB, and pages only between rows.

So the only fix is a gap between two limits. If each replica admits at most L / N bytes of a row from clients, N replicas cannot exceed L. With three replicas, that refuses rows above 21 MiB, or
11 MiB on a small heap, which is less than one write may have today. Every write would also need the row's merged size, which is a read of all its layers. It was rejected without a build: it breaks rows that work today,
and makes plain writes read from the disk, to replace an error on a read that loses nothing.

**Test.** `ManyRangeTombstonesTest.readsRowsUnderMoreRangeTombstonesThanItMayKeep`, `readsRowsUnderNestedRangeTombstonesThatReplicasMayLack` and `readsKeyUnderManyUnrepairedRangeTombstones`.

Two related leads did not reproduce. A scan over 90,000 range tombstones, once seen to take 13 s, takes under 1 s since listings stop at a large header. If only some
replicas have such a header, the partition is read separately (`RangeListingTest`).
