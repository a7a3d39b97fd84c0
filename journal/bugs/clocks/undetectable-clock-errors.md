# A timestamp from a fast client, or from clocks that are all fast, outranks later writes

**Found by** a model-run review of the documented limits. Not fixed.

**How it shows.** A write gets a timestamp two minutes ahead, from its client or from nodes whose clocks have all been ahead for 20 s. Later writes of the cell
are acknowledged and lose for two minutes. While all clocks are ahead, reads also expire values early.

**Why no fix exists for the nodes' clocks.** Take two runs in which all wall clocks step ahead by an hour. In one they were right before the step, in the other
after it. Every clock reading and message is the same in both, so a node that refuses in the first refuses for good in the second. A longer hold only moves the
limit, and lengthens the outage after each real correction. Likewise a restart with clocks a day ahead equals a stop of a day. Only an external time source separates them.

**Why none exists for clients.** The protocol makes the timestamp the order of writes, and a fast clock sends the same bytes as a deliberate future timestamp.

| Option | Why not |
|---|---|
| Lower the limit of one hour | Refuses what released programs may send, and a slow client still loses |
| Replace the timestamp with the coordinator's | A driver's retry would outrank later writes |
| Report a write that loses | Needs a read per write, and retries and imports are meant to lose |

A write that is repeated after a `TRUNCATE` is likewise the same request as an import of an old row into the emptied table. One that is timestamped before a
column's drop is ordered before it, as in Cassandra; where that order is in doubt, [it is refused](readded-column-clocks-ahead.md).

**Test.** `SharedClockFaultTest.timestampFromFastClocksOutranksLaterWritesUntilItsTime` shows both cases, and that they end at the timestamp.
