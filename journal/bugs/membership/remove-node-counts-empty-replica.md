# `remove-node` counted an empty replica as a holder

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** One replica had lost its disk and was being replaced, a second was down with an intact disk, and the third had missed
writes. `remove-node` of the second succeeded. At ALL, 250 of 1,000 QUORUM updates were then lost, and 248 of 1,000 deleted rows
were back.

**Cause.** The check counted every replica that gossip saw alive. The rebuild then stopped waiting for the removed node, the only
one with the writes.

**Fix.** `RemovalGuard` asks the other replicas which ranges they hold: those that they answer reads for as current replicas. A
rebuilding, unconfirmed or silent one does not count. The check runs before the proposal, because even a rejected removal tells
restarted acceptors not to wait, and again on the epoch that the change follows, where a report from before an admission is void.
Recording replacements in the metadata was rejected, since it misses rebuilds after damage or a rollback.

**Limits.** `--replace` still takes the operator's word that a disk is lost. Replacing two of three replicas loses what only they
had.

**Cost.** `remove-node` is refused for some seconds after a replica has restarted, while a needed replica runs b18cc03, and while
the needed replicas wait to record an address or shard count. `--replace` or `trust-disk` leads on from there, so there is no
`--force`.

**Test.** `RemovalTest`; `LostAcceptorTest` now expects the refusal, and recovers by a replacement.
