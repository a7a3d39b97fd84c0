# `verify` reported differences when ranges moved during it

**Found by** a model-run test on real processes.

**Symptom.** A node joined during `tutti verify`, which then reported 6,979 differing partitions of a healthy cluster.

**Cause.** The replicas were fixed when the job began. A former owner discarded its ranges, and went on answering with no rows.
The new replica was never compared.

**Fix.** After reading, a shard checks that it is still a member of the ranges and that the table exists; otherwise the comparison
fails with the reason. A job also reports `Not compared` if its ranges have other replicas at its end.

**Cost.** A verification that spans a cutover, `DROP` or `TRUNCATE` must be repeated.

**Test.** `VerifyDuringMoveTest`.
