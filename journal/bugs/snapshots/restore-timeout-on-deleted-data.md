# A snapshot with a large deleted partition did not restore from a slow mount

**Found by** a model-run test of the fix for [hung mounts](restore-hung-mount.md), on real processes.

**How it showed.** With 430 MiB of deleted rows and a mount of 10 MiB/s, every attempt failed with "a read of a snapshot's files has timed out".

**Cause.** The timeout of 30 s applied to a whole batch, which passes any amount of deleted data.

**Fix.** It expires only after 30 s in which no block was read. Counting deleted rows toward the batch would have missed deleted collections and large values.

**Cost.** A hung mount is noticed after up to 60 s. One block must still arrive in time, so a value of 15 MiB needs 0.5 MiB/s.

**Test.** `RestoreTest.importsBatchThatSlowMountTakesMinutesToRead` and `ProgressTimeoutTest`.
