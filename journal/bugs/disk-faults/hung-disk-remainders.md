# Statements that still fail beside a hung disk or a broken link

**Open.** A model-run test of [the fixes for hung disks](../../design/hung-disks.md) found these on real nodes. The causes were read in the code, and no fix has been tried.
`SustainedFaultTest` has an expected failure for each of the first three.

| How it shows | Cause | Fix to try |
|---|---|---|
| `TRUNCATE` and `DROP` get `Unavailable` while any disk hangs | `MetadataLease.tryRefuseUntil` answers only once its refusal is durable | Store that refusal at a majority of the peers |
| The first schema change through the hung node takes effect, but times out and advises `trust-disk` | The proposal is decided, and then waits for the local disk | Refuse it first if `DiskHealth` reports a hang |
| With one replica dead and no link between the other two, increments and conditional statements get `Unavailable` at a node that reaches both | They are forwarded to a replica, and neither reaches a quorum | Let the coordinator propose, and relay a counter's round |
| With syncs of 2.8 to 4 s, half of the increments through that node fail, though none for 10 s | `DiskHealth` judges only the running sync | Count the disk as hung until a sync has been fast |
