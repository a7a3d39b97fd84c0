# Late conditional writes

## Problem

A conditional write could act after its sender had given up, in two ways.

- [The network delays the client's attempt](../bugs/cql/late-conditional-write.md), and it undoes that client's later write.
- [A node's clock is wrong](../bugs/clocks/timed-out-conditional-write-appears.md), and the write is applied after the coordinator's `WriteTimeout` and a `SERIAL` read that missed it.

In both, only a comparison of clocks stood for the fact that the sender still waits.

## Between the coordinator and the proposer

| Option | Verdict |
|---|---|
| A deadline by the proposer's clock | The former design. It fails if either node's clock is wrong |
| The acceptors check the deadline when they accept | Recovery revives a single acceptance, and that acceptor may be the one with the wrong clock |
| The acceptors report their times with their promises | One correct report dates only that one promise, which a later quorum can miss. A coordinator whose clock races still answers too early |
| The coordinator fences the partition before it reports a timeout | It times out exactly when it reaches no quorum |
| After its promises, the proposer asks the coordinator | **Chosen.** It needs no clock |

The cost is one round trip without a sync for each round that has an update from another node. Asking only for the updates whose condition holds would save it for failed conditions.
But then a paused coordinator with many contending statements would stop the partition once for each of them.

A first draft refused a statement after 250 ms without a confirmation. That turns each long collection of the coordinator into errors, and fails every write over a link with a longer round trip.
So the proposer returns the statement to be sent again, and only if another statement is waiting.

The confirmation has a second use. An unconfirmed update has certainly had no effect, so the coordinator sends it to another replica when the first one is paused, killed or restarted.
Such a write used to get `WriteTimeout` after 4 s.

## Between the client and the coordinator

No exact rule exists. An abandoned attempt has the same bytes as the pending request of another thread, and a later statement whose condition failed leaves no atom to compare.
So the manual's lease recipe now uses each holder id once, which is safe at any delay. The server narrows the window for programs that follow the earlier recipe.

| Refuse an update whose condition holds if | Verdict |
|---|---|
| Its rows have any newer atom | Refuses ordinary contention |
| Its rows have an atom over 0.5 s newer | Refuses a punctual update under a cell from a client whose clock is 1.9 s ahead, which `writesAboveACellWithAFutureTimestamp` forbids |
| It is over `cluster.max_clock_offset` late | Locks out every client whose clock is 2 s behind, although writes may lag by 15 s |
| Both of the last two | **Chosen.** 0.5 s is below the shortest default timeout of a driver, gocql's 600 ms |
| Both, with the lateness measured against the connection's earlier requests | Would tell a slow clock from a delay. Not built: two attempts that one new connection delivers together would vouch for each other |

The cost falls on a client whose clock is over 1 s behind, and on a statement that waits for over 1 s in the cluster. Each is refused on a row that another client has written meanwhile.
The first gets `Invalid`, and the second `Overloaded`, since sending it again is all that it needs.
