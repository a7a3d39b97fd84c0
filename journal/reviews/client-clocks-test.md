# Test of the limits on clients' clocks and of statement attempts

A model that wrote none of the code tested real processes. It found two false refusals of correct clients, and no lost, repeated or wrongly acknowledged write.

## Finds

| Find | Before | After |
|---|---|---|
| [The Node.js driver's failover was refused](../bugs/clocks/nodejs-failover-refused.md) | 10 `Invalid` in each of two runs | 0 of 5,957 writes |
| [A short pause with stopped clocks blamed a client](../bugs/clocks/short-pause-blames-client.md) | 28 and 31 `Invalid` | 0 of 823 writes |

## What else was tried

Four nodes were killed, paused and cut off for up to 18 s, while one's clock jumped and columns were dropped and added. Clients were right, or up to an hour wrong either way.
They sent single writes, batches, TTLs, `now()` and writes to a table in `import_mode`. A clustering key of `uuid()` would have shown a repeated write as a second row.
The checker required that acknowledged rows exist once, that refused rows and those of wrong clocks do not exist, and that no correct clock is blamed.

| Run | Size | Result |
|---|---|---|
| That load | 80,615 requests | No violation |
| The same, with one node of 052ba24f, which accepts wrong clocks | 75,861 requests | No violation |
| The same, after both fixes | 50,838 requests | No violation |
| 40 connections read wide rows, half with `now()`, from a heap of 512 MiB | 1,093 results | All exact. Other reads got `Overloaded` |
| Writes queued in the sockets of a node that was paused for 15 s | Up to 307,200 | None got `Invalid` |
| gocql, `COPY FROM` and `bench`, through pauses of 18 s of one node and of all | 100,000 imported rows | No wrong answer. `bench` with a timeout of 40 s got 2 `Invalid`, as documented for `setQueryTimestamp` |
| The Python driver, with one node paused | 3,335 writes | Timeouts as with 052ba24f, and no `Invalid` |
| A restore with a timestamp that is an hour old | 5,722 rows | Equal values and timestamps |

## The authors' changes to fault tests

None is weaker. The cases that expected a wrong clock's write to be acknowledged now expect its refusal, in `ClientClockTest`, `SchemaTest` and `RestoringTableTest`.
`AbandonedAttemptTest` lost its lag of an hour, which is now refused before the code that it tests.

The new default moved the boundary in `acceptsTimestampsUpToTheLimits` to 15 s, and lengthened the pause in `importOutlastsPauseOfAllNodes` from 13 to 18 s.

## Open leads

- A node excuses a lag for only two probe intervals after its pause. The largest backlog took 2.0 s to read, so a larger one or TLS could exceed that. Stock drivers have timed out by then.
- A node does not read from a client that does not read its responses. That wait counts as the client's lag. It was not tested.
- A Node.js request that meets two unresponsive nodes in turn is 24 s old, and gets `Invalid`.
- By the code, a retried attempt adds the warning about a backdated write a second time.

## A later find of the simulator

Seed 70020781 of `OLD_DISKS`, on commit e7b9d66f, blamed a correct client. The coordinator had been paused with its clocks for 2.5 s, and the
peer that it asked had just been paused too. A peer reports its time less its possible drift. That lower bound was as old as the
coordinator's time, and so passed for a confirmation. The same answer could have confirmed the expiry time of a TTL write.

| Option | Result |
|---|---|
| An uncertain peer reports no time | Rejected: in a cluster of two, its lower bound is the only thing that reveals a long pause |
| A second `PauseGuard` that asks only for certain times | Rejected: two exchanges and two states for one question |
| The answer says whether the peer is uncertain. Such an answer refutes, but never confirms | Chosen, as the method `replica.clockReport` |

The time in a replica's response had the same fault. In a scenario, a coordinator that resumed with stopped clocks beside paused replicas returned a value at
QUORUM that had expired during the pause. An uncertain replica now sends no time with a read's response, and a result that can expire then waits for a clock report.
Both fixes were tested in the simulator only.

The changes of the tests for the limit of 15 s were checked by a non-author: the boundaries are as tight as before, and the pause still exceeds the limit by 3 s.
