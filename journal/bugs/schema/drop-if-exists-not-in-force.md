# A repeated DROP IF EXISTS succeeded before the drop was in force

**Found by** model-run tests of CQL and of replication, independently.

**Symptom.** With two of five nodes cut off, `DROP TABLE IF EXISTS` timed out, its repeat and a `CREATE TABLE` succeeded at once, and 53 of 53 QUORUM
writes through the cut-off pair were lost.

**Cause.** A rejection shows only that the drop is decided, but `IF EXISTS` turned it into success. `CREATE` never waited.

**Fix.** The metadata lists each change that voids writes or removes a right as a `PendingChange`, with the replicas of a dropped keyspace, until
`AdoptionConfirmer` has seen every member store it. Any statement about the same object (`ChangeScope`) waits and fails as that change would, whether it
is applied, ignored or rejected. So does a restore that would create the object. A rejection because the object exists also waits for the live members, as its creation did.

**Options that lost.** Letting every `CREATE` wait would refuse it while a rack is down. A list in the coordinator's memory misses a repeat through another node, or after a restart.

**Cost.** A second epoch per such change. The list needs protocol version 4. Below it, every drop waits, even one that changes nothing, but `CREATE` does not.
Beyond 1,024 entries the oldest are merged, which holds back more names than necessary.

**Tests.** `SilentMemberTest` (`holdsBackLaterStatements...`, `withTheSettingReportsNoSuccess...`, `reportsAnExistingTable...`), `PendingChangeTest`.
