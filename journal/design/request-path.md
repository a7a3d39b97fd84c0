# The coordinator

## Conditional reads instead of digest reads or full reads

Cassandra asks one replica for data and the others for digests; on a mismatch it asks everyone for data, a second round
trip. Full data from everyone avoids that but moves every slice twice. A token-aware client's coordinator is a replica,
so Tutti reads locally first and sends the hash along: the peer answers "same" or sends its rows. A healthy read moves
no rows, and a mismatch has its data after one round trip.

## A mismatch is usually a write in flight

A replica shows a write only once it is durable, so for a few hundred microseconds the replicas of a hot row disagree.
Pulling the partition for each such read would cost an RPC, a scan and a sync. Instead the lagging replica is read again
behind its log barrier, and pulls only if it still lacks part of the merged answer.

An idea dropped in review: repair only the atoms that share a stamp with the differing ones. If a later write has
overwritten part of that write on the source, the target shows half of it.

## Omitting repaired tombstones

A read behind many deleted rows need not ship their tombstones once every replica has them. The first version let each
replica omit by its own watermark. Review found a race: B answers without tombstone T, T reaches B, the watermark
passes it, A answers and omits T, and the merge shows the deleted row. So the coordinator names a watermark that it knew
before sending anything. That also makes answers byte-identical whatever each replica has purged. While a range moves,
nothing is omitted, because a filling replica may lack T.

## One joint phase for moves

The starting design read from the old replicas until cutover. Review found two faults. A write that reached only A and C
can be returned by a read of {A, C}, and vanish when {B, D} is read after cutover. And a stale coordinator can read
{A, C} after another has written {B, D} in the next epoch. Reads therefore need their consistency level in both sets,
like writes. With one replica changing, the two that stay satisfy both, so it costs nothing.

## Shards

The alternative to loops that own their ranges is one engine with concurrent structures. It was not built: the
simulator could not run it on one thread, and with one shard per two cores the headline shape has a single loop either
way. Each shard has its own log, not one per disk, so a larger node is several small ones and shares no lock.
