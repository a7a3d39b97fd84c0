# A TRUNCATE whose coordinator died deleted later writes

**Found by** a model-run test of replication.

**Symptom.** The coordinator was killed once an acceptor had the truncation. On three real nodes, 150 of 150 QUORUM writes that began after the client's
error were deleted some seconds later. A repeat through another node got `Unavailable`, "Nothing was changed", in 3 of 3 trials. Drops did the same in simulation.

**Cause.** An accepted entry may be decided, so the acceptors complete it after 4 to 8 s, and no member knew of it until then. The repeat was refused
for the dead coordinator before that. Only truncations were recognized as repeats, so a repeated drop also dropped an object that was created in between.

**Fix.** Such a change takes two epochs (`IntentCoordinator`). The first records a `ChangeIntent`. The change is proposed once every member has that, and only
while it lasts. A member delays the writes that the change would void until the intent has ended. Acceptors ask the intent's owner every 0.25 s, and
propose the end if it fails to answer; that completes the accepted entry or takes its epoch. A refusal waits for the intents of its object, and becomes
`WriteTimeout` if one remains or the object has a pending change. Drops record their client timestamp as truncations do. The same script then lost 0 of 150 writes.

**A member with a full disk** forgot a truncation when it restarted, and acknowledged writes at ONE to the old table between a peer's first ping and the
transfer of the metadata. Its lease now waits for the epoch of the first peer that it reaches. Two such members could confirm each other, so only one may lack a durable copy
when the change succeeds. Both were shown only in simulation.

**A coordinator that was cut off** while it proposed the intent went on after the network healed, and deleted 50 of 50 writes that followed the client's timeout, as a model-run
test of the fix found. The change is now refused if a Paxos round or the round over the members has taken 2 s. One deadline for the whole statement would refuse it on a slow cluster for good.

**Competing proposers** starved an intent's owner, whose backoff grew while the winner's was reset, so writes got `Unavailable` without a fault; the same test found it. In an epoch with an intent, every proposer now resets its
backoff, and those that end no intent wait up to 0.5 s.

**Options that lost.** A fence at the acceptors misses the writes of all other nodes. Annulling an accepted entry is unsafe, since the dead node may have published it.
A shorter delay before its completion only narrows the window.

**Cost.** One more epoch and round over all members, during which the affected writes wait. After a kill they waited about 0.3 s, and a silent owner takes 2.3 s.
A member that is cut off while it has an intent refuses them until it reconnects, as all do without a metadata majority. A client with a fixed timestamp can drop a name only once in 10 minutes.

**Limits.** Intents need protocol version 4. With `cql.allow_changes_with_silent_nodes`, a member gets 1.5 s to adopt the intent, and one that misses it delays nothing.
A request that is delayed before its intent can still start late, like any write: the protocol does not tell the node when its client stops waiting.

**Tests.** `InterruptedChangeTest`; `KnownIssuesTest.keepsWriteThatFollowsTimeoutOfDelayedTruncate` for the last limit.
