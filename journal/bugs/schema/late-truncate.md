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

**A delayed statement** went on after its client's timeout, and deleted 50 of 50 later writes, as a model-run test of the fix found. The coordinator was paused, or cut off from the client or the other nodes.
Each member now records when it last coordinated a write to each table (`LateWriteDetector`). If the members have the intent more than 1.9 s after the statement was sent, the owner asks them, and refuses
the change if a write began in between. A plain deadline would refuse it on a slow cluster for good. The time of sending is the earliest of the arrival, the start of a pause that ended
within 1 s before it, and the client's timestamp, if an earlier one of that connection agreed with the node's clock (`SendTimeEstimator`). With the Python driver, 0 of 200 writes were then lost, where all had been.
A further test still lost writes if an earlier request had been late too, or if their coordinator had left the cluster. A connection's timestamps now count until they have caused a refusal, no longer for 5 s of
disagreement, the earlier request's lag counts as delay, and a departure counts as a write to every table. The same test paused the coordinator with its clocks, so the owner now pings a peer for its time first.
It also noted that a batch that waited for one table's intent recorded no write to its others; those now wait for later intents too.

**Writes got `Unavailable`** after waiting 3 s for an intent. The same test found the first cause, and a repeat of it the others:

- Competing proposers starved the owner. In an epoch with an intent, each now resets its backoff, and those that end no intent wait up to 2 s.
- An owner disowned a refused intent before it had ended it, so all acceptors competed to do so.
- An owner with a stalled disk claimed its intent for 10 s. It now answers only once it has stored the epochs that it knows.
- The owner waited 4 s for a silent member, and now waits 2 s.

**Options that lost.** A fence at the acceptors misses the writes of all other nodes. Annulling an accepted entry is unsafe, since the dead node may have published it.
A shorter delay before its completion only narrows the window.

**Cost.** One more epoch and round over all members, during which the affected writes wait. After a kill they waited about 0.3 s, and a silent owner takes 2.3 s.
A change that takes over 1.9 s to start is refused while its table is being written: 1% of continuous truncations from three coordinators, and 10% with 30 ms per disk write.
A member that is cut off while it has an intent refuses them until it reconnects, as all do without a metadata majority. A client with a fixed timestamp can drop a name only once in 10 minutes.

**Limits.** Intents need protocol version 4. With `cql.allow_changes_with_silent_nodes`, a member gets 1.5 s to adopt the intent, and one that misses it delays nothing.
A client whose timeout is below 2 s can still lose the writes of the difference, since the protocol does not tell the node when its client stops waiting.

**Later fixes** cover [a driver's retry](truncate-retry-on-busy-connection.md) and [a retransmission to a resumed machine](truncate-retransmitted-after-pause.md).

**What this fix left, and was thought to be unfixable.** A statement that the network delays, without a timestamp or as the first with one on its connection, has the same bytes and times as a prompt one from
a client whose clock is slow or whose timestamp is chosen. Refusing it would keep every such client from truncating a table that it has just written. The same holds for a second delayed statement after a refusal on that connection, which equals the repeat of a client whose clock has fallen behind.

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `InterruptedChangeTest`, `DelayedChangeTest`.
