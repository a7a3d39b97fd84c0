# Lightweight transactions

## Problem

Applications could not claim a name or update a value that they had read. With a read followed by a write, two listeners got the same handle
in 298 of 300 races. Cassandra's compare-and-set is slow, and wrong in two cases that we reproduced: a conditional write under a cell with a
future timestamp reports success and is lost, and replacing a node can give a claim a second winner.

| Three nodes of two CPUs, with fsync | Cassandra 5, Paxos v2 | Target |
|---|---|---|
| Many keys | 2,550/s, p99 90 ms | 40,000/s, and p99 under 10 ms at half of that |
| One key, 32 contenders | 480 answers/s, a quarter of them timeouts | 5,000 answers/s, no timeout |

[Lightweight transactions](../../docs/internals/transactions.md) describes the result. Its prior art is Cassandra's Paxos v2 (CEP-14), ScyllaDB's
lightweight transactions and CASPaxos.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who orders | An elected leader per range | One round trip fewer, but a failed leader stops its ranges, and the store is masterless |
| | The Paxos of the metadata log | It is tied to epochs and to a few acceptors |
| | Paxos per partition | **Chosen** |
| Contention | Every coordinator proposes, with random delays | Cassandra's design, and the cause of its timeouts |
| | A queue at one replica, whose round serves all contenders | **Chosen.** It only avoids conflicts, so it needs no election |
| Where votes live | A local system table | A rebuilt replica forgets its votes. That is Cassandra's second winner |
| | A special row in the partition | Rows and marker would be repaired together, but every plain read would step over it |
| | A table of its own that is repaired with the range | **Chosen** |
| Its id | Stored in the metadata | Needs a migration, and changes to every schema edit |
| | Derived from the owner's id | **Chosen.** `TRUNCATE` and `DROP` need no code |
| What is forwarded | The statement's text and values | The replica would need the session, its role and the prepared statement |
| | Evaluated conditions and encoded rows | **Chosen.** The replica needs only the table's types |
| The timestamp | The ballot, as in Cassandra | The cluster clock can be hours behind the wall clock, and a future cell would drag the ballots along |
| | The replica's wall time | A client whose clock is 5 ms behind loses the plain write that it sends next |
| | The request's, raised above the rows' atoms | **Chosen.** Usually the coordinator's rows are used unchanged |
| Duplicates of a forwarded statement | Remember ids until the closed timestamp passes them | After a restart, that depends on clocks |
| | A session id per start, and a window of sequence numbers | **Chosen.** Opening the session also detects a paused replica |
| Finding open ballots | Scan the ballot tables every few seconds | Steps over a tombstone per transaction, and costs plain workloads too |
| | A map in the acceptor, and a scan after a start or an epoch | **Chosen** |

## What the first design missed

A first draft allowed two winners, because ballots and rows are repaired separately. A randomized model of three replicas found six rules against that, and passed
26,000 histories with them. It had no moves, purging, clocks or batching. Building it added these:

- **An open empty proposal hides a commit.** It overwrites the accepted update, so two replies can have equal markers and equal rows that both lack that update.
  The round reads again in this case too.
- **A QUORUM read omits repaired tombstones,** so it cannot give the timestamp. The second read is therefore a prepare without a ballot.
- **A read that promises leaves a ballot open.** In the model, every second read then needs a proposal. Reads now try without a promise, and write nothing.
- **A batch can delete rows that it does not test.** The acceptors page through those rows, and return only their highest timestamp.
- **A timeout must come late.** If a disconnect were reported at once, the statement could still be proposed after the client's next `SERIAL` read had missed it.
  So a write whose replica is killed takes 4 s to fail. Reads have no effect, and move to the next replica.

A partition that waits for the watermark to void a proposal was first polled with promises. That is a write several times a second for as long as a replica is down,
so it is now polled without a ballot.

The rule for TTLs first made every statement wait for 2 s after an expiry. That is the Java driver's whole timeout, and clients poll for a lease exactly then.
An update that replaces the expired cells needs no wait, since no later statement can find them live.
That was not enough: the wait [never ended](../bugs/cql/steady-expiry-starves-conditions.md) in a partition with an expiry every second. A round now stores its time with its accept.

## Measurements

Three nodes and `tutti bench conditional` shared three virtual processors of a machine whose other 29 were saturated. That is under half of the
target's hardware, so these single runs are only leads. No answer was wrong.

| Load | Answers/s | Server CPU per answer, all nodes | Latency |
|---|---|---|---|
| One key, 32 contenders | 11,100 to 12,400, without a timeout | 114 to 129 µs | p50 2.4 ms, p99 5.7 ms |
| 300,000 keys, saturated | 11,400 to 15,300 | 161 to 218 µs | |
| 10,000 keys, saturated | 16,400 | 132 µs | |
| 300,000 keys, offered 4,000/s | 4,000 | | p50 7.8 ms, p99 25 ms |
| One request at a time | 380 | | p50 2.5 ms; a plain write takes 0.9 ms |
| Plain writes, saturated | 75,000 to 94,000 | 19 to 23 µs | |

**The target for many keys is not confirmed.** It allows 150 µs per answer. An update is four logged writes and two reads at each replica, which puts the floor at about 100 µs.
The profile is flat: storage takes 24%, the log 19%, sockets 15%, the acceptor 8%, the proposer 7%, and CQL with the conditions 5%.
On one processor, a node's compiler needs over a minute to finish, and the first windows have a third of the rate.

The first profile had 3% in the search for open ballots, under a healthy load. A marker had overtaken the accept that waited behind a promise at the slowest replica,
which then took that ballot for open and settled it. The acceptor now remembers the marker while votes wait. That run also had one `WriteTimeout`, among cold nodes at saturation; its cause is not known.

A node that drained under 2,000 operations/s caused no error.

Not built, since each is a few percent and below this machine's noise: prefetching the partitions of a batch of votes, a marker without a response,
and keeping ballot rows out of the partition cache. Sending the next prepare with the commit was not needed for one key.

## Tests

Each rule has a scripted scenario and an entry in `simulator/safeguards.toml`. With the rule removed, most scenarios show two winners.

The test of the rule that each update exceeds its predecessor's timestamp first passed without that rule. It accepted any order of the appended elements,
because its statements crossed a network that reorders. It now sends them to the proposer, and requires their order.

About 230 statements were run against Cassandra 5.0.9, and their responses are the expected values of `ConditionalStatementTest`. Some are surprising, and Tutti copies them.
A failed `IF NOT EXISTS` shows null for a static column unless the request writes one. A conditional batch keeps what it writes into rows that it deletes.
Tutti does not copy the internal errors, or the write at `THREE` on one replica that Cassandra applies and reports as failed.
