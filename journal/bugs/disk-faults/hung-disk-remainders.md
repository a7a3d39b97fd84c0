# Schema statements and some coordinators failed beside a hung disk or a broken link

**Found by** a model-run test of [the first fixes for hung disks](../../design/hung-disks.md), on real nodes. The rows about a broken link and about waiting were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| The hung node refused every statement after a schema change | It planned only by stored epochs | It plans by the decided one |
| `TRUNCATE` and `DROP` got `Unavailable` while any disk hung | `MetadataLease.tryRefuseUntil` answered only once its refusal was durable | None. The fix [lost writes](unstored-truncate-forgotten.md), and was undone |
| The first schema change through the hung node took effect, but timed out and advised `trust-disk` | The proposal was decided, and then waited for the local disk | Another member executes it. Before the hang is detected, the error names the disk |
| Every schema change waited 1.5 s for that node | It answered an announcement only after storing the epoch | It answers at once that it has not |
| `TRUNCATE`, `DROP` and `REVOKE` failed at both ends of a broken link | They need an answer from every member, and asked directly | A member that reaches all executes the first two. The wait for the members also asks through a third node |
| With syncs of 2.8 to 4 s, half of the increments through that node failed | `DiskHealth` judged only the running sync | The disk counts as hung until its syncs are fast |

Increments and conditional statements [beside a dead replica and a broken link](../replication/broken-link-ends-quorum.md) have their own entry.

**Cost.** One more volatile read wherever a statement reads the metadata; that was not measured.
A statement at the end of a broken link is delegated after 4.5 s, and the refusal beside a paused member takes 1 s longer. A disk counts as hung for up to 0.75 s after it has recovered.

**Tests.** `SustainedFaultTest`, and `SustainedFaultCheck` in random seeds.
