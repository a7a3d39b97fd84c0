# A rebuild discarded intact rows for a source that lacked them

**Found by** two model-run tests, on real processes, in three forms.

**How it showed.** Two replicas were damaged in different rows, and 8 to 17 rows were lost that one of them had intact.

| Form | Cause |
|---|---|
| The third replica was dead | `SourceVerifier` counted it as a second source, and so did not check the first |
| `trust-disk --all` reached one node later than the other | The overridden replica was whole, and hid its damaged blocks from the check |
| The repair after the override found a further damaged block | The same |

**Fix.** A replica discards its old rows only for a source that is known to have them all. Every such rebuild checks a source, and an overridden replica is none until it has merged
its peers' rows. [The design](../../design/keeping-the-last-copy.md) has the options.

**Cost.** A rebuild after damage or a rollback reads one source twice, at any replication factor. Its peers cannot pull it until the first reading has ended, so a peer's reboot waits that long for its proof.
Once a table has outlived its grace period, each damaged replica needs its own `trust-disk`, or a replacement.

**Tests.** `IncompleteSourceTest`.
