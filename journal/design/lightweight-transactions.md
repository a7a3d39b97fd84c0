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

The rule for TTLs first made every statement wait for 2 s after an expiry. That is the Java driver's whole timeout, and clients poll for a lease exactly then.
An update that replaces the expired cells needs no wait, since no later statement can find them live.

## Measurements

With three nodes and the client on three hyperthreads of a busy machine, one key with 32 contenders gave 11,700 answers/s, without a timeout.

## Tests

Each rule has a scripted scenario and an entry in `simulator/safeguards.toml`. With the rule removed, most scenarios show two winners.

The test of the rule that each update exceeds its predecessor's timestamp first passed without that rule. It accepted any order of the appended elements,
because its statements crossed a network that reorders. It now sends them to the proposer, and requires their order.

About 230 statements were run against Cassandra 5.0.9, and their responses are the expected values of `ConditionalStatementTest`. Some are surprising, and Tutti copies them.
A failed `IF NOT EXISTS` shows null for a static column unless the request writes one. A conditional batch keeps what it writes into rows that it deletes.
Tutti does not copy the internal errors, or the write at `THREE` on one replica that Cassandra applies and reports as failed.
