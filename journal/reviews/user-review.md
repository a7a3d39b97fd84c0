# Using Tutti as a newcomer

A reviewer who wrote none of the code ran the documented commands from a fresh clone with an empty Maven cache, from the
release archive, and with clients that had never been tried. Each finding below had passed all tests.

## Scans lost rows

A page that took over 500 ms was returned early, even without rows. The protocol allows that, and the test client went on
to the next page. The Python driver 3.25 and the Java driver 4.19 do not: their iterators fetch one further page, and end
if it is empty.

The first hint was cqlsh printing one row of three. That was a wrong lead, since that cqlsh prints only the first page
outside a terminal, but it led to the Python driver's source. Minutes later the whole suite on two cores failed with a scan
of 1 row out of 900: key 769 has the lowest token, and the next, 23, was deleted.

| Option | Outcome |
|---|---|
| Empty pages only for drivers known to handle them | Rejected: `one()` and its kin report "no row" for an empty first page in every driver |
| No time limit on pages | Rejected: a slow scan with rows would time out where it now progresses |
| End a page early only once it has a row | Chosen. A very long run of tombstones now ends in the client's timeout, an error instead of a wrong answer |

## An open session kept old tokens after a new replication factor

The Java driver rebuilds its ring only when its set of nodes changes. Tokens depended on the factors in use.

| Option | Outcome |
|---|---|
| Announce the control node as removed; the driver reconnects and finds it added | Rejected from the driver's logic: a client that reaches only that node would never reconnect |
| Announce a peer as removed, and close the control connection 5 s later | Worked, and was [replaced](integration-tests.md#announcing-new-tokens-without-closing-the-control-connection). Used for factors above 3 only, since a schema statement during the reconnection can stall that driver's schema refresh |
| Balance factors 1 and 2 only in lists that a change touches anyway | Few more tokens, but a first keyspace of factor 1 on 12 nodes got 0 to 683 ranges per node |
| Always balance factors 1 and 2 | Chosen: 335 to 345 ranges. It doubles the tokens (7.9 instead of 4.2 per node at 150 nodes) and adds up to a tenth more peers |

Two wrong guesses followed. Planning again was assumed to change nothing, but with uneven racks a reordered list lets the
balancer find further moves, so the ring is now planned only when its nodes or its list length change. And a list that was
only reordered settled at once, so a cancelled join no longer restored the tokens; it now waits for the last move.

## Smaller findings

| Finding | Found by | Fix |
|---|---|---|
| Over TLS the shell refused 127.0.0.1: the Java driver checks the certificate against the reverse DNS name | A secure cluster on the default addresses. The tests' addresses have no names | Certificates include the names; the commands check the address |
| A row above 64 MiB timed out | Earlier review | Replicas refuse it. As a `ReadFailure` the cause was invisible, because the Java driver replaces that message, so it is `Invalid` |
| Concurrent `ALTER ROLE` could undo a change | Earlier review | The change names the value that it read. Separate fields would have changed the meaning of stored votes |
| `rack: 010` became `8`, and a YAML alias its own name | Reading | SnakeYAML's node tree, without implicit types |
| `tutti status` showed no move until a receiver reported one, and nothing when the acceptor majority was lost | A test that waited for "no moves" and went on too early | Both come from the metadata |
| A new keyspace's repair lag was the age of the oldest table | The status page's new history | Lag is computed per keyspace |
| cqlsh could not print `LIST ROLES` | cqlsh | An empty `system_auth` |
| Credentials were not synced; snapshots were readable by all | Reading against `fsync` semantics | Fixed |

No mismatch was found in the frame, option and error layouts of protocol v4, or in the ownership of Netty's buffers. Three
nodes on the NIO transport with paranoid leak detection served load, a kill, a snapshot and a drain without a report.

Of 74 variants of a CSV file, 34 gave the expected rows, 16 had changed values that were stored as typed, and 23 were
refused with the line and the cause. One kept a space after the delimiter in a text, as RFC 4180 says.

Left open: partial frames sent before login share the shard's byte budget, so a few hundred such connections can cause
`Overloaded` until the login timeout closes them. The total in a move's progress falls as receivers finish.

## Ring changes on real processes

Moving 4.5 million rows between 6 and 12 idle nodes took 1.00 times the minimum when growing. Shrinking took 1.04 times
when the six decommissions were sent at the same moment, and 1.18 times when they were spread over the seconds that six
commands need to start. The likely cause is that each one plans again and abandons some fills, in a move of only 16 s.

The ring test at 1,000 operations/s and 40,000 listeners failed on ten processors that other jobs had loaded to five times
their capacity. It gave no wrong answer, but 674 errors other than closed connections, in stalls of several seconds when
moves began. Doubling or halving a cluster gives half of the ranges two new replicas, so their quorums wait for a new one
to start its fill, for at most 1.5 s. `tutti demo` also failed there, with timeouts; it passes on two idle processors.

At its usual 200 operations/s the test passes on eight shared processors, and fails on two idle ones with 461 errors, again
without a wrong answer. Both were saturated: shards took up to 1.0 of them during moves, control loops 0.7 as a change
began, and starting JVMs 0.6. The guess was that this work follows the 4,096 ranges. With 256 ranges, as an experiment, 90
errors remained, so much of it is probably cold code in twelve JVMs at once. On four processors 2 writes timed out. Every node
plans the same change at the same moment, which takes 0.28 to 0.40 s in a cold JVM, half of it in `BandBalancer`. A loop in
place of the stream in `PlacementRefiner.countMoves` gave the same plan in 0.23 to 0.24 s; it is not applied. The test is
unchanged, and this is open.

## The documented commands at eca781f

From a fresh clone with an empty Maven cache, on 22 busy processors, `bin/tutti demo` built and passed in 3 min 4 s. The
commands of the pages on getting started, the shell, commands, CQL, data modelling, security, snapshots and benchmarking
followed, on loopback addresses, with samples of the supported and refused statements. None gave a wrong answer.

| Finding | Outcome |
|---|---|
| `tutti decommission --host A B` removed A too. Its help says so, but the reference did not, and for `remove-node` and `cancel-move` `--host` is only the contact | [Fixed](../bugs/membership/decommission-removes-host.md) |
| `--duration 5s` ran for 10 s, and the server's CPU time was 0 | [Fixed](../bugs/tools/misleading-command-output.md); that column needs `--server-pids` |
| Plain `mvn` fails with an unrecognized option under an older default JDK; the plot script needs matplotlib | Documented |
| A role without `MODIFY` is told that it has no `WRITE` right, a name that `GRANT` does not have | [Fixed](../bugs/security/role-events-and-permission-names.md) |
| At 300 operations/s, unpinned and without warm-up, `headline`, `outage`, `divergence`, `deletes` and `fill` failed their p99 limit, with 6 to 47 ms. `tombstones` and `overload` passed; in a trial before, `overload` took 11 s to recover | These runs test the commands, not the speed |

Not run: `bin/test`, the differential test against Cassandra, other drivers than Java's, another CA, the CSV dialects of cqlsh and
dsbulk, a `recover-metadata` that is needed, most cases of `breadth` and `hostile`, and faults of `bench/replica-faults` other than `pause`.
