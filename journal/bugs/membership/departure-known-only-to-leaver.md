# A node left before any member knew of its departure

**Found by** the simulator: seed 81001560 on 55efc17b fails with `no progress: nodes are not serving`.

**How it showed.** In a cluster of two, the second node proposed its own departure. The sole acceptor accepted the entry, but the announcement of the decision was lost.
The leaving node stopped two probe intervals later. The acceptor then lost power before it had completed the entry itself.
After the reboot it waited for its only other member, which no longer existed, and admitted no new node. No data was lost, and the log named `tutti trust-disk --not-restored` as the remedy.

**Cause.** A node that had left stopped after a fixed delay, whether or not any member had stored that epoch.

| Option | Verdict |
|---|---|
| The rebooted acceptor completes its accepted entry without asking the leaver | Unsafe: its disk may be an old image, and the entry may hide later epochs |
| The leaver waits for all members | A dead member would delay every departure |
| The leaver announces the epoch to random members until one has stored it, for at most five minutes | Chosen. Gossip spreads it from there. It adds no time when a member answers |

**Test.** `SoleAcceptorTest.learnsDepartureOfOnlyPeerAfterReboot`.
