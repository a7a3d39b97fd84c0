# Test of the admission gate, lossy links and the TLS accept loop

Model-made, by a non-author, on commit 02faeebed. Nodes were separate processes on a busy host. Packet loss was injected in network namespaces, in both directions,
and one random internode connection was reset every 2 s.

## Finds

| Find | Entry |
|---|---|
| A paused replica applied a conditional write after its `WriteTimeout`, and after a `SERIAL` read had missed it | [Deadline during a pause](../bugs/clocks/deadline-during-pause.md) |
| A paused coordinator applied one 6 s after it had reached the node | The same |
| A `TRUNCATE` without a timestamp that waited for admission deleted a later write. A conditional write that waited there passed its bound of 4 s | [The wait for admission](../bugs/limits/admission-wait-before-arrival.md) |

All three are fixed, and their scripts pass. None comes from reordering.

## Histories without a violation

| Load | Faults | Count |
|---|---|---|
| Counters, with deletes | 7% loss, pauses, partitions, a kill, an old disk | 131,000 operations |
| Conditional writes and `SERIAL` reads | 7% loss, a kill, pauses, partitions, a join, a decommission | 68,000 |
| The same after the fixes | 5% loss, pauses, a kill, partitions | 33,000 |
| QUORUM reads, starting from three nodes of 052ba24f | 5% loss, partitions, restarts, upgrades | 19,000 reads |
| Pipelined writes after `USE`, over client and internode TLS, with a limit of 256 in flight | 4% loss, two drains, pauses, partitions | 857,000 acknowledged; 731,000 refused |

In the last row, no refused write was stored, none was in the wrong keyspace, and the drains left no request unanswered. Beside it, 3,568 logins over TLS 1.2 and 1.3 had no error, while other connections were reset around their handshakes.

`tutti bench hostile` passed with three nodes and the client on three CPUs. Its large requests had about 1,250 driver timeouts there, which were not compared with an earlier build.

## Goodput

Two nodes had two shards and one CPU each. Each row is one run, so this is only a lead.

| The nodes were pinned | Goodput | p50 after the overload |
|---|---|---|
| Before their start | 198% | 3.2 ms |
| After it | 121% | 6.3 ms |

That agrees with the guess in [the design](../design/overload.md#one-gate). The runs with 47% and 55% did not recur. Loss recovery did not start in either run: there were at most three retransmissions.

## Changed tests

| Change | Verdict |
|---|---|
| Expiring writes in `TransactionWorkload` | As strict. They add a code path, and no check of expiry |
| `ListTest` | As strict. It still repeats a replacement without a `CLIENT_ID` |
| The Go scenario | Right for appends, but it no longer checked that any repetition is harmless. It now repeats a replacement. The Python driver gave two elements too, and a replacement's paths include no client |
| The counter checker | Stricter at ONE, but it checked a delete at ALL only as one at QUORUM. Restored |
| `MemoryBudgetTest` | As strict: the bypass limit is still half of the oldest waiter. The removed known issue is an ordinary test in `ResultMemoryTest` |

## Open leads

- Without loss, the links of the hostile run retransmitted 0.1 to 0.17% of their segments needlessly. That is near the 0.2% at which a path counts as lossy, and some peers had further connections.
- `ReplayWindow` drops a forwarded statement that 4,096 later ones have overtaken on another connection. It then times out.
- A link that loses packets may open eight connections per pair of shards. That was not tried at the limit of open files.
- A pause of a coordinator under 0.5 s is missing from a deadline.
- The slower healthy phase was not compared with the build before the gate. `bench/login_storm.py` was not run.
- Commits 43d0ca73 and 5889168d were only read. The replicas keep a departed node's timestamps only in memory, but that loses no write.
  A restarted node reports that it may have seen any timestamp up to its start, so a `TRUNCATE` with an earlier one is refused.
  `StatementOrderTest.keepsLaterWriteOfDecommissionedCoordinatorAfterRestartOfAllReplicas` shows that.
